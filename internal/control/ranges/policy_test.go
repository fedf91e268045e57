package ranges

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"restripe/internal/metadata"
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

func TestLoadSplitDividesTheWrites(t *testing.T) {
	const rate = 2000
	random := rand.New(rand.NewPCG(1, 1))
	for name, test := range map[string]struct {
		formatKey          func(index int) string
		excessRate         float64
		isMoved, isDivided bool
	}{
		"Random":              {func(int) string { return fmt.Sprint(random.Uint64()) }, rate / 2, true, true},
		"AscendingStreams":    {func(index int) string { return fmt.Sprintf("%02d/%06d", index%32, index) }, rate / 2, true, true},
		"Ascending":           {func(index int) string { return fmt.Sprintf("%06d", index) }, rate / 2, false, false},
		"OneKey":              {func(int) string { return "key" }, rate / 2, false, false},
		"AscendingAmongOther": {func(index int) string { return fmt.Sprintf("%06d", index) }, rate, true, false},
	} {
		// The samples are random, so a few trials may miss.
		const trialCount = 50
		matchCount := 0
		for range trialCount {
			var meter writeMeter
			for index := range 2 * rate {
				meter.recordWrite(metadata.ObjectAddress{Key: test.formatKey(index)})
				if (index+1)%rate == 0 {
					meter.endWindow(time.Second)
				}
			}
			keys, isMoved := selectWrittenKeys(
				[]metadata.KeyRange{{}}, meter.getRecentWrites()[metadata.BucketID{}], test.excessRate)
			if isMoved == test.isMoved && (!isMoved || test.isDivided == (keys.Start != "")) {
				matchCount++
			}
		}
		require.Greater(t, matchCount, trialCount*3/4, name)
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
