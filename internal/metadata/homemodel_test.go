package metadata

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"iter"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/errkind"
	"restripe/internal/metadata/bucketmeta"
	"restripe/internal/metadata/keyspace"
	"restripe/internal/metadata/metadatatest"
	"restripe/internal/metadata/suspension"
	"restripe/internal/metadata/volumemeta"
	"restripe/internal/shard"
	"restripe/internal/tablet"
	"restripe/internal/tablet/table"
	"restripe/internal/tablet/tablettest"
)

var (
	modelKeys    = []string{"a", "b", "c"}
	modelTablets = []tablet.ID{1, 2, 3}
)

// homeModel interleaves the transactions of gateways, transfers, deliveries, collections and backups on three tablets.
// Each of them is a coroutine that pauses before every transaction, and may be stopped there for good.
type homeModel struct {
	t       *testing.T
	random  *rand.Rand
	bucket  bucketmeta.Bucket
	tablets map[tablet.ID]*fixture
	actors  []modelActor

	// movesSlots makes transfers select their key by its slot, and not by its range.
	movesSlots                  bool
	isTransferring, isBackingUp bool
	// versions holds the contents of each key, oldest first. A delete marker has the zero ID.
	versions map[string][]ContentID
	// uploads holds the current parts of the unfinished uploads, and usedUploads all that have existed.
	uploads     map[ContentAddress]map[int]CommitPartRequest
	usedUploads []ContentAddress
	// bodyExtents holds the registered extents by body key. committedBodies holds the bodies of each version that has
	// existed.
	bodyExtents     map[string][]shard.Extent
	committedBodies map[ContentID][]BodyID
	eventCounts     map[string]int
}

type modelActor struct {
	resume   func() (struct{}, bool)
	stop     func()
	mayCrash bool
}

// pauseFunc lets other actors run. It does not return if the actor crashes.
type pauseFunc func()

var errCrash = errors.New("the actor has crashed")

func newHomeModel(t *testing.T, seed uint64, eventCounts map[string]int) *homeModel {
	m := &homeModel{
		t: t, random: rand.New(rand.NewPCG(seed, 0)), tablets: map[tablet.ID]*fixture{}, eventCounts: eventCounts,
		versions: map[string][]ContentID{}, uploads: map[ContentAddress]map[int]CommitPartRequest{},
		bodyExtents: map[string][]shard.Extent{}, committedBodies: map[ContentID][]BodyID{},
	}
	m.bucket = bucketmeta.Bucket{
		ID:        bucketmeta.BucketID(NewContentID()),
		Tablets:   modelTablets,
		Directory: bucketmeta.NewDirectory(1),
	}
	m.movesSlots = seed%4 >= 2
	if seed%2 == 1 {
		m.bucket.Configuration.Versioning = bucketmeta.VersioningEnabled
	}
	for _, id := range modelTablets {
		f := &fixture{t: t, leader: tablettest.StartLeader(t), bucket: m.bucket.ID}
		m.tablets[id] = f
		f.openVolume()
		require.NoError(
			t,
			applyUpdate(f, updateMarker, MarkerRequest{Bucket: f.bucket, Configuration: m.bucket.Configuration}),
		)
		f.requireUpdate(
			func(transaction *tablet.Transaction) error {
				return m.setExclusion(transaction, keyspace.Region{Slots: keyspace.AllSlots}, id != 1)
			},
		)
	}
	return m
}

func selectElement[Element any](m *homeModel, elements []Element) Element {
	return elements[m.random.IntN(len(elements))]
}

func (m *homeModel) runStep() {
	if len(m.actors) == 0 || len(m.actors) < 8 && m.random.IntN(3) == 0 {
		m.startRandomActor()
		return
	}
	index := m.random.IntN(len(m.actors))
	if actor := m.actors[index]; actor.mayCrash && m.random.IntN(30) == 0 {
		m.eventCounts["crash"]++
		actor.stop()
	} else if _, isRunning := actor.resume(); isRunning {
		return
	}
	m.actors = slices.Delete(m.actors, index, index+1)
	if !m.isTransferring {
		snapshots := m.takeSnapshots()
		require.Equal(m.t, m.versions, m.requireConsistent(snapshots))
	}
}

func (m *homeModel) startRandomActor() {
	switch choice := m.random.IntN(100); {
	case choice < 22:
		m.startActor(true, m.putObject)
	case choice < 27:
		m.startActor(true, m.deleteObject)
	case choice < 33 || choice < 68 && len(m.usedUploads) == 0:
		m.startActor(true, m.createUpload)
	case choice < 52:
		m.startActor(true, m.uploadPart)
	case choice < 66:
		m.startActor(true, m.completeUpload)
	case choice < 68:
		m.startActor(true, m.abortUpload)
	case choice < 84:
		m.startActor(false, m.transferRandomKey)
	case choice < 90:
		m.startActor(true, m.deliverMessages)
	case choice < 96:
		m.startActor(true, m.collectGarbage)
	default:
		m.startActor(false, m.backUpTablets)
	}
}

func (m *homeModel) startActor(mayCrash bool, run func(pauseFunc)) {
	resume, stop := iter.Pull(func(yield func(struct{}) bool) {
		defer func() {
			if cause := recover(); cause != nil && cause != errCrash { //nolint:errorlint // It is a panic's value.
				panic(cause)
			}
		}()
		run(func() {
			if !yield(struct{}{}) {
				panic(errCrash)
			}
		})
	})
	m.actors = append(m.actors, modelActor{resume, stop, mayCrash})
}

func (m *homeModel) pauseRandomly(pause pauseFunc, maxCount int) {
	for range m.random.IntN(maxCount + 1) {
		pause()
	}
}

// callOwner repeats call until it reaches the owner of key. Each attempt uses a route that may have become stale.
func (m *homeModel) callOwner(pause pauseFunc, key string, call func(owner tablet.ID) error) error {
	for {
		owner := m.bucket.SelectTablet(key)
		pause()
		if err := call(owner); !errors.Is(err, ErrKeyMoved) {
			return err
		}
	}
}

// requireKind accepts nil too.
func (m *homeModel) requireKind(err error, kinds ...errkind.Kind) {
	m.t.Helper()
	if err != nil {
		require.Contains(m.t, kinds, errkind.GetKind(err), "error: %v", err)
	}
}

func (m *homeModel) addVersion(key string, content ContentID, bodies ...BodyID) {
	if m.bucket.Configuration.Versioning == bucketmeta.Unversioned {
		delete(m.versions, key)
	}
	m.versions[key], m.committedBodies[content] = append(m.versions[key], content), bodies
}

// addRow returns body with a new row of tablet id. Its bytes are those of the body once the body is committed.
func (m *homeModel) addRow(id tablet.ID, body BodyRequest) BodyRequest {
	body = m.tablets[id].addRow(body, minPartSize+m.random.Int64N(1000))
	key := string(body.getBodyKey())
	if !body.HasLease {
		delete(m.bodyExtents, key)
	}
	m.bodyExtents[key] = append(m.bodyExtents[key], *body.Extent)
	return body
}

func (m *homeModel) putObject(pause pauseFunc) {
	address := ContentAddress{ObjectAddress{m.bucket.ID, selectElement(m, modelKeys)}, NewContentID()}
	condition := WriteCondition{IfAbsent: m.random.IntN(6) == 0}
	var body BodyRequest
	var home tablet.ID
	commit := func(id tablet.ID, update func(*tablet.Transaction, CommitObjectRequest) (CommitResult, error)) error {
		request := CommitObjectRequest{
			BodyRequest: body,
			Object:      Object{Content: address.Content, Size: body.EndOffset},
			Condition:   condition,
		}
		err := applyUpdate(m.tablets[id], update, request)
		if err == nil {
			m.addVersion(address.Key, address.Content, BodyID{})
		}
		return err
	}
	hasOneRow := m.random.IntN(5) == 0
	err := m.callOwner(pause, address.Key, func(owner tablet.ID) error {
		home, body = owner, m.addRow(owner, BodyRequest{ContentAddress: address})
		if hasOneRow {
			return commit(owner, commitObject)
		}
		return applyUpdate(m.tablets[owner], extendBody, body)
	})
	m.requireKind(err, ErrPreconditionFailed)
	if hasOneRow {
		return
	}
	m.pauseRandomly(pause, 12)
	body.HasLease = true
	body = m.addRow(home, body)
	if err = commit(home, commitObject); errors.Is(err, ErrKeyMoved) {
		pause()
		if err = applyUpdate(m.tablets[home], extendBody, body); err == nil {
			err = m.commitForeignBody(
				pause,
				TicketRequest{address, home},
				func(id tablet.ID) error { return commit(id, commitForeignObject) },
			)
		}
	}
	m.requireKind(err, ErrPreconditionFailed, errkind.Unavailable)
}

func (m *homeModel) commitForeignBody(pause pauseFunc, ticket TicketRequest, commit func(tablet.ID) error) error {
	err := m.callOwner(
		pause,
		ticket.Key,
		func(id tablet.ID) error { return applyUpdate(m.tablets[id], createTicket, ticket) },
	)
	require.NoError(m.t, err)
	pause()
	if err = applyUpdate(
		m.tablets[ticket.Home],
		handOverBody,
		BodyRequest{ContentAddress: ticket.ContentAddress},
	); err == nil {
		m.pauseRandomly(pause, 6)
		if err = m.callOwner(pause, ticket.Key, commit); err == nil {
			m.eventCounts["foreign body"]++
		} else if errors.Is(err, errkind.Unavailable) {
			m.eventCounts["lost ticket"]++
		}
	}
	// A gateway that has not received the response to its commit aborts too.
	require.NoError(m.t, m.callOwner(pause, ticket.Key, func(id tablet.ID) error {
		return applyUpdate(m.tablets[id], abortTicket, ticket.ContentAddress)
	}))
	pause()
	require.NoError(
		m.t,
		applyUpdate(m.tablets[ticket.Home], abortBody, BodyRequest{ContentAddress: ticket.ContentAddress}),
	)
	return err
}

func (m *homeModel) deleteObject(pause pauseFunc) {
	address := ObjectAddress{m.bucket.ID, selectElement(m, modelKeys)}
	require.NoError(
		m.t,
		m.callOwner(pause, address.Key, func(id tablet.ID) error { return m.deleteVersion(id, address) }),
	)
}

// deleteVersion removes the latest version, or adds a delete marker.
func (m *homeModel) deleteVersion(id tablet.ID, address ObjectAddress) error {
	latest, err := runView(m.tablets[id], getObject, GetRequest{ObjectAddress: address})
	if err != nil {
		m.requireKind(err, ErrKeyMoved, ErrNoSuchKey)
		return m.tablets[id].requireOwner(address)
	}
	target := DeleteTarget{Key: address.Key, VersionID: latest.Object.VersionID}
	if target.VersionID != "" && m.random.IntN(4) == 0 {
		target.VersionID = ""
		m.addVersion(address.Key, ContentID{})
	} else if versions := m.versions[address.Key]; len(versions) > 1 {
		m.versions[address.Key] = versions[:len(versions)-1]
	} else {
		delete(m.versions, address.Key)
	}
	return applyUpdate(m.tablets[id], deleteObjects, DeleteRequest{address.Bucket, []DeleteTarget{target}})
}

func (f *fixture) requireOwner(address ObjectAddress) error {
	_, err := runView(f, getOwnerMarker, address)
	return err
}

func (m *homeModel) createUpload(pause pauseFunc) {
	address := ObjectAddress{m.bucket.ID, selectElement(m, modelKeys)}
	require.NoError(m.t, m.callOwner(pause, address.Key, func(id tablet.ID) error {
		upload, err := runUpdate(m.tablets[id], createUpload, CreateUploadRequest{ObjectAddress: address})
		if err == nil {
			m.usedUploads = append(m.usedUploads, ContentAddress{address, upload.ID})
			m.uploads[ContentAddress{address, upload.ID}] = map[int]CommitPartRequest{}
		}
		return err
	}))
}

// selectUpload returns a recent upload, which may have ended.
func (m *homeModel) selectUpload() ContentAddress {
	return selectElement(m, m.usedUploads[max(0, len(m.usedUploads)-3):])
}

// requireEnded checks the result of a request that may find no upload.
func (m *homeModel) requireEnded(upload ContentAddress, err error, kinds ...errkind.Kind) {
	m.t.Helper()
	if errors.Is(err, ErrNoSuchUpload) {
		require.NotContains(m.t, m.uploads, upload)
		return
	}
	m.requireKind(err, kinds...)
}

func (m *homeModel) fenceUpload(pause pauseFunc, address ContentAddress) (upload Upload, err error) {
	err = m.callOwner(pause, address.Key, func(id tablet.ID) (err error) {
		upload, err = runUpdate(m.tablets[id], fenceUpload, address)
		return err
	})
	pause()
	return upload, err
}

func (m *homeModel) uploadPart(pause pauseFunc) {
	address := m.selectUpload()
	var home tablet.ID
	err := m.callOwner(pause, address.Key, func(id tablet.ID) error {
		upload, err := runView(m.tablets[id], getUpload, address)
		home = cmp.Or(upload.Home, id)
		return err
	})
	if err != nil {
		m.requireEnded(address, err)
		return
	}
	body := m.addRow(home, BodyRequest{ContentAddress: address, Body: NewBodyID()})
	pause()
	if m.random.IntN(2) == 0 {
		err = applyUpdate(m.tablets[home], extendBody, body)
		body.HasLease = true
		body = m.addRow(home, body)
		pause()
	}
	request := newPartRequest(body, 1+m.random.IntN(3))
	if err == nil {
		err = applyUpdate(m.tablets[home], commitPart, request)
	}
	for errors.Is(err, ErrForeignContent) || errors.Is(err, ErrFenced) {
		var upload Upload
		if upload, err = m.fenceUpload(pause, address); err == nil {
			request.Fence = upload.FencedAt
			err = applyUpdate(m.tablets[home], commitPart, request)
			m.eventCounts["foreign part"]++
		}
	}
	if errors.Is(err, ErrKeyMoved) {
		err = newNoSuchUploadError(address)
	}
	m.requireEnded(address, err, errkind.Unavailable)
	if err == nil && m.uploads[address] != nil {
		m.uploads[address][request.Part.Number] = request
	}
}

func (m *homeModel) abortUpload(pause pauseFunc) {
	address := m.selectUpload()
	m.requireEnded(
		address,
		m.callOwner(
			pause,
			address.Key,
			func(id tablet.ID) error { return applyUpdate(m.tablets[id], abortUpload, address) },
		),
	)
	delete(m.uploads, address)
}

func (m *homeModel) completeUpload(pause pauseFunc) {
	request := CompleteUploadRequest{ContentAddress: m.selectUpload()}
	request.Condition.IfAbsent = m.random.IntN(3) == 0
	var bodies []BodyID
	parts := m.uploads[request.ContentAddress]
	for _, number := range slices.Sorted(maps.Keys(parts)) {
		if m.random.IntN(4) > 0 {
			request.Parts, bodies = append(
				request.Parts,
				PartReference{Number: number, ETag: parts[number].Part.ETag},
			), append(
				bodies,
				parts[number].Body,
			)
		}
	}
	if len(bodies) == 0 {
		return
	}
	var object Object
	recordResult := func(result Object, err error) error {
		if _, isOpen := m.uploads[request.ContentAddress]; err == nil && isOpen {
			for _, reference := range request.Parts {
				require.Equal(
					m.t,
					parts[reference.Number].Part.ETag,
					reference.ETag,
					"the completion has used a replaced part",
				)
			}
			delete(m.uploads, request.ContentAddress)
			m.addVersion(request.Key, request.Content, bodies...)
			object = result
		}
		return err
	}
	err := m.callOwner(
		pause,
		request.Key,
		func(id tablet.ID) error { return recordResult(runUpdate(m.tablets[id], completeUpload, request)) },
	)
	for errors.Is(err, ErrForeignContent) || errors.Is(err, ErrFenced) {
		err = m.completeForeignUpload(pause, request, recordResult)
	}
	m.requireEnded(request.ContentAddress, err, ErrInvalidPart, ErrPreconditionFailed)
	if object.Home != 0 {
		m.eventCounts["foreign completion"]++
		m.repeatCompletion(pause, request, object)
	}
}

func (m *homeModel) completeForeignUpload(
	pause pauseFunc,
	request CompleteUploadRequest,
	recordResult func(Object, error) error,
) error {
	upload, err := m.fenceUpload(pause, request.ContentAddress)
	if err != nil {
		return err
	}
	preparation := PreparationRequest{CompleteUploadRequest: request, Fence: upload.FencedAt}
	prepared, err := runUpdate(m.tablets[upload.Home], isNeverUnreadable.prepareCompletion, preparation)
	if err != nil {
		return err
	}
	err = m.callOwner(pause, request.Key, func(id tablet.ID) error {
		commit := CompletionCommit{request.ContentAddress, upload.FencedAt, prepared, request.Condition}
		return recordResult(runUpdate(m.tablets[id], commitCompletion, commit))
	})
	if errors.Is(err, ErrFenced) {
		m.eventCounts["fenced completion"]++
	}
	return err
}

func (m *homeModel) repeatCompletion(pause pauseFunc, request CompleteUploadRequest, expected Object) {
	require.NoError(m.t, m.callOwner(pause, request.Key, func(id tablet.ID) error {
		version, err := runView(m.tablets[id], findCompletedUpload, request.ContentAddress)
		if errors.Is(err, ErrKeyMoved) {
			return err
		}
		require.Equal(m.t, slices.Contains(m.versions[request.Key], request.Content), err == nil)
		if err != nil {
			return nil //nolint:nilerr // The version has been deleted.
		}
		m.eventCounts["repeated completion"]++
		require.ErrorIs(m.t, applyUpdate(m.tablets[id], completeUpload, request), ErrForeignContent)
		repeated, err := runView(m.tablets[version.Home], repeatForeignCompletion, request)
		require.Equal(
			m.t,
			[]any{expected.ETag, expected.Size, expected.VersionID},
			[]any{repeated.ETag, repeated.Size, version.VersionID},
		)
		return err
	}))
}

func (m *homeModel) setExclusion(transaction *tablet.Transaction, region keyspace.Region, isExcluded bool) error {
	current, _, err := markerTable.Get(transaction, m.bucket.ID[:])
	current.Excluded = current.Excluded.SetMembership(region, isExcluded)
	markerTable.Put(transaction, m.bucket.ID[:], current)
	return err
}

func (m *homeModel) transferRandomKey(pause pauseFunc) {
	key, destination := selectElement(m, modelKeys), selectElement(m, modelTablets)
	if m.isTransferring || m.isBackingUp || m.bucket.SelectTablet(key) == destination {
		return
	}
	m.transferKey(pause, key, destination)
	if m.random.IntN(4) == 0 {
		m.backUpTablets(pause)
	}
}

// transferKey takes the steps of one batch.
func (m *homeModel) transferKey(pause pauseFunc, key string, destination tablet.ID) {
	source := m.bucket.SelectTablet(key)
	m.isTransferring = true
	region := keyspace.Region{Keys: keyspace.NewPrefixRange(key), Slots: keyspace.AllSlots}
	start, _ := encodeBounds(region.Keys, m.bucket.ID)
	if m.movesSlots {
		region = keyspace.Region{
			Slots: keyspace.NewSlotSet(binary.LittleEndian.AppendUint64(nil, 1<<(keyspace.HashKey(key)%keyspace.MaxSlotCount))),
		}
	}
	m.tablets[source].requireUpdate(func(transaction *tablet.Transaction) error {
		return cmp.Or(m.setExclusion(transaction, region, true), prepareExport(transaction, m.bucket.ID, region))
	})
	pause()
	records := slices.DeleteFunc(m.tablets[source].takeSnapshot(), func(record tablet.Record) bool {
		return !slices.Contains(keyTables, record.Key[0]) || !bytes.HasPrefix(record.Key[1:], start)
	})
	countVersions := func(transaction *tablet.Transaction, record tablet.Record, count int64) {
		for _, versions := range []table.Table[Object]{objectTable, historyTable} {
			if row, isVersion, _ := versions.ParseRecord(record); isVersion {
				var change BucketUsage
				change.countVersion(row.Record, count)
				addVersionUsage(transaction, m.bucket.ID, change)
			}
		}
	}
	m.tablets[destination].requireUpdate(func(transaction *tablet.Transaction) error {
		for _, record := range records {
			record, err := rehomeRecord(record, source)
			require.NoError(m.t, err)
			transaction.Put(record.Key, record.Value)
			countVersions(transaction, record, 1)
		}
		return m.setExclusion(transaction, region, false)
	})
	m.bucket.Directory.AssignRegion(region, destination)
	m.bucket.Directory.Version++
	pause()
	m.tablets[source].requireUpdate(func(transaction *tablet.Transaction) error {
		for _, record := range records {
			transaction.Delete(record.Key)
			countVersions(transaction, record, -1)
		}
		return nil
	})
	m.isTransferring = false
}

func (m *homeModel) deliverMessages(pause pauseFunc) {
	m.deliverToHome(pause, selectElement(m, modelTablets), selectElement(m, modelTablets))
}

func (m *homeModel) deliverToHome(pause pauseFunc, sender, home tablet.ID) {
	rows, err := outboxTable.List(
		m.tablets[sender].takeSnapshot(),
		table.Span{Prefix: newOutboxPrefix(home)},
		math.MaxInt,
	)
	require.NoError(m.t, err)
	var messages []message
	for _, row := range rows {
		messages = append(messages, row.Record)
	}
	// The random IDs decide how many transactions follow, so a pause between them would make a seed irreproducible.
	for pause(); len(messages) > 0; {
		appliedCount, err := runUpdate(m.tablets[home], applyMessages, messages)
		m.requireKind(err, suspension.ErrSuspended)
		if err != nil {
			return
		}
		messages = messages[appliedCount:]
	}
	pause()
	m.tablets[sender].requireUpdate(func(transaction *tablet.Transaction) error {
		for _, row := range rows {
			deleteMessage(transaction, row)
		}
		return nil
	})
}

// collectGarbage sometimes expires all leases and tickets, and rarely all uploads.
func (m *homeModel) collectGarbage(pauseFunc) {
	id, choice := selectElement(m, modelTablets), m.random.IntN(10)
	f := m.tablets[id]
	var cutoffs Cutoffs
	if choice < 5 {
		cutoffs.Lease = getFutureTime()
	}
	if choice == 0 {
		cutoffs.Upload = getFutureTime()
		maps.DeleteFunc(m.uploads, func(upload ContentAddress, _ map[int]CommitPartRequest) bool {
			return f.requireOwner(upload.ObjectAddress) == nil
		})
	}
	f.expireUploads(cutoffs)
	f.collectGarbage(time.Time{})
}

func (m *homeModel) updateSuspensions(pause pauseFunc, action suspension.Action) {
	for _, id := range modelTablets {
		pause()
		require.NoError(m.t, applyUpdate(m.tablets[id], suspension.ApplyRequest, suspension.Request{Action: action}))
	}
}

// backUpTablets takes its snapshots at different times, and requires that a restore of them is consistent.
func (m *homeModel) backUpTablets(pause pauseFunc) {
	if m.isBackingUp {
		return
	}
	m.isBackingUp = true
	for m.isTransferring {
		pause()
	}
	m.updateSuspensions(skipPause, suspension.Begin)
	snapshots := map[tablet.ID]metadatatest.Snapshot{}
	audit := SnapshotAudit{StaleHomes: modelTablets}
	for len(audit.StaleHomes) > 0 {
		for _, index := range m.random.Perm(len(audit.StaleHomes)) {
			snapshots[audit.StaleHomes[index]] = m.tablets[audit.StaleHomes[index]].takeSnapshot()
			m.pauseRandomly(pause, 12)
		}
		audit = m.auditSnapshots(snapshots)
		m.eventCounts["stale home"] += len(audit.StaleHomes)
	}
	m.eventCounts["orphan"] += len(audit.orphans)
	for id, records := range snapshots {
		var restored metadatatest.Snapshot
		for _, record := range records {
			record = audit.ResolveRecord(record)
			if record.Key != nil {
				restored = append(restored, record)
			}
		}
		slices.SortFunc(restored, func(a, b tablet.Record) int { return bytes.Compare(a.Key, b.Key) })
		snapshots[id] = restored
	}
	m.requireConsistent(snapshots)
	m.updateSuspensions(pause, suspension.End)
	m.isBackingUp = false
}

func (m *homeModel) auditSnapshots(snapshots map[tablet.ID]metadatatest.Snapshot) SnapshotAudit {
	audits, buckets := map[tablet.ID]*TabletAudit{}, map[bucketmeta.BucketID]*bucketmeta.Bucket{m.bucket.ID: &m.bucket}
	for id, records := range snapshots {
		audits[id] = NewTabletAudit(id, buckets)
		for _, record := range records {
			require.NoError(m.t, audits[id].AddRecord(record))
		}
	}
	audit, err := CompareSnapshots(buckets, audits)
	require.NoError(m.t, err)
	return audit
}

func (f *fixture) takeSnapshot() (records metadatatest.Snapshot) {
	_, err := tablet.View(f.t.Context(), f.leader, func(reader tablet.Reader) (Empty, error) {
		return Empty{}, reader.Scan(nil, nil, func(key, value []byte, _ uint64) (bool, error) {
			records = append(records, tablet.Record{Key: bytes.Clone(key), Value: bytes.Clone(value)})
			return true, nil
		})
	})
	require.NoError(f.t, err)
	return records
}

func (m *homeModel) takeSnapshots() map[tablet.ID]metadatatest.Snapshot {
	snapshots := map[tablet.ID]metadatatest.Snapshot{}
	for id, f := range m.tablets {
		snapshots[id] = f.takeSnapshot()
	}
	return snapshots
}

func listRows[Record any](t *testing.T, records metadatatest.Snapshot, source table.Table[Record]) []table.Row[Record] {
	rows, err := source.List(records, table.Span{}, math.MaxInt)
	require.NoError(t, err)
	return rows
}

// requireConsistent checks that every version is whole and will stay so, and that something leads to every other
// content. It returns the versions in the form of homeModel.versions.
func (m *homeModel) requireConsistent(snapshots map[tablet.ID]metadatatest.Snapshot) map[string][]ContentID {
	// doomed holds the contents and bodies that will be freed without any request.
	doomed, isReferenced := map[string]bool{}, map[ContentID]bool{}
	versions := map[string][]Object{}
	for id, records := range snapshots {
		for _, row := range listRows(m.t, records, volumemeta.GarbageTable) {
			doomed[string(row.Key[volumemeta.TimeKeySize:])] = true
		}
		for _, row := range listRows(m.t, records, bodyLeaseTable) {
			doomed[string(row.Key)] = true
		}
		for _, row := range listRows(m.t, records, ticketTable) {
			doomed[string(row.Key[len(row.Key)-len(ContentID{}):])] = true
		}
		for _, row := range listRows(m.t, records, outboxTable) {
			doomed[string(row.Record.Content[:])] = doomed[string(row.Record.Content[:])] ||
				row.Record.Kind != commitMessage
		}
		for _, row := range listRows(m.t, records, uploadTable) {
			isReferenced[row.Record.ID] = true
		}
		for _, row := range slices.Concat(listRows(m.t, records, objectTable), listRows(m.t, records, historyTable)) {
			row.Record.Home, isReferenced[row.Record.Content] = row.Record.GetHome(id), true
			versions[parseObjectKey(row.Key)] = append(versions[parseObjectKey(row.Key)], row.Record)
		}
	}
	for _, records := range snapshots {
		for _, row := range listRows(m.t, records, volumemeta.ExtentTable) {
			content, body := ContentID(row.Key), row.Key[:len(ContentID{})+len(BodyID{})]
			require.True(
				m.t,
				isReferenced[content] || doomed[string(content[:])] || doomed[string(body)],
				"content %s has leaked",
				content,
			)
		}
	}
	contents := map[string][]ContentID{}
	for key, objects := range versions {
		slices.SortFunc(objects, func(a, b Object) int { return cmp.Compare(a.Sequence, b.Sequence) })
		for _, version := range objects {
			contents[key] = append(contents[key], version.Content)
			if !version.IsDeleteMarker {
				m.requireWholeVersion(snapshots[version.Home], version, doomed)
			}
		}
	}
	return contents
}

func (m *homeModel) requireWholeVersion(home metadatatest.Snapshot, version Object, doomed map[string]bool) {
	require.False(m.t, doomed[string(version.Content[:])], "the content of a version will be freed")
	var expectedExtents, extents []shard.Extent
	var expectedParts []Part
	var offset int64
	for index, body := range m.committedBodies[version.Content] {
		key := newBodyKey(version.Content, body)
		require.False(m.t, doomed[string(key)], "a body of a version will be freed")
		part := Part{Number: index + 1, Offset: offset}
		for _, extent := range m.bodyExtents[string(key)] {
			part.Size += extent.Length
		}
		offset += part.Size
		expectedExtents, expectedParts = append(
			expectedExtents,
			m.bodyExtents[string(key)]...), append(
			expectedParts,
			part,
		)
	}
	require.NoError(m.t, VisitLocalPieces(home, version, func(piece Piece) error {
		extents = append(extents, piece.Extent)
		return nil
	}))
	require.Equal(m.t, expectedExtents, extents)
	if pending, _, _ := pendingTable.Get(home, version.Content[:]); pending.Assembly != nil {
		m.eventCounts["unfinished assembly"]++
	}
	for skippedCount := range version.PartCount {
		response, err := getContent(home, ContentRequest{GetRequest{Parts: PartSelection{skippedCount, 2}}, version})
		require.NoError(m.t, err)
		require.Equal(m.t, expectedParts[skippedCount:min(skippedCount+2, len(expectedParts))], response.Parts)
	}
}

// requireNoLeak lets the actors finish, deletes everything, and expects no record of any content.
func (m *homeModel) requireNoLeak() {
	for len(m.actors) > 0 {
		index := m.random.IntN(len(m.actors))
		if _, isRunning := m.actors[index].resume(); !isRunning {
			m.actors = slices.Delete(m.actors, index, index+1)
		}
	}
	for _, key := range modelKeys {
		for len(m.versions[key]) > 0 {
			require.NoError(m.t, m.deleteVersion(m.bucket.SelectTablet(key), ObjectAddress{m.bucket.ID, key}))
		}
	}
	for sender, f := range m.tablets {
		f.expireUploads(Cutoffs{Lease: getFutureTime(), Upload: getFutureTime()})
		for home := range m.tablets {
			m.deliverToHome(skipPause, sender, home)
		}
	}
	for _, f := range m.tablets {
		f.requireUpdate(
			func(transaction *tablet.Transaction) error { return exportTable.DeletePrefix(transaction, nil) },
		)
		f.requireNoLeak()
	}
}
