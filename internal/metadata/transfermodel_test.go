package metadata

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/errkind"
	"restripe/internal/metadata/bucketmeta"
	"restripe/internal/metadata/keyspace"
	"restripe/internal/metadata/lifecycle"
	"restripe/internal/metadata/metadatatest"
	"restripe/internal/tablet"
	"restripe/internal/tablet/tablettest"
)

const transferModelTabletCount = 5

var modelRules = lifecycle.Rules{{Status: "Enabled", Expiration: &lifecycle.Expiration{Days: new(1)}}}

// transferModel interleaves the steps of concurrent transfers, late copies of all their messages, and the requests of
// gateways that use any directory that has ever existed.
type transferModel struct {
	t       *testing.T
	random  *rand.Rand
	root    *fixture
	tablets map[tablet.ID]*fixture
	// records holds every state of the bucket's record, the current one last.
	records []bucketmeta.Bucket
	// nextSteps holds the rest of each running step of the driver, by transfer number.
	nextSteps    map[uint64]func()
	lateMessages []func()
	// collector, unless it is 0, is the destination of all new transfers.
	collector tablet.ID
	// etags holds the objects that exist.
	etags       map[string]string
	eventCounts map[string]int
}

func newTransferModel(t *testing.T, seed uint64, eventCounts map[string]int) *transferModel {
	m := &transferModel{
		t: t, random: rand.New(rand.NewPCG(seed, 0)), root: &fixture{t: t, leader: tablettest.StartLeader(t)},
		tablets: map[tablet.ID]*fixture{}, nextSteps: map[uint64]func(){}, etags: map[string]string{},
		eventCounts: eventCounts,
	}
	bucket := bucketmeta.Bucket{
		Name:    "bucket",
		ID:      bucketmeta.BucketID{1},
		Tablets: []tablet.ID{1, 2, 3, 4}[:max(1, seed%5)],
	}
	bucket.Configuration.Lifecycle = modelRules
	// The other seeds have the bucket of an earlier release.
	if seed%5 == 0 {
		bucket.Directory = bucketmeta.NewDirectory(1)
	}
	for index := range transferModelTabletCount {
		m.tablets[tablet.ID(1+index)] = &fixture{t: t, leader: tablettest.StartLeader(t), bucket: bucket.ID}
		m.tablets[tablet.ID(1+index)].openVolume()
	}
	for _, id := range bucket.Tablets {
		m.tablets[id].applyMarkerAction(CreateMarker, 0, bucket.Configuration)
	}
	m.root.requireUpdate(func(transaction *tablet.Transaction) error {
		bucketmeta.RestoreBucket(transaction, bucket)
		return nil
	})
	m.records = []bucketmeta.Bucket{bucket}
	return m
}

func (m *transferModel) getBucket() bucketmeta.Bucket { return m.records[len(m.records)-1] }

// recordChange takes the result of a transaction of the root.
func (m *transferModel) recordChange(err error) {
	m.t.Helper()
	if errors.Is(err, errkind.Conflict) || errors.Is(err, bucketmeta.ErrTabletInBatch) {
		return
	}
	require.NoError(m.t, err)
	bucket, err := runView(m.root, bucketmeta.ReadBucket, "bucket")
	require.NoError(m.t, err)
	m.records = append(m.records, bucket)
}

func (m *transferModel) runStep() {
	switch choice := m.random.IntN(100); {
	case choice < 8:
		m.beginTransfer()
	case choice < 60:
		m.advanceTransfer()
	case choice < 70 && len(m.lateMessages) > 0:
		m.lateMessages[m.selectRecentIndex(len(m.lateMessages))]()
	case choice < 92:
		m.accessKey(m.records[m.selectRecentIndex(len(m.records))], m.drawKey())
	default:
		m.listRange(m.records[m.selectRecentIndex(len(m.records))], m.drawKey())
	}
}

func (m *transferModel) selectRecentIndex(count int) int {
	return count - 1 - m.random.IntN(min(count, []int{1, 10, count}[m.random.IntN(3)]))
}

func (m *transferModel) drawKey() string {
	return fmt.Sprint(metadatatest.BoundaryKeys[m.random.IntN(len(metadatatest.BoundaryKeys))], m.random.IntN(3))
}

func (m *transferModel) beginTransfer() {
	bucket := m.getBucket()
	keys, shares := bucket.LocateKeys(metadatatest.BoundaryKeys[m.random.IntN(len(metadatatest.BoundaryKeys))])
	request := bucketmeta.TransferRequest{
		Name:        bucket.Name,
		ID:          bucket.ID,
		Keys:        keys,
		Slots:       shares[m.random.IntN(len(shares))].Slots,
		Destination: tablet.ID(1 + m.random.IntN(transferModelTabletCount)),
		Reason:      []bucketmeta.TransferReason{bucketmeta.LoadSplit, bucketmeta.TailSplit, bucketmeta.Conversion}[m.random.IntN(3)],
	}
	if len(bucket.Directory.Transfers) >= 3 {
		return
	}
	if slices.Contains(metadatatest.BoundaryKeys, keys.End) {
		request.Keys = metadatatest.DrawRange(m.random, keys)
	}
	switch half := request.Slots.SelectHalf(); {
	case request.Reason == bucketmeta.Conversion || keyspace.MaxSlotCount%request.Slots.GetPeriod() != 0:
		request.Slots, request.Reason = keyspace.AllSlots, bucketmeta.Conversion
	case half != "" && m.random.IntN(2) == 0:
		request.Slots = half
	}
	if m.collector != 0 {
		request.Keys = bucket.GetDirectory().GetKeys(bucket.GetDirectory().FindRange(keys.Start))
		request.Slots, request.Reason, request.Destination = keyspace.AllSlots, bucketmeta.Conversion, m.collector
	}
	m.recordChange(applyUpdate(m.root, bucketmeta.ApplyTransferRequest, request))
}

// sendMessage runs deliver now, and possibly again at any later time.
func (m *transferModel) sendMessage(deliver func()) {
	deliver()
	m.lateMessages = append(m.lateMessages, deliver)
}

// advanceTransfer sometimes forgets its running step, as a new leader of the root does.
func (m *transferModel) advanceTransfer() {
	bucket := m.getBucket()
	transfers := bucket.Directory.Transfers
	if len(transfers) == 0 {
		return
	}
	state := bucketmeta.TransferState{Bucket: bucket, Transfer: transfers[m.random.IntN(len(transfers))]}
	number := state.Transfer.Number
	step := m.nextSteps[number]
	delete(m.nextSteps, number)
	switch {
	case step != nil && m.random.IntN(10) > 0:
		step()
	case state.Transfer.Step == bucketmeta.BeginningBatch:
		m.prepareBatch(state)
	case state.Transfer.Step == bucketmeta.SendingBatch:
		m.sendBatch(state)
	default:
		m.deleteBatch(state)
	}
}

func (m *transferModel) prepareBatch(state bucketmeta.TransferState) {
	if state.CheckBatchAllowed() != nil {
		m.eventCounts["waiting batch"]++
		return
	}
	m.sendMessage(func() {
		m.tablets[state.Transfer.Destination].requireUpdate(func(transaction *tablet.Transaction) error {
			return prepareMarker(transaction, newDestinationRequest(state))
		})
	})
	m.nextSteps[state.Transfer.Number] = func() {
		hasOpenBatch := m.getBucket().Directory.HasOpenBatch()
		_, err := bucketmeta.BeginBatch(m.t.Context(), m.root.leader, state, 1)
		m.recordChange(err)
		if hasOpenBatch && err == nil {
			m.eventCounts["concurrent batch"]++
		}
	}
}

func (m *transferModel) sendBatch(state bucketmeta.TransferState) {
	transfer, request := state.Transfer, NewBatchRequest(state)
	// This stands for a full batch.
	if end := m.drawKey(); end > request.Remaining.Keys.Start && request.Remaining.Keys.HasKey(end) {
		request.Remaining.Keys.End = end
	}
	source, destination := m.tablets[transfer.Source], m.tablets[transfer.Destination]
	chunks, err := source.sendBatch(request)
	require.NoError(m.t, err)
	m.lateMessages = append(m.lateMessages, func() {
		lateChunks, err := source.sendBatch(request)
		if !errors.Is(err, errkind.Conflict) {
			require.NoError(m.t, err)
			destination.importChunks(lateChunks...)
		}
	})
	// The batch arrives in two chunks.
	last := chunks[0]
	first := last
	firstCount := m.random.IntN(len(last.Records) + 1)
	first.Records, first.IsLast, last.Records = last.Records[:firstCount], false, last.Records[firstCount:]
	endBatch := func() {
		_, err := bucketmeta.EndBatch(m.t.Context(), m.root.leader, state, bucketmeta.SentBatch{Region: last.Region})
		m.recordChange(err)
		m.listRange(m.getBucket(), last.Region.Keys.Start)
		m.eventCounts[string(transfer.Reason)]++
	}
	m.nextSteps[transfer.Number] = func() {
		m.sendMessage(func() { destination.importChunks(first) })
		m.nextSteps[transfer.Number] = func() {
			m.sendMessage(func() { destination.importChunks(last) })
			m.nextSteps[transfer.Number] = endBatch
		}
	}
}

func (m *transferModel) deleteBatch(state bucketmeta.TransferState) {
	request := NewBatchDeletion(state)
	if request.IsLeaving {
		m.eventCounts["former owner"]++
	}
	m.sendMessage(func() {
		_, err := serveDeleteBatch(m.t.Context(), m.tablets[state.Transfer.Source].leader, tablet.RequestID{}, request)
		require.NoError(m.t, err)
	})
	m.nextSteps[state.Transfer.Number] = func() {
		_, err := bucketmeta.FinishBatch(m.t.Context(), m.root.leader, state)
		m.recordChange(err)
		if !m.getBucket().Directory.HasOpenBatch() {
			m.requireConsistent()
		}
	}
}

// isRefusal requires that a later directory exists or will follow, because the gateway waits for one.
func (m *transferModel) isRefusal(cached bucketmeta.Bucket, region keyspace.Region, id tablet.ID, err error) bool {
	if !errors.Is(err, ErrKeyMoved) {
		return false
	}
	directory := m.getBucket().Directory
	isSending := slices.ContainsFunc(directory.Transfers, func(transfer bucketmeta.Transfer) bool {
		return transfer.Step == bucketmeta.SendingBatch && transfer.HasTablet(id) && transfer.Region.OverlapsRegion(region)
	})
	require.True(m.t, directory.Version > cached.Directory.Version || isSending)
	m.eventCounts["refusal"]++
	return true
}

func (m *transferModel) accessKey(cached bucketmeta.Bucket, key string) {
	id := cached.SelectTablet(key)
	owner := m.tablets[id]
	response, err := runView(owner, getObject, GetRequest{ObjectAddress: ObjectAddress{cached.ID, key}})
	if m.isRefusal(cached, keyspace.Region{Keys: keyspace.NewPrefixRange(key), Slots: keyspace.AllSlots}, id, err) {
		_, err = owner.putVersion(key, Object{})
		require.ErrorIs(m.t, err, ErrKeyMoved)
		return
	}
	require.True(m.t, err == nil || errors.Is(err, ErrNoSuchKey), "error: %v", err)
	require.Equal(m.t, m.etags[key], response.Object.ETag, "key %q", key)
	if m.random.IntN(4) == 0 {
		delete(m.etags, key)
		owner.deleteKeys(key)
		return
	}
	m.etags[key] = fmt.Sprint(m.random.Uint64())
	_, err = owner.putVersion(key, Object{ETag: m.etags[key]})
	require.NoError(m.t, err)
}

// listRange does what a gateway does, while the transfers advance between its calls.
func (m *transferModel) listRange(cached bucketmeta.Bucket, start string) {
	keys, shares := cached.LocateKeys(start)
	listed := map[string]string{}
	for _, share := range shares {
		request := ListRequest{Bucket: cached.ID, ListQuery: ListQuery{Limit: 1000}, Keys: keys, Slots: share.Slots}
		page, err := runView(m.tablets[share.Tablet], listObjects, request)
		for _, entry := range page.Entries {
			listed[entry.Key] = entry.ETag
			if err == nil && cached.SelectTablet(entry.Key) != share.Tablet {
				err = errKeyMoved
			}
		}
		if m.isRefusal(cached, keyspace.Region{Keys: keys, Slots: keyspace.AllSlots}, share.Tablet, err) {
			return
		}
		require.NoError(m.t, err)
		m.advanceTransfer()
	}
	expected := maps.Clone(m.etags)
	maps.DeleteFunc(expected, func(key, _ string) bool { return !keys.HasKey(key) })
	require.Equal(m.t, expected, listed)
	if len(shares) > 1 {
		m.eventCounts["hashed listing"]++
	}
}

// requireConsistent runs while no batch is open.
func (m *transferModel) requireConsistent() {
	bucket, stored := m.getBucket(), map[string]string{}
	audits, buckets := map[tablet.ID]*TabletAudit{}, map[bucketmeta.BucketID]*bucketmeta.Bucket{bucket.ID: &bucket}
	var versionCount int64
	for id, f := range m.tablets {
		records := f.takeSnapshot()
		audits[id] = NewTabletAudit(id, buckets)
		for _, record := range records {
			require.NoError(m.t, audits[id].AddRecord(record))
		}
		for _, row := range listRows(m.t, records, objectTable) {
			stored[parseObjectKey(row.Key)] = row.Record.ETag
			require.Equal(m.t, id, bucket.SelectTablet(parseObjectKey(row.Key)))
		}
		isOwner := len(bucket.Directory.ListRegions(id)) > 0
		require.Equal(m.t, isOwner, slices.Contains(bucket.Tablets, id))
		require.True(m.t, !isOwner || len(listRows(m.t, records, lifecycleTable)) == 1, "tablet %d lacks the rules", id)
		versionCount += f.countVersions()
	}
	_, err := CompareSnapshots(buckets, audits)
	require.NoError(m.t, err)
	require.Equal(m.t, m.etags, stored)
	require.EqualValues(m.t, len(m.etags), versionCount)
}

func TestConcurrentTransfersEqualModel(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	eventCounts := map[string]int{}
	for seed := range uint64(10) {
		t.Run(fmt.Sprint("Seed", seed), func(t *testing.T) {
			m := newTransferModel(t, seed, eventCounts)
			for index := range 1500 {
				m.collector = []tablet.ID{0, 0, 2, 2, 0, 1}[index/250]
				m.runStep()
			}
			for m.getBucket().Directory.IsBusy() {
				m.advanceTransfer()
			}
			m.requireConsistent()
		})
	}
	t.Log(eventCounts)
	for _, event := range []string{
		"load", "ascending", "conversion", "concurrent batch", "waiting batch", "former owner", "refusal", "hashed listing",
	} {
		require.Positive(t, eventCounts[event], event)
	}
}
