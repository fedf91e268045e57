package metadata

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/tablet"
)

func (f *fixture) applyMarkerAction(action MarkerAction, epoch uint64, configuration Configuration) {
	request := MarkerRequest{Bucket: f.bucket, Action: action, Name: "bucket", Configuration: configuration, ConfigurationEpoch: epoch}
	require.NoError(f.t, applyUpdate(f, updateMarker, request))
}

func (f *fixture) configureBucket(configuration Configuration) {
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
			if version.IsLatest = index == 0; version.IsLatest && !version.IsDeleteMarker {
				objects = append(objects, ListEntry{Key: key})
			}
			versions = append(versions, ListEntry{Key: key, Version: version})
		}
	}
	return versions, objects
}

// deleteRandomTargets sends one batch, which often names a key or a version several times.
func (f *fixture) deleteRandomTargets(random *rand.Rand, model versionModel, key string, versioning Versioning) {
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
		case versioning == Unversioned:
			model.removeVersion(key, NullVersion)
		default:
			require.Equal(f.t, versioning == VersioningSuspended, outcome.Marker == NullVersion)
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
	if _, err := read(NullVersion); !slices.ContainsFunc(versions, func(version ListedVersion) bool { return version.ID == NullVersion }) {
		require.ErrorIs(f.t, err, ErrNoSuchVersion)
	}
}

func TestVersionsEqualModel(t *testing.T) {
	f := newFixture(t)
	f.addAdjacentBuckets()
	random, keys, model := rand.New(rand.NewPCG(1, 2)), generateKeys(3, 16), versionModel{}
	for _, versioning := range []Versioning{Unversioned, VersioningEnabled, VersioningSuspended, VersioningEnabled, VersioningSuspended, VersioningEnabled} {
		f.configureBucket(Configuration{Versioning: versioning})
		for range 80 {
			key := keys[random.IntN(len(keys))]
			if random.IntN(2) == 0 {
				f.deleteRandomTargets(random, model, key, versioning)
			} else {
				id := f.requireVersion(key, Object{})
				require.Equal(t, versioning != VersioningEnabled, id == NullVersion)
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
	f.requireLiveBytes(int64(len(slices.DeleteFunc(versions, func(entry ListEntry) bool { return entry.Version.IsDeleteMarker }))))
	f.deleteAllVersions()
	f.collectGarbage(getFutureTime())
	f.requireLiveBytes(0)
	counts := f.countRecords()
	require.Zero(t, counts[string(rune(historyTable))]+counts[string(rune(nullTable))])
}

func TestListingContinuesAfterDeletedVersions(t *testing.T) {
	f := newFixture(t)
	expected := []VersionID{f.requireVersion("key", Object{})}
	f.configureBucket(Configuration{Versioning: VersioningEnabled})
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
			listed, targets = append(listed, entry.Version.ID), append(targets, DeleteTarget{Key: entry.Key, VersionID: entry.Version.ID})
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
	f.configureBucket(Configuration{Versioning: VersioningEnabled})
	f.requireVersion("key", Object{})
	requireEmptyPage := func(after VersionID) {
		page, err := runView(f, listVersions, ListRequest{Bucket: f.bucket, ListQuery: ListQuery{After: "key", AfterVersion: after, Limit: 10}})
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
	f.configureBucket(Configuration{Versioning: VersioningEnabled})
	f.deleteKeys("key")
	require.ErrorIs(t, f.updateMarker(CloseMarker, 1), ErrBucketNotEmpty)
	f.requireUpdate(func(transaction *tablet.Transaction) error {
		return removeEmptyMarkers(transaction, []BucketID{f.bucket})
	})
	f.deleteAllVersions()
	require.NoError(t, f.updateMarker(CloseMarker, 2))
	require.ErrorIs(t, applyUpdate(f, deleteObjects, DeleteRequest{f.bucket, []DeleteTarget{{Key: "key"}}}), ErrBucketClosed)
	require.NoError(t, f.updateMarker(ReopenMarker, 2))
	require.NotEqual(t, NullVersion, f.requireVersion("key", Object{}), "the reopened marker keeps the configuration")
}

func TestLateConfigurationMessagesHaveNoEffect(t *testing.T) {
	f := newFixture(t)
	enabled, suspended := Configuration{Versioning: VersioningEnabled}, Configuration{Versioning: VersioningSuspended}
	f.applyMarkerAction(ConfigureMarker, 1, suspended)
	f.applyMarkerAction(FreezeMarker, 2, enabled)
	f.applyMarkerAction(ConfigureMarker, 1, suspended)
	_, err := f.putVersion("key", Object{})
	require.ErrorIs(t, err, ErrBucketFrozen)
	require.ErrorIs(t, applyUpdate(f, deleteObjects, DeleteRequest{f.bucket, []DeleteTarget{{Key: "key"}}}), ErrBucketFrozen)
	f.applyMarkerAction(ConfigureMarker, 2, enabled)
	f.applyMarkerAction(FreezeMarker, 2, enabled)
	f.applyMarkerAction(ConfigureMarker, 1, suspended)
	f.applyMarkerAction(CreateMarker, 0, Configuration{})
	require.NotEqual(t, NullVersion, f.requireVersion("key", Object{}))
}

func TestConditionalDeletes(t *testing.T) {
	f := newFixture(t)
	f.requireVersion("key", Object{ETag: "etag"})
	modifiedAt := f.listAllVersions()[0].ModifiedAt
	for _, condition := range []DeleteCondition{{IfMatch: "other"}, {Size: new(int64(0))}, {IfMatch: "*", ModifiedAt: modifiedAt.AddDate(0, 0, 1)}} {
		require.ErrorIs(t, f.deleteTargets(DeleteTarget{Key: "key", Condition: condition})[0].Error.DecodeError(), ErrPreconditionFailed)
		require.Len(t, f.listAllVersions(), 1)
	}
	f.deleteTargets(DeleteTarget{Key: "key", Condition: DeleteCondition{IfMatch: "etag", Size: new(int64(1)), ModifiedAt: modifiedAt}})
	f.configureBucket(Configuration{Versioning: VersioningEnabled})
	require.Zero(t, f.deleteTargets(DeleteTarget{Key: "key", Condition: DeleteCondition{IfMatch: "etag"}})[0])
	f.requireNoLeak()
}
