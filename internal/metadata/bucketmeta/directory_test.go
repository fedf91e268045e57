package bucketmeta

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/codec"
	"restripe/internal/base/errkind"
	"restripe/internal/metadata/keyspace"
	"restripe/internal/metadata/metadatatest"
	"restripe/internal/tablet"
)

// drawSlots returns a set that is not empty, with a period of up to 24 slots.
func drawSlots(random *rand.Rand) keyspace.SlotSet {
	bitmap := make([]byte, 1+random.IntN(3))
	for index := range bitmap {
		bitmap[index] = []byte{0xff, 0x55, byte(1 + random.IntN(255))}[random.IntN(3)]
	}
	return keyspace.NewSlotSet(bitmap)
}

// modelSlotCount is a multiple of the periods of drawSlots and of up to 4 tablets.
const modelSlotCount = 48

func TestKeySetAndDirectoryEqualModel(t *testing.T) {
	for seed := range uint64(20) {
		random := rand.New(rand.NewPCG(seed, 1))
		directory := Bucket{Tablets: []tablet.ID{1, 2, 3, 4}[:1+random.IntN(4)]}.GetDirectory()
		// set holds the keys of tablet 1.
		set := keyspace.KeySet("").SetMembership(keyspace.Region{Slots: directory.Ranges[0].GetSlots(1)}, true)
		owners := map[string][]tablet.ID{}
		for _, key := range metadatatest.BoundaryKeys {
			owners[key] = slices.Repeat(directory.Ranges[0].Tablets, modelSlotCount/len(directory.Ranges[0].Tablets))
		}
		for range 100 {
			region, owner := keyspace.Region{
				Keys:  metadatatest.DrawRange(random, keyspace.KeyRange{}),
				Slots: drawSlots(random),
			}, tablet.ID(
				1+random.IntN(2),
			)
			directory.AssignRegion(region, owner)
			set = set.SetMembership(region, owner == 1)
			for key, ids := range owners {
				for slot := range ids {
					if region.Keys.HasKey(key) && region.Slots.HasSlot(uint64(slot)) {
						ids[slot] = owner
					}
				}
			}
			requireOwners(t, directory, set, owners)
		}
	}
}

func requireOwners(t *testing.T, directory Directory, set keyspace.KeySet, expected map[string][]tablet.ID) {
	for index, key := range metadatatest.BoundaryKeys {
		model := Range{Tablets: expected[key]}
		require.Equal(t, model.Tablets[keyspace.HashKey(key)%modelSlotCount], Bucket{Directory: directory}.SelectTablet(key))
		findEnd := func(differs func(Range) bool) string {
			for _, next := range metadatatest.BoundaryKeys[index:] {
				if differs(Range{Tablets: expected[next]}) {
					return next
				}
			}
			return ""
		}
		keys, shares := Bucket{Directory: directory}.LocateKeys(key)
		require.Equal(t, model.ListShares(), shares)
		require.Equal(t, findEnd(func(next Range) bool { return !slices.Equal(next.Tablets, model.Tablets) }), keys.End)
		slots, end := set.LocateKey(key)
		for slot, id := range model.Tablets {
			require.Equal(t, id == 1, slots.HasSlot(uint64(slot)))
		}
		require.Equal(t, findEnd(func(next Range) bool { return next.GetSlots(1) != slots }), end)
	}
}

func TestSlotsHalveDownToOne(t *testing.T) {
	slots := keyspace.AllSlots
	for slotCount := keyspace.MaxSlotCount / 2; slotCount >= 1; slotCount /= 2 {
		half := slots.SelectHalf()
		require.Empty(t, half.RemoveSlots(slots))
		require.InDelta(t, slotCount, half.GetFraction()*keyspace.MaxSlotCount, 0)
		slots = half
	}
	require.Empty(t, slots.SelectHalf())
	require.Empty(t, Range{Tablets: []tablet.ID{1, 2, 3}}.GetSlots(1).SelectHalf())
}

func TestDirectoryRefusesTransfers(t *testing.T) {
	for name, test := range map[string]struct {
		request  TransferRequest
		expected errkind.Kind
	}{
		"EmptyRange":          {TransferRequest{Keys: keyspace.KeyRange{Start: "b", End: "b"}, Destination: 2}, errkind.Invalid},
		"EmptySlots":          {TransferRequest{Keys: keyspace.KeyRange{Start: "", End: "b"}, Slots: "\x00", Destination: 2}, errkind.Invalid},
		"OtherPeriod":         {TransferRequest{Keys: keyspace.KeyRange{Start: "", End: "b"}, Slots: "abc", Destination: 2}, errkind.Invalid},
		"ToRoot":              {TransferRequest{Keys: keyspace.KeyRange{Start: "", End: "b"}}, errkind.Invalid},
		"ToOwner":             {TransferRequest{Keys: keyspace.KeyRange{Start: "", End: "b"}, Destination: 1}, errkind.Conflict},
		"AcrossRanges":        {TransferRequest{Keys: keyspace.KeyRange{Start: "b", End: "d"}, Destination: 3}, errkind.Conflict},
		"SlotsOfTwoOwners":    {TransferRequest{Keys: keyspace.KeyRange{Start: "e", End: "f"}, Destination: 3}, errkind.Conflict},
		"ToBalancingTablet":   {TransferRequest{Keys: keyspace.KeyRange{Start: "", End: "b"}, Destination: 5}, errkind.Conflict},
		"FromBalancingTablet": {TransferRequest{Keys: keyspace.KeyRange{Start: "y", End: ""}, Destination: 3}, errkind.Conflict},
		"ClaimedKeys":         {TransferRequest{Keys: keyspace.KeyRange{Start: "x", End: ""}, Destination: 3, Reason: Conversion}, errkind.Conflict},
	} {
		directory := Directory{Ranges: []Range{
			{Tablets: []tablet.ID{1}}, {Start: "c", Tablets: []tablet.ID{2}}, {Start: "e", Tablets: []tablet.ID{1, 2}},
			{Start: "x", Tablets: []tablet.ID{4}},
		}}
		require.NoError(
			t,
			directory.beginTransfer(TransferRequest{Keys: keyspace.KeyRange{Start: "x", End: "y"}, Destination: 5}),
		)
		require.ErrorIs(t, directory.beginTransfer(test.request), test.expected, name)
	}
}

func newLargeBucket(rangeCount int) Bucket {
	bucket := Bucket{Name: "bucket", ID: BucketID{1}, Owner: "owner", Directory: Directory{Version: 7}}
	for index := range rangeCount {
		id := tablet.ID(1 + index%1024)
		bucket.Directory.Ranges = append(
			bucket.Directory.Ranges, Range{Start: fmt.Sprintf("data/%012d", index), Tablets: []tablet.ID{id}})
		if index < 1024 {
			bucket.Tablets = append(bucket.Tablets, id)
		}
	}
	return bucket
}

func newBucketSnapshot(bucket Bucket) metadatatest.Snapshot {
	return metadatatest.Snapshot{{Key: bucketTable.NewKey([]byte(bucket.Name)), Value: codec.Encode(bucket)}}
}

func TestRefreshOmitsOnlyACurrentDirectory(t *testing.T) {
	bucket := newLargeBucket(2000)
	current := RefreshRequest{bucket.Name, bucket.ID, bucket.Directory.Version}
	records := newBucketSnapshot(bucket)
	header, err := refreshBucket(records, current)
	require.NoError(t, err)
	require.Equal(t, Bucket{Name: bucket.Name, ID: bucket.ID, Owner: bucket.Owner}, header)
	for _, stale := range []RefreshRequest{{Name: "bucket"}, {"bucket", BucketID{2}, 7}, {"bucket", bucket.ID, 6}} {
		record, err := refreshBucket(records, stale)
		require.NoError(t, err)
		require.Equal(t, bucket, record)
	}
	bucket.IsChanging = true
	record, err := refreshBucket(newBucketSnapshot(bucket), current)
	require.NoError(t, err)
	require.Equal(t, bucket, record)
	_, err = refreshBucket(metadatatest.Snapshot{}, current)
	require.ErrorIs(t, err, ErrNoSuchBucket)
}

// BenchmarkRefreshBucket measures the work of the root and of a gateway for HeadBucket, without the call.
func BenchmarkRefreshBucket(b *testing.B) {
	for _, rangeCount := range []int{1, 100, 1000, 10_000} {
		bucket := newLargeBucket(rangeCount)
		records := newBucketSnapshot(bucket)
		for name, request := range map[string]RefreshRequest{
			"uncached": {Name: bucket.Name}, "cached": {bucket.Name, bucket.ID, bucket.Directory.Version},
		} {
			b.Run(fmt.Sprint(name, "-", rangeCount), func(b *testing.B) {
				var encoded []byte
				for b.Loop() {
					response, err := refreshBucket(records, request)
					require.NoError(b, err)
					encoded = codec.Encode(response)
					_, err = codec.Decode[Bucket](encoded)
					require.NoError(b, err)
				}
				b.ReportMetric(float64(len(encoded)), "response-bytes")
			})
		}
	}
}
