package metadata

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/errkind"
	"restripe/internal/metadata/bucketmeta"
	"restripe/internal/tablet"
)

func (f *fixture) applyMarkerAction(action MarkerAction, epoch uint64, configuration bucketmeta.Configuration) {
	request := MarkerRequest{
		Bucket:             f.bucket,
		Action:             action,
		Name:               "bucket",
		Configuration:      configuration,
		ConfigurationEpoch: epoch,
	}
	require.NoError(f.t, applyUpdate(f, updateMarker, request))
}

func (f *fixture) configureBucket(configuration bucketmeta.Configuration) {
	current, err := runView(f, getOpenMarker, f.bucket)
	require.NoError(f.t, err)
	f.applyMarkerAction(ConfigureMarker, current.ConfigurationEpoch+1, configuration)
}

// putVersion stores object with one byte more than its size, so that every version has an extent.
func (f *fixture) putVersion(key string, object Object) (VersionID, error) {
	body := f.writeBody(f.newAddress(key), BodyID{}, object.Size+1)
	object.Content, object.Size = body.Content, body.EndOffset
	result, err := runUpdate(f, commitObject, CommitObjectRequest{BodyRequest: body, Object: object})
	return Object{VersionID: result.VersionID}.GetVersionID(), err
}

func (f *fixture) requireVersion(key string, object Object) VersionID {
	id, err := f.putVersion(key, object)
	require.NoError(f.t, err)
	return id
}

func (f *fixture) deleteTargets(targets ...DeleteTarget) []DeleteOutcome {
	response, err := runUpdate(f, deleteObjects, DeleteRequest{f.bucket, targets})
	require.NoError(f.t, err)
	return response.Outcomes
}

func (f *fixture) listAllVersions() []ListEntry {
	page, err := runView(f, listVersions, ListRequest{Bucket: f.bucket, ListQuery: ListQuery{Limit: 1 << 20}})
	require.NoError(f.t, err)
	return page.Entries
}

func (f *fixture) deleteAllVersions() {
	var targets []DeleteTarget
	for _, entry := range f.listAllVersions() {
		targets = append(targets, DeleteTarget{Key: entry.Key, VersionID: entry.Version.ID})
	}
	f.deleteTargets(targets...)
}

// versionModel holds the versions of each key from the newest to the oldest.
type versionModel map[string][]ListedVersion

func (model versionModel) removeVersion(key string, id VersionID) {
	model[key] = slices.DeleteFunc(model[key], func(version ListedVersion) bool { return version.ID == id })
}

func (model versionModel) addVersion(key string, version ListedVersion) {
	model.removeVersion(key, version.ID)
	model[key] = slices.Insert(model[key], 0, version)
}

func (model versionModel) listEntries() (versions, objects []ListEntry) {
	for _, key := range slices.Sorted(maps.Keys(model)) {
		for index, version := range model[key] {
			version.IsLatest = index == 0
			if version.IsLatest && !version.IsDeleteMarker {
				objects = append(objects, ListEntry{Key: key})
			}
			versions = append(versions, ListEntry{Key: key, Version: version})
		}
	}
	return versions, objects
}

// deleteRandomTargets sends one batch, which often names a key or a version several times.
func (f *fixture) deleteRandomTargets(
	random *rand.Rand,
	model versionModel,
	key string,
	versioning bucketmeta.Versioning,
) {
	targets := make([]DeleteTarget, 1+random.IntN(3))
	for index := range targets {
		ids := []VersionID{"", "", NullVersion, formatVersionID(1, 1)}
		for _, version := range model[key] {
			ids = append(ids, version.ID)
		}
		targets[index] = DeleteTarget{Key: key, VersionID: ids[random.IntN(len(ids))]}
	}
	for index, outcome := range f.deleteTargets(targets...) {
		require.Nil(f.t, outcome.Error)
		switch id := targets[index].VersionID; {
		case id != "":
			require.Equal(f.t, slices.Contains(model[key], ListedVersion{ID: id, IsDeleteMarker: true}), outcome.Marker == id)
			model.removeVersion(key, id)
		case versioning == bucketmeta.Unversioned:
			model.removeVersion(key, NullVersion)
		default:
			require.Equal(f.t, versioning == bucketmeta.VersioningSuspended, outcome.Marker == NullVersion)
			model.addVersion(key, ListedVersion{ID: outcome.Marker, IsDeleteMarker: true})
		}
	}
}

func (f *fixture) requireReadsEqualModel(key string, versions []ListedVersion) {
	read := func(id VersionID) (ListedVersion, error) {
		response, err := runView(f, getObject, GetRequest{ObjectAddress: ObjectAddress{f.bucket, key}, VersionID: id})
		return ListedVersion{ID: response.Object.GetVersionID(), IsDeleteMarker: response.Object.IsDeleteMarker}, err
	}
	if latest, err := read(""); len(versions) == 0 {
		require.ErrorIs(f.t, err, ErrNoSuchKey)
	} else {
		require.Equal(f.t, versions[0], latest, "error: %v", err)
	}
	for _, expected := range versions {
		actual, err := read(expected.ID)
		require.NoError(f.t, err)
		require.Equal(f.t, expected, actual)
	}
	if _, err := read(
		NullVersion,
	); !slices.ContainsFunc(
		versions,
		func(version ListedVersion) bool { return version.ID == NullVersion },
	) {
		require.ErrorIs(f.t, err, ErrNoSuchVersion)
	}
}

func TestVersionsEqualModel(t *testing.T) {
	f := newFixture(t)
	f.addAdjacentBuckets()
	random, keys, model := rand.New(rand.NewPCG(1, 2)), generateKeys(3, 16), versionModel{}
	for _, versioning := range []bucketmeta.Versioning{bucketmeta.Unversioned, bucketmeta.VersioningEnabled, bucketmeta.VersioningSuspended, bucketmeta.VersioningEnabled, bucketmeta.VersioningSuspended, bucketmeta.VersioningEnabled} {
		f.configureBucket(bucketmeta.Configuration{Versioning: versioning})
		for range 80 {
			key := keys[random.IntN(len(keys))]
			if random.IntN(2) == 0 {
				f.deleteRandomTargets(random, model, key, versioning)
			} else {
				id := f.requireVersion(key, Object{})
				require.Equal(t, versioning != bucketmeta.VersioningEnabled, id == NullVersion)
				model.addVersion(key, ListedVersion{ID: id})
			}
			f.requireReadsEqualModel(key, model[key])
		}
	}
	versions, objects := model.listEntries()
	require.Less(t, len(objects), len(keys), "some keys must be behind delete markers")
	f.requireListingEqualsModel(listObjects, objects)
	f.requireListingEqualsModel(listVersions, versions)

	f.collectGarbage(getFutureTime())
	f.requireLiveBytes(
		int64(len(slices.DeleteFunc(versions, func(entry ListEntry) bool { return entry.Version.IsDeleteMarker }))),
	)
	f.deleteAllVersions()
	f.collectGarbage(getFutureTime())
	f.requireLiveBytes(0)
	counts := f.countRecords()
	require.Zero(t, counts[string(rune(historyTable))]+counts[string(rune(nullTable))])
}

func TestListingContinuesAfterDeletedVersions(t *testing.T) {
	f := newFixture(t)
	expected := []VersionID{f.requireVersion("key", Object{})}
	f.configureBucket(bucketmeta.Configuration{Versioning: bucketmeta.VersioningEnabled})
	expected = slices.Insert(expected, 0, f.requireVersion("key", Object{}))
	for _, outcome := range f.deleteTargets(slices.Repeat([]DeleteTarget{{Key: "key"}}, 1100)...) {
		expected = slices.Insert(expected, 0, outcome.Marker)
	}
	expected = slices.Insert(expected, 0, f.requireVersion("key", Object{}))
	require.ErrorIs(t, f.updateMarker(CloseMarker, 1), ErrBucketNotEmpty)

	// The second page ends above the last object version, which the deletion of that page makes current.
	var listed []VersionID
	request := ListRequest{Bucket: f.bucket}
	for _, request.Limit = range []int{1000, 101, 1, 1} {
		page, err := runView(f, listVersions, request)
		require.NoError(t, err)
		var targets []DeleteTarget
		for _, entry := range page.Entries {
			listed, targets = append(
				listed,
				entry.Version.ID,
			), append(
				targets,
				DeleteTarget{Key: entry.Key, VersionID: entry.Version.ID},
			)
			request.After, request.AfterVersion = entry.Key, entry.Version.GetPosition()
		}
		require.Equal(t, len(listed) < len(expected), page.IsTruncated)
		f.deleteTargets(targets...)
	}
	require.Equal(t, expected, listed)
	f.requireNoLeak()
}

func TestListingAfterDeletedNullVersionRepeatsNothing(t *testing.T) {
	f := newFixture(t)
	f.requireVersion("key", Object{})
	f.configureBucket(bucketmeta.Configuration{Versioning: bucketmeta.VersioningEnabled})
	f.requireVersion("key", Object{})
	requireEmptyPage := func(after VersionID) {
		page, err := runView(
			f,
			listVersions,
			ListRequest{Bucket: f.bucket, ListQuery: ListQuery{After: "key", AfterVersion: after, Limit: 10}},
		)
		require.NoError(t, err)
		require.Empty(t, page.Entries)
	}
	position := f.listAllVersions()[1].Version.GetPosition()
	requireEmptyPage(NullVersion)
	f.deleteTargets(DeleteTarget{Key: "key", VersionID: NullVersion})
	requireEmptyPage(position)
}

func TestDeleteMarkerKeepsBucketOpen(t *testing.T) {
	f := newFixture(t)
	f.configureBucket(bucketmeta.Configuration{Versioning: bucketmeta.VersioningEnabled})
	f.deleteKeys("key")
	require.ErrorIs(t, f.updateMarker(CloseMarker, 1), ErrBucketNotEmpty)
	f.requireUpdate(func(transaction *tablet.Transaction) error {
		return removeEmptyMarkers(transaction, []bucketmeta.BucketID{f.bucket})
	})
	f.deleteAllVersions()
	require.NoError(t, f.updateMarker(CloseMarker, 2))
	require.ErrorIs(
		t,
		applyUpdate(f, deleteObjects, DeleteRequest{f.bucket, []DeleteTarget{{Key: "key"}}}),
		ErrBucketClosed,
	)
	require.NoError(t, f.updateMarker(ReopenMarker, 2))
	require.NotEqual(t, NullVersion, f.requireVersion("key", Object{}), "the reopened marker keeps the configuration")
}

func TestLateConfigurationMessagesHaveNoEffect(t *testing.T) {
	f := newFixture(t)
	enabled, suspended := bucketmeta.Configuration{
		Versioning: bucketmeta.VersioningEnabled,
	}, bucketmeta.Configuration{
		Versioning: bucketmeta.VersioningSuspended,
	}
	f.applyMarkerAction(ConfigureMarker, 1, suspended)
	f.applyMarkerAction(FreezeMarker, 2, enabled)
	f.applyMarkerAction(ConfigureMarker, 1, suspended)
	_, err := f.putVersion("key", Object{})
	require.ErrorIs(t, err, bucketmeta.ErrBucketFrozen)
	require.ErrorIs(
		t,
		applyUpdate(f, deleteObjects, DeleteRequest{f.bucket, []DeleteTarget{{Key: "key"}}}),
		bucketmeta.ErrBucketFrozen,
	)
	f.applyMarkerAction(ConfigureMarker, 2, enabled)
	f.applyMarkerAction(FreezeMarker, 2, enabled)
	f.applyMarkerAction(ConfigureMarker, 1, suspended)
	f.applyMarkerAction(CreateMarker, 0, bucketmeta.Configuration{})
	require.NotEqual(t, NullVersion, f.requireVersion("key", Object{}))
}

func TestConditionalDeletes(t *testing.T) {
	f := newFixture(t)
	f.requireVersion("key", Object{ETag: "etag"})
	modifiedAt := f.listAllVersions()[0].ModifiedAt
	for _, condition := range []DeleteCondition{{IfMatch: "other"}, {Size: new(int64(0))}, {IfMatch: "*", ModifiedAt: modifiedAt.AddDate(0, 0, 1)}} {
		require.ErrorIs(
			t,
			f.deleteTargets(DeleteTarget{Key: "key", Condition: condition})[0].Error.DecodeError(),
			ErrPreconditionFailed,
		)
		require.Len(t, f.listAllVersions(), 1)
	}
	f.deleteTargets(
		DeleteTarget{Key: "key", Condition: DeleteCondition{IfMatch: "etag", Size: new(int64(1)), ModifiedAt: modifiedAt}},
	)
	f.configureBucket(bucketmeta.Configuration{Versioning: bucketmeta.VersioningEnabled})
	require.Zero(t, f.deleteTargets(DeleteTarget{Key: "key", Condition: DeleteCondition{IfMatch: "etag"}})[0])
	f.requireNoLeak()
}

func TestTabletAssignsModificationTimes(t *testing.T) {
	f := newFixture(t)
	address := ObjectAddress{f.bucket, "key"}
	getModifiedAt := func() time.Time {
		response, err := f.getObject(address.Key)
		require.NoError(t, err)
		return response.Object.ModifiedAt
	}
	storeModifiedAt := func(modifiedAt time.Time) {
		f.requireUpdate(func(transaction *tablet.Transaction) error {
			objectTable.Put(transaction, address.getObjectKey(), Object{ModifiedAt: modifiedAt})
			return nil
		})
	}
	f.requireVersion(address.Key, Object{ModifiedAt: time.Now().AddDate(0, 0, -3)})
	require.WithinDuration(t, time.Now(), getModifiedAt(), time.Minute)

	for _, overwrite := range []func(){
		func() { f.putObject(address.Key) },
		func() {
			require.NoError(t, applyUpdate(f, replaceAttributes, ReplaceAttributesRequest{ObjectAddress: address}))
		},
	} {
		// An earlier leader was slightly ahead.
		previous := time.Now().Add(time.Second)
		storeModifiedAt(previous)
		overwrite()
		require.False(t, getModifiedAt().Before(previous))

		// An earlier release has stored the time of a wrong clock.
		previous = time.Now().AddDate(1, 0, 0)
		storeModifiedAt(previous)
		overwrite()
		require.Greater(t, getModifiedAt().Unix(), previous.Unix())
	}
}

func (f *fixture) importVersion(origin Origin, isDeleteMarker bool) error {
	if !isDeleteMarker {
		body := f.writeBody(f.newAddress("key"), BodyID{}, 10)
		request := CommitObjectRequest{BodyRequest: body, Object: Object{Content: body.Content, Size: 10}}
		request.Condition.Origin = &origin
		return applyUpdate(f, commitObject, request)
	}
	request := DeleteRequest{Bucket: f.bucket, Targets: []DeleteTarget{{Key: "key", Origin: &origin}}}
	response, err := runUpdate(f, deleteObjects, request)
	if err != nil {
		return err
	}
	return response.Outcomes[0].Error.DecodeError()
}

func TestImportedVersionsKeepTheirIdentityAndOrder(t *testing.T) {
	const foreignID, highID, markerID = "3HL4kqtJlcpXroDTDmJ.rmSpXd3dIbrHY", "ffffffffffffffffffffffffffffffff", "marker-of-another-store"
	f, startTime := newFixture(t), time.Date(2020, 1, 1, 0, 0, 0, 0, time.UTC)
	require.ErrorIs(t, f.importVersion(Origin{VersionID: foreignID}, false), bucketmeta.ErrInvalidBucketState)
	lock := bucketmeta.ObjectLock{IsEnabled: true, DefaultMode: bucketmeta.Compliance, DefaultDays: 1}
	require.NoError(t, applyUpdate(f, updateMarker, MarkerRequest{
		Bucket: f.bucket, Action: ConfigureMarker, ConfigurationEpoch: 1,
		Configuration: bucketmeta.Configuration{Versioning: bucketmeta.VersioningEnabled, ObjectLock: lock},
	}))

	var previous VersionStamp
	for index, id := range []VersionID{NullVersion, foreignID, markerID, NullVersion, highID} {
		origin := Origin{
			VersionID:  id,
			ModifiedAt: startTime.AddDate(0, 0, index),
			ETag:       "etag-" + string(id),
			Previous:   previous,

			RecordsImport: true,
		}
		require.NoError(t, f.importVersion(origin, id == markerID))
		require.ErrorIs(t, f.importVersion(origin, id == markerID), ErrPreconditionFailed, "a repetition")
		previous = VersionStamp{id, origin.ModifiedAt.Unix()}
	}
	require.ErrorIs(t, f.importVersion(Origin{VersionID: foreignID, Previous: previous}, false), ErrPreconditionFailed)
	f.putObject("key", 5)

	// Pages of one entry continue at each kind of ID.
	var ids []VersionID
	for query := (ListQuery{Limit: 1}); ; {
		page, err := runView(f, listVersions, ListRequest{Bucket: f.bucket, ListQuery: query})
		require.NoError(t, err)
		ids = append(ids, page.Entries[0].Version.ID)
		if !page.IsTruncated {
			break
		}
		query.After, query.AfterVersion = "key", page.Entries[0].Version.GetPosition()
	}
	require.Equal(t, []VersionID{highID, NullVersion, markerID, foreignID}, ids[1:])

	response, err := runView(f, getObject,
		GetRequest{ObjectAddress: ObjectAddress{f.bucket, "key"}, VersionID: foreignID})
	require.NoError(t, err)
	version := response.Object
	require.Equal(t, "etag-"+foreignID, version.ETag)
	require.Equal(t, []time.Time{startTime.AddDate(0, 0, 1), startTime.AddDate(0, 0, 2)},
		[]time.Time{version.ModifiedAt.UTC(), version.NoncurrentAt.UTC()})
	require.Zero(t, version.Attributes.Retention)
	require.Equal(t, f.sumRecords(), f.readBucketUsage())
}

func TestImportReplacesOnlyAVersionThatIsRecordedAsImported(t *testing.T) {
	for name, test := range map[string]struct {
		recordsImport bool
		expectedErr   error
	}{"level 4": {false, ErrPreconditionFailed}, "level 5": {true, nil}} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			first := Origin{VersionID: NullVersion, ModifiedAt: time.Unix(1, 0), ETag: "first", RecordsImport: test.recordsImport}
			require.NoError(t, f.importVersion(first, false))
			require.ErrorIs(t, f.importVersion(Origin{
				VersionID: NullVersion, ModifiedAt: time.Unix(2, 0), ETag: "second", Previous: VersionStamp{NullVersion, 1},
				RecordsImport: true,
			}, false), test.expectedErr)
		})
	}
}

func TestCommitUsesProposedVersionID(t *testing.T) {
	f, now, epoch := newFixture(t), time.Now(), uint64(0)
	setVersioning := func(versioning bucketmeta.Versioning) {
		epoch++
		request := MarkerRequest{
			Bucket:             f.bucket,
			Action:             ConfigureMarker,
			ConfigurationEpoch: epoch,
			Configuration:      bucketmeta.Configuration{Versioning: versioning},
		}
		require.NoError(t, applyUpdate(f, updateMarker, request))
	}
	proposeID := func() VersionID {
		now = now.Add(time.Minute)
		id, err := runView(f, proposeVersionID, ProposalRequest{ObjectAddress{f.bucket, "key"}, now})
		require.NoError(t, err)
		return id
	}
	commitWithID := func(id VersionID) error {
		return applyUpdate(
			f,
			commitObject,
			CommitObjectRequest{
				BodyRequest: BodyRequest{ContentAddress: f.newAddress("key")},
				Condition:   WriteCondition{ProposedID: &id},
			},
		)
	}
	requireCommit := func(id VersionID) {
		require.NoError(t, commitWithID(id))
		current, err := f.getObject("key")
		require.NoError(t, err)
		require.Equal(t, id, current.Object.VersionID)
	}

	requireNullVersion := func() {
		_, err := runView(f, getObject, GetRequest{ObjectAddress: ObjectAddress{f.bucket, "key"}, VersionID: NullVersion})
		require.NoError(t, err)
	}

	require.Empty(t, proposeID())
	require.ErrorIs(t, commitWithID(newVersionID(1)), errkind.Unavailable, "the ID is from a former bucket")
	requireCommit("")
	setVersioning(bucketmeta.VersioningEnabled)
	require.NoError(t, commitWithID(""))
	requireNullVersion()

	first, overtaken, last := proposeID(), proposeID(), proposeID()
	f.putObject("key", 1)
	requireCommit(first)
	f.putObject("key", 2)
	requireCommit(last)
	requireCommit(overtaken)
	require.ErrorIs(t, commitWithID(overtaken), errkind.Unavailable, "an ID must be unique")
	_, err := runView(f, getObject, GetRequest{ObjectAddress: ObjectAddress{f.bucket, "key"}, VersionID: first})
	require.NoError(t, err)

	beforeSuspension := proposeID()
	setVersioning(bucketmeta.VersioningSuspended)
	requireCommit(beforeSuspension)
	requireNullVersion()
}

func TestProposedIDsThatCommitInReverseOrderStayAddressable(t *testing.T) {
	f := newFixture(t)
	address := ObjectAddress{f.bucket, "key"}
	// expected holds the IDs from the newest to the oldest.
	expected := []VersionID{f.requireVersion("key", Object{})}
	f.configureBucket(bucketmeta.Configuration{Versioning: bucketmeta.VersioningEnabled})
	listIDsAfter := func(position VersionID) []VersionID {
		page, err := runView(
			f,
			listVersions,
			ListRequest{Bucket: f.bucket, ListQuery: ListQuery{After: "key", AfterVersion: position, Limit: 10}},
		)
		require.NoError(t, err)
		ids := []VersionID{}
		for _, entry := range page.Entries {
			ids = append(ids, entry.Version.ID)
		}
		return ids
	}
	requireVersions := func() {
		entries := f.listAllVersions()
		require.Len(t, entries, len(expected))
		for index, id := range expected {
			version := entries[index].Version
			require.Equal(t, id, version.ID)
			require.Equal(t, index == 0, version.IsLatest)
			found, err := runView(f, getObject, GetRequest{ObjectAddress: address, VersionID: id})
			require.NoError(t, err)
			require.Equal(t, id, found.Object.GetVersionID())
			require.Equal(t, expected[index+1:], listIDsAfter(id))
			require.Equal(t, expected[index+1:], listIDsAfter(version.GetPosition()))
		}
	}

	// The second and third IDs encode the sequence numbers of other versions.
	for _, sequence := range []uint64{500, 500, 501, 300, 200} {
		id := newVersionID(sequence)
		request := CommitObjectRequest{
			BodyRequest: BodyRequest{ContentAddress: f.newAddress("key")},
			Condition:   WriteCondition{ProposedID: &id},
		}
		require.NoError(t, applyUpdate(f, commitObject, request))
		expected = slices.Insert(expected, 0, id)
		requireVersions()
	}
	expected = slices.Insert(expected, 0, f.requireVersion("key", Object{}))
	requireVersions()

	for _, index := range []int{2, 0, 0, 2} {
		deleted := f.listAllVersions()[index].Version
		f.deleteTargets(DeleteTarget{Key: "key", VersionID: deleted.ID})
		expected = slices.Delete(expected, index, index+1)
		requireVersions()
		require.Equal(t, expected[index:], listIDsAfter(deleted.GetPosition()))
		require.Equal(t, expected[index:], listIDsAfter(deleted.ID))
		_, err := runView(f, getObject, GetRequest{ObjectAddress: address, VersionID: deleted.ID})
		require.ErrorIs(t, err, ErrNoSuchVersion)
	}
	f.deleteAllVersions()
	require.Zero(t, f.countRecords()[string(rune(nullTable))])
	f.requireNoLeak()
}

func TestLongCopyCommitsAfterChangeOfVersioning(t *testing.T) {
	f := newFixture(t)
	id, err := runView(f, proposeVersionID, ProposalRequest{ObjectAddress{f.bucket, "key"}, time.Now()})
	require.NoError(t, err)
	f.configureBucket(bucketmeta.Configuration{Versioning: bucketmeta.VersioningEnabled})
	request := CommitObjectRequest{
		BodyRequest: BodyRequest{ContentAddress: f.newAddress("key")},
		Condition:   WriteCondition{ProposedID: &id},
	}
	result, err := runUpdate(f, commitObject, request)
	require.NoError(t, err)
	require.True(t, result.VersionID.encodesSequence(1), "version ID %q", result.VersionID)
}
