package ranges

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"restripe/internal/metadata"
	"restripe/internal/metadata/bucketmeta"
	"restripe/internal/metadata/keyspace"
)

func TestSizeSplitsConverge(t *testing.T) {
	const splitCount = 100
	random := rand.New(rand.NewPCG(1, 1))
	loads := make([]tabletLoad, 16)
	loads[0].VersionCount = 100_000
	transferCount := 0
	for range 10_000 {
		source, destination := &loads[random.IntN(len(loads))], &loads[random.IntN(len(loads))]
		if count := countExcessVersions(*source, *destination, splitCount); count > 0 {
			source.VersionCount -= count
			destination.VersionCount += count
			transferCount++
			require.False(t, canMerge(*destination, *source, count, splitCount), "a merge would undo the split")
		}
	}
	require.Less(t, transferCount, 4*len(loads))
	for _, load := range loads {
		require.InEpsilon(t, 100_000/len(loads), load.VersionCount, imbalanceFactor-1)
	}
}

func TestDestinationRules(t *testing.T) {
	large, busy := tabletLoad{VersionCount: 1000}, tabletLoad{WriteRate: 3000, BucketPeakRate: 3000}
	require.EqualValues(t, 500, countExcessVersions(large, tabletLoad{}, 999))
	require.Zero(t, countExcessVersions(large, tabletLoad{}, 1000))
	require.Zero(t, countExcessVersions(large, busy, 100))
	require.Zero(t, countExcessVersions(large, tabletLoad{IsLowOnSpace: true}, 100))
	require.EqualValues(t, 1500, getExcessRate(busy, large))
	require.Zero(t, getExcessRate(busy, tabletLoad{WriteRate: 2000}))
	require.Zero(t, getExcessRate(tabletLoad{WriteRate: splitWriteRate}, large))
	require.True(t, canMerge(tabletLoad{}, large, 0, 100))
	require.False(t, canMerge(tabletLoad{}, busy, 0, 100))
	require.False(t, canMerge(tabletLoad{VersionCount: 5}, large, 5, 100))
}

func recordWindows(meter *writeMeter, windowCount, rate int, formatKey func(index int) string) bucketWrites {
	for index := range windowCount * rate {
		meter.recordWrite(metadata.ObjectAddress{Key: formatKey(index)})
		if (index+1)%rate == 0 {
			meter.endWindow(time.Second)
		}
	}
	return meter.getRecentWrites()[bucketmeta.BucketID{}]
}

func formatAscendingKey(index int) string { return fmt.Sprintf("%06d", index) }

func TestLoadSplitDividesTheWrites(t *testing.T) {
	const rate = 2000
	random := rand.New(rand.NewPCG(1, 1))
	formatRandomKey := func(int) string { return fmt.Sprint(random.Uint64()) }
	formatStreams := func(streams string) func(int) string {
		return func(index int) string { return fmt.Sprintf("%c/%06d", streams[index%len(streams)], index) }
	}
	const all, half = keyspace.AllSlots, keyspace.SlotSet("\xaa")
	type outcome struct {
		reason    bucketmeta.TransferReason
		slots     keyspace.SlotSet
		isDivided bool
	}
	byKey := outcome{bucketmeta.LoadSplit, all, true}
	for name, test := range map[string]struct {
		formatKey  func(index int) string
		rate       int
		owned      keyspace.SlotSet
		excessRate float64
		expected   outcome
	}{
		"Random":              {formatRandomKey, rate, all, rate / 2, byKey},
		"RandomInHashedRange": {formatRandomKey, rate, half, rate / 2, outcome{}},
		"AscendingStreams":    {formatStreams("ABCDEFabcdefghijklmnopqrstuvwxyz"), rate, all, rate / 2, byKey},
		"TwoUnequalStreams":   {formatStreams("aaabb"), rate, all, rate / 2, byKey},
		"Ascending":           {formatAscendingKey, rate, all, rate / 2, outcome{bucketmeta.TailSplit, half, true}},
		"AscendingAgain":      {formatAscendingKey, rate, half, rate / 2, outcome{bucketmeta.TailSplit, "\x88", true}},
		"SlowAscending":       {formatAscendingKey, tailSplitRate, all, tailSplitRate / 2, outcome{}},
		"OneKey":              {func(int) string { return "key" }, rate, all, rate / 2, outcome{}},
		"AscendingAmongOther": {formatAscendingKey, rate, all, rate, outcome{bucketmeta.LoadSplit, all, false}},
	} {
		// The samples are random, so a few trials may miss.
		const trialCount = 50
		matchCount := 0
		for range trialCount {
			writes := recordWindows(&writeMeter{}, 2, test.rate, test.formatKey)
			var actual outcome
			region, reason, isFound := selectLoadSplit([]keyspace.Region{{Slots: test.owned}}, writes, test.excessRate)
			if isFound {
				actual = outcome{reason, region.Slots, region.Keys.Start != ""}
			}
			if actual == test.expected {
				matchCount++
			}
		}
		require.Greater(t, matchCount, trialCount*3/4, name)
	}
}

func TestSequenceOutlastsAPause(t *testing.T) {
	var meter writeMeter
	require.Equal(t, 10*time.Second, recordWindows(&meter, 2, 2*minSequenceRate, formatAscendingKey).sequenceHold)
	meter.endWindow(9 * time.Second)
	require.Positive(t, meter.getRecentWrites()[bucketmeta.BucketID{}].sequenceHold)
	meter.endWindow(time.Second)
	require.Zero(t, meter.getRecentWrites()[bucketmeta.BucketID{}].sequenceHold)
}

func TestConversionsClaimDisjointKeys(t *testing.T) {
	for _, test := range []struct {
		claimed  []keyspace.KeyRange
		expected string
	}{
		{nil, `from "b"`},
		{[]keyspace.KeyRange{{Start: "c", End: "d"}, {Start: "a", End: "c"}}, `from "d"`},
		{[]keyspace.KeyRange{{Start: "x"}, {Start: "b", End: "c"}, {Start: "e", End: "f"}}, `from "c" to "e"`},
		{[]keyspace.KeyRange{{Start: "c"}, {Start: "b", End: "c"}}, ""},
	} {
		var transfers []bucketmeta.Transfer
		for _, keys := range test.claimed {
			transfers = append(transfers, bucketmeta.Transfer{Region: keyspace.Region{Keys: keys}})
		}
		var actual string
		if keys, isFound := selectUnclaimedKeys(keyspace.KeyRange{Start: "b"}, transfers); isFound {
			actual = keys.String()
		}
		require.Equal(t, test.expected, actual)
	}
}

func TestBurstSplitsOnlySmallBucket(t *testing.T) {
	var meter writeMeter
	runWindows := func(windowCount, writeCount int) time.Duration {
		for range windowCount {
			for range writeCount {
				meter.recordWrite(metadata.ObjectAddress{})
			}
			meter.endWindow(time.Second)
		}
		return meter.getBusyDuration()
	}
	require.Zero(t, runWindows(5, splitWriteRate))
	busyDuration := runWindows(5, 2*splitWriteRate)
	require.True(t, isLoadSplitDue(10_000, busyDuration))
	require.False(t, isLoadSplitDue(1_000_000, busyDuration))
	require.True(t, isLoadSplitDue(1_000_000, runWindows(100, 2*splitWriteRate)))
	require.Zero(t, runWindows(200, 0))
}
