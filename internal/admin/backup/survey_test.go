package backup

import (
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/topology"
	"restripe/internal/control/coordinator/membership"
	"restripe/internal/erasure"
	"restripe/internal/metadata"
	"restripe/internal/metadata/volumemeta"
	"restripe/internal/shard"
)

func TestRowIsLostOnlyIfNoReturningNodeCanHelp(t *testing.T) {
	code := metadata.NewDefaultSettings().Code
	var listed []volumemeta.Shard
	for _, role := range code.ListRoles(erasure.Profile{DataCount: 12, ParityCount: 3}) {
		listed = append(listed, volumemeta.Shard{Role: role, Node: topology.NodeID(code.GetSlot(role))})
	}
	// Slots 0 to 11 hold data. Each string has one character per slot: the row is held, a hole, or on a missing node.
	for _, testCase := range []struct {
		slots     string
		usedSlots int
		isLost    bool
	}{
		{"hhhhhhhhhhhhhhh", 12, false},
		{"...hhhhhhhhhhhh", 12, false},
		{"....hhhhhhhhhhh", 12, true},
		{"...?hhhhhhhhhhh", 12, false},
		{"...............", 1, true},
		{"..............h", 1, false},
		{"?..............", 1, true},
		{"?...........???", 1, false},
	} {
		var holders []erasure.Shard
		reachedNodes := nodeSet{}
		for _, entry := range listed {
			if state := testCase.slots[entry.Node]; state != '?' {
				reachedNodes[entry.Node] = membership.RestoreState{}
				if state == 'h' {
					holders = append(holders, erasure.Shard{Role: entry.Role, Node: uint64(entry.Node)})
				}
			}
		}
		require.Equal(t, testCase.isLost, estimateTolerance(listed, holders, testCase.usedSlots, reachedNodes) < 0, testCase)
	}
}

func TestContainsRangeAgreesWithSubtraction(t *testing.T) {
	ranges := shard.Ranges{{Start: 1, Count: 3}, {Start: 5, Count: 1}, {Start: 8, Count: 2}}
	for start := range int64(12) {
		for count := int64(1); count < 6; count++ {
			expected := len(shard.NewRanges(start, count).SubtractRanges(ranges)) == 0
			require.Equal(t, expected, containsRange(ranges, shard.Range{Start: start, Count: count}), "start %d, count %d", start, count)
		}
	}
}

func getLiveHeapBytes() float64 {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&statistics)
	return float64(statistics.HeapAlloc)
}

func TestSurveyMemoryPerFile(t *testing.T) {
	const volumeCount, filesPerVolume = 100_000, 18
	s, ids := &survey{files: map[shard.VolumeID][]shardFile{}}, make([]shard.ID, volumeCount)
	initialBytes := getLiveHeapBytes()
	for number := range uint32(filesPerVolume) {
		for index := range ids {
			ids[index] = shard.ID{Volume: shard.VolumeID(index), Number: number}
		}
		s.addFiles(topology.NodeID(number), ids)
	}
	bytesPerFile := (getLiveHeapBytes() - initialBytes) / volumeCount / filesPerVolume
	t.Logf("%.1f bytes per file", bytesPerFile)
	require.Less(t, bytesPerFile, 24.0)
	require.Len(t, s.files[ids[1].Volume], filesPerVolume)
}
