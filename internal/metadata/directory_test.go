package metadata

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/codec"
	"restripe/internal/base/errkind"
	"restripe/internal/tablet"
)

// boundaryKeys is sorted, and has the neighbours that the encoding of keys must keep apart.
var boundaryKeys = []string{"", "a", "a\x00", "a\x00\x00", "a\x01", "a/", "b", "c", "d", "e", "\xff"}

// drawRange returns a part of keys that is not empty.
func drawRange(random *rand.Rand, keys KeyRange) KeyRange {
	inside := slices.DeleteFunc(slices.Clone(boundaryKeys), func(key string) bool { return !keys.HasKey(key) })
	start := random.IntN(len(inside))
	ends := append(slices.Clone(inside[start+1:]), keys.End)
	return KeyRange{inside[start], ends[random.IntN(len(ends))]}
}

// drawSlots returns a set that is not empty, with a period of up to 24 slots.
func drawSlots(random *rand.Rand) SlotSet {
	bitmap := make([]byte, 1+random.IntN(3))
	for index := range bitmap {
		bitmap[index] = []byte{0xff, 0x55, byte(1 + random.IntN(255))}[random.IntN(3)]
	}
	return newSlotSet(bitmap)
}

// modelSlotCount is a multiple of the periods of drawSlots and of up to 4 tablets.
const modelSlotCount = 48

func TestKeySetAndDirectoryEqualModel(t *testing.T) {
	for seed := range uint64(20) {
		random := rand.New(rand.NewPCG(seed, 1))
		directory := Bucket{Tablets: []tablet.ID{1, 2, 3, 4}[:1+random.IntN(4)]}.GetDirectory()
		// set holds the keys of tablet 1.
		set := keySet("").setMembership(Region{Slots: directory.Ranges[0].GetSlots(1)}, true)
		owners := map[string][]tablet.ID{}
		for _, key := range boundaryKeys {
			owners[key] = slices.Repeat(directory.Ranges[0].Tablets, modelSlotCount/len(directory.Ranges[0].Tablets))
		}
		for range 100 {
			region, owner := Region{drawRange(random, KeyRange{}), drawSlots(random)}, tablet.ID(1+random.IntN(2))
			directory.assignRegion(region, owner)
			set = set.setMembership(region, owner == 1)
			for key, ids := range owners {
				for slot := range ids {
					if region.Keys.HasKey(key) && region.Slots.hasSlot(uint64(slot)) {
						ids[slot] = owner
					}
				}
			}
			requireOwners(t, directory, set, owners)
		}
	}
}

func requireOwners(t *testing.T, directory Directory, set keySet, expected map[string][]tablet.ID) {
	for index, key := range boundaryKeys {
		model := Range{Tablets: expected[key]}
		require.Equal(t, model.Tablets[hashKey(key)%modelSlotCount], Bucket{Directory: directory}.SelectTablet(key))
		findEnd := func(differs func(Range) bool) string {
			for _, next := range boundaryKeys[index:] {
				if differs(Range{Tablets: expected[next]}) {
					return next
				}
			}
			return ""
		}
		keys, shares := Bucket{Directory: directory}.LocateKeys(key)
		require.Equal(t, model.ListShares(), shares)
		require.Equal(t, findEnd(func(next Range) bool { return !slices.Equal(next.Tablets, model.Tablets) }), keys.End)
		slots, end := set.locateKey(key)
		for slot, id := range model.Tablets {
			require.Equal(t, id == 1, slots.hasSlot(uint64(slot)))
		}
		require.Equal(t, findEnd(func(next Range) bool { return next.GetSlots(1) != slots }), end)
	}
}

func TestSlotsHalveDownToOne(t *testing.T) {
	slots := AllSlots
	for slotCount := maxSlotCount / 2; slotCount >= 1; slotCount /= 2 {
		half := slots.SelectHalf()
		require.Empty(t, half.removeSlots(slots))
		require.InDelta(t, slotCount, half.GetFraction()*maxSlotCount, 0)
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
		"EmptyRange":          {TransferRequest{Keys: KeyRange{"b", "b"}, Destination: 2}, errkind.Invalid},
		"EmptySlots":          {TransferRequest{Keys: KeyRange{"", "b"}, Slots: "\x00", Destination: 2}, errkind.Invalid},
		"OtherPeriod":         {TransferRequest{Keys: KeyRange{"", "b"}, Slots: "abc", Destination: 2}, errkind.Invalid},
		"ToRoot":              {TransferRequest{Keys: KeyRange{"", "b"}}, errkind.Invalid},
		"ToOwner":             {TransferRequest{Keys: KeyRange{"", "b"}, Destination: 1}, errkind.Conflict},
		"AcrossRanges":        {TransferRequest{Keys: KeyRange{"b", "d"}, Destination: 3}, errkind.Conflict},
		"SlotsOfTwoOwners":    {TransferRequest{Keys: KeyRange{"e", "f"}, Destination: 3}, errkind.Conflict},
		"ToBalancingTablet":   {TransferRequest{Keys: KeyRange{"", "b"}, Destination: 5}, errkind.Conflict},
		"FromBalancingTablet": {TransferRequest{Keys: KeyRange{"y", ""}, Destination: 3}, errkind.Conflict},
		"ClaimedKeys":         {TransferRequest{Keys: KeyRange{"x", ""}, Destination: 3, Reason: Conversion}, errkind.Conflict},
	} {
		directory := Directory{Ranges: []Range{
			{Tablets: []tablet.ID{1}}, {Start: "c", Tablets: []tablet.ID{2}}, {Start: "e", Tablets: []tablet.ID{1, 2}},
			{Start: "x", Tablets: []tablet.ID{4}},
		}}
		require.NoError(t, directory.beginTransfer(TransferRequest{Keys: KeyRange{"x", "y"}, Destination: 5}))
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

func newBucketSnapshot(bucket Bucket) snapshot {
	return snapshot{{Key: bucketTable.NewKey([]byte(bucket.Name)), Value: codec.Encode(bucket)}}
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
	_, err = refreshBucket(snapshot{}, current)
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
