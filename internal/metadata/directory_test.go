package metadata

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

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

func TestKeySetEqualsModel(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	var set keySet
	model := map[string]bool{}
	for range 2000 {
		keys, isMember := drawRange(random, KeyRange{}), random.IntN(2) == 0
		set = set.setMembership(keys, isMember)
		for _, key := range boundaryKeys {
			if keys.HasKey(key) {
				model[key] = isMember
			}
		}
		for index, key := range boundaryKeys {
			expectedEnd := ""
			offset := slices.IndexFunc(boundaryKeys[index:], func(next string) bool { return model[next] != model[key] })
			if offset >= 0 {
				expectedEnd = boundaryKeys[index+offset]
			}
			isMember, end := set.locateKey(key)
			require.Equal(t, model[key], isMember, "key %q", key)
			require.Equal(t, expectedEnd, end, "key %q", key)
		}
	}
}

func drawTransfer(random *rand.Rand, directory Directory) TransferRequest {
	index := random.IntN(len(directory.Ranges))
	request := TransferRequest{Keys: drawRange(random, directory.GetKeys(index)), Reason: SizeSplit}
	if source := directory.Ranges[index]; source.Tablet == Hashed {
		request.Keys.Start, request.Reason = source.Start, Conversion
		request.Destination = directory.HashedTablets[random.IntN(len(directory.HashedTablets))]
	} else {
		request.Destination = 1 + (source.Tablet+tablet.ID(random.IntN(4)))%5
	}
	return request
}

func TestDirectoryFollowsEveryBatch(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 1))
		bucket := Bucket{Tablets: []tablet.ID{1, 2, 3, 4}[:1+random.IntN(4)]}
		owners := map[string]tablet.ID{}
		for _, key := range boundaryKeys {
			owners[key] = bucket.SelectTablet(key)
		}
		bucket.Directory = bucket.GetDirectory()
		for range 100 {
			if transfer := bucket.Directory.Transfer; transfer == nil {
				require.NoError(t, bucket.Directory.beginTransfer(drawTransfer(random, bucket.Directory)))
			} else {
				batch := drawRange(random, KeyRange{transfer.Boundary, transfer.Keys.End})
				batch.Start = transfer.Boundary
				for key, owner := range owners {
					if owner == transfer.Source && batch.HasKey(key) {
						owners[key] = transfer.Destination
					}
				}
				bucket.Directory.endBatch(SentBatch{Keys: batch})
				bucket.Directory.UndeletedSource = 0
			}
			requireOwners(t, bucket, owners)
		}
	}
}

func requireOwners(t *testing.T, bucket Bucket, expected map[string]tablet.ID) {
	for _, start := range boundaryKeys {
		require.Equal(t, expected[start], bucket.SelectTablet(start), "key %q of %+v", start, bucket.Directory)
		keys, owners := bucket.LocateKeys(start)
		require.True(t, keys.HasKey(start))
		for key, owner := range expected {
			require.True(t, !keys.HasKey(key) || slices.Contains(owners, owner), "key %q of %+v", key, bucket.Directory)
		}
	}
}

func TestDirectoryRefusesTransfers(t *testing.T) {
	for name, test := range map[string]struct {
		request  TransferRequest
		expected errkind.Kind
	}{
		"EmptyRange":         {TransferRequest{Keys: KeyRange{"b", "b"}, Destination: 2}, errkind.Invalid},
		"ToRoot":             {TransferRequest{Keys: KeyRange{"", "b"}}, errkind.Invalid},
		"ToOwner":            {TransferRequest{Keys: KeyRange{"", "b"}, Destination: 1}, errkind.Conflict},
		"AcrossRanges":       {TransferRequest{Keys: KeyRange{"b", "d"}, Destination: 3}, errkind.Conflict},
		"HashedAsSplit":      {TransferRequest{Keys: KeyRange{"e", ""}, Destination: 1}, errkind.Conflict},
		"LaterHashedKeys":    {TransferRequest{Keys: KeyRange{"f", ""}, Destination: 1, Reason: Conversion}, errkind.Conflict},
		"ConversionToOthers": {TransferRequest{Keys: KeyRange{"e", ""}, Destination: 3, Reason: Conversion}, errkind.Conflict},
	} {
		directory := Directory{
			Ranges: []Range{{Tablet: 1}, {Start: "c", Tablet: 2}, {Start: "e", Tablet: Hashed}}, HashedTablets: []tablet.ID{1, 2},
		}
		require.ErrorIs(t, directory.beginTransfer(test.request), test.expected, name)
	}
}
