package packing

import (
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/config"
	"restripe/internal/metadata"
	"restripe/internal/metadata/bucketmeta"
	"restripe/internal/metadata/volumemeta"
	"restripe/internal/shard"
)

const gibibyte = 1 << 30

var (
	settings = metadata.NewDefaultSettings()
	now      = time.Unix(1<<30, 0)
	policy   = NewBackgroundPolicy(settings, now)
)

// newVolume returns an old, sealed volume with byteCount bytes in full rows.
func newVolume(id shard.VolumeID, byteCount int64) Volume {
	const blockRowSize = 12 * shard.BlockSize
	volume := Volume{CapacityBlocks: settings.VolumeSize / blockRowSize, IsClosed: true}
	volume.ID, volume.CreatedAt = id, now.Add(-settings.PackDelay)
	volume.Usage = volumemeta.Usage{
		LogicalBytes: byteCount, BlocksByUsedSlots: map[int]int64{12: (byteCount + blockRowSize - 1) / blockRowSize},
	}
	return volume
}

func newVolumes(byteCounts ...int64) (volumes []Volume) {
	for index, byteCount := range byteCounts {
		volumes = append(volumes, newVolume(shard.VolumeID(index), byteCount))
	}
	return volumes
}

func TestSparseVolumesAreCompactedOnlyForAGain(t *testing.T) {
	for name, scenario := range map[string]struct {
		byteCounts []int64
		expected   []shard.VolumeID
	}{
		"half full":              {[]int64{32 * gibibyte, 33 * gibibyte}, nil},
		"alone":                  {[]int64{1, 40 * gibibyte}, nil},
		"smallest first":         {[]int64{31 * gibibyte, 20 * gibibyte, 40 * gibibyte}, []shard.VolumeID{1, 0}},
		"tiny beside a big one":  {[]int64{10 * gibibyte, 1000}, nil},
		"negligible":             {[]int64{10 * gibibyte, 1000, 200 << 20}, []shard.VolumeID{1, 2}},
		"small ones add up":      {[]int64{10 * gibibyte, 2 * gibibyte, 3 * gibibyte}, []shard.VolumeID{1, 2, 0}},
		"empty ones are dropped": {[]int64{0, 1000}, nil},
	} {
		require.Equal(t, scenario.expected, policy.PlanPass(newVolumes(scenario.byteCounts...)).Sparse, name)
	}
}

func TestBusyVolumesAreNotCompacted(t *testing.T) {
	for name, change := range map[string]func(*Volume){
		"open":       func(volume *Volume) { volume.IsClosed = false },
		"young":      func(volume *Volume) { volume.CreatedAt = volume.CreatedAt.Add(time.Second) },
		"operation":  func(volume *Volume) { volume.Operation = &volumemeta.Operation{} },
		"suspended":  func(volume *Volume) { volume.Suspended = &volumemeta.Operation{} },
		"in a wave":  func(volume *Volume) { volume.AwaitsConversion = true },
		"unreadable": func(volume *Volume) { volume.IsUnreadable = true },
		"lost rows":  func(volume *Volume) { volume.HasLostRows = true },
		"moved away": func(volume *Volume) { volume.Usage.OldCopyBytes = volume.Usage.LogicalBytes },
	} {
		volumes := newVolumes(1000, 2000, 3000)
		change(&volumes[1])
		require.Equal(t, []shard.VolumeID{0, 2}, policy.PlanPass(volumes).Sparse, name)
	}
}

// Each step seals a new volume, as a restart or `gc` does, and compacts to completion.
func TestCompactionConvergesAndCopiesLittle(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	var byteCounts []int64
	var writtenBytes, copiedBytes int64
	for range 3000 {
		byteCounts = append(byteCounts, 1+random.Int64N(gibibyte>>random.IntN(8)))
		writtenBytes += byteCounts[len(byteCounts)-1]
		for passCount := 0; ; passCount++ {
			plan := policy.PlanPass(newVolumes(byteCounts...))
			if len(plan.Sparse) == 0 {
				break
			}
			require.Less(t, passCount, 2)
			for _, id := range plan.Sparse {
				byteCounts[id] = 0
			}
			byteCounts = slices.DeleteFunc(byteCounts, func(byteCount int64) bool { return byteCount == 0 })
			for remaining := plan.SparseBytes; remaining > 0; remaining -= settings.VolumeSize {
				byteCounts = append(byteCounts, min(remaining, settings.VolumeSize))
			}
			copiedBytes += plan.SparseBytes
		}
		// The sizes of the sparse volumes that remain more than double from maxNegligibleBytes on.
		require.LessOrEqual(t, int64(len(byteCounts)), 2*writtenBytes/settings.VolumeSize+6)
	}
	t.Logf("each byte was copied %.1f times", float64(copiedBytes)/float64(writtenBytes))
	require.Less(t, copiedBytes, 7*writtenBytes)
}

func TestSurplusIsTheEmptiestOpenVolumesOfEachKind(t *testing.T) {
	volumes := newVolumes(5, 1, 9, 2, 7, 7, 0, 0)
	for index := range volumes {
		volumes[index].IsClosed = false
	}
	volumes[4].Kind, volumes[5].Kind = volumemeta.StagingVolume, volumemeta.PackedVolume
	volumes[5].Allocation.ExhaustedAt, volumes[6].Allocation.ExhaustedAt = now, now
	volumes[7].CreatedAt = now
	require.Equal(t, []shard.VolumeID{1, 3, 5}, policy.SelectSurplus(volumes, newKeptCount(2), 1))
}

func newKeptCount(count int) func(volumemeta.VolumeKind) int {
	return func(volumemeta.VolumeKind) int { return count }
}

// Each pass reaches its deadline long before it has filled the volumes over which it spreads its moves.
func TestCompactionOfLargeBacklogCopiesMostBytesOnce(t *testing.T) {
	const sourceCount, sourceBytes, gibibytesPerPass, concurrency, openTarget = 200, 25 * gibibyte, 50, 64, 4
	volumes, copiedBytes := newVolumes(slices.Repeat([]int64{sourceBytes}, sourceCount)...), int64(0)
	addBytes := func(id shard.VolumeID, byteCount int64) {
		volume := &volumes[id]
		volume.Usage = newVolume(id, volume.Usage.LogicalBytes+byteCount).Usage
		volume.IsClosed = volume.IsClosed || volume.Usage.LogicalBytes >= settings.VolumeSize
	}
	selectDestination := func(backlogTarget int) shard.VolumeID {
		open := slices.DeleteFunc(slices.Clone(volumes[sourceCount:]), func(volume Volume) bool {
			return volume.IsClosed
		})
		if len(open) >= backlogTarget {
			return open[int(copiedBytes/gibibyte)%len(open)].ID
		}
		created := newVolume(shard.VolumeID(len(volumes)), 0)
		created.Kind, created.IsClosed = volumemeta.PackedVolume, false
		volumes = append(volumes, created)
		return created.ID
	}
	for plan := policy.PlanPass(volumes); len(plan.Sparse) > 0 &&
		copiedBytes < 10*sourceCount*sourceBytes; plan = policy.PlanPass(volumes) {
		for count := 0; count < gibibytesPerPass && len(plan.Sparse) > 0; count++ {
			addBytes(selectDestination(policy.GetOpenTarget(plan.SparseBytes, concurrency)), gibibyte)
			addBytes(plan.Sparse[0], -gibibyte)
			copiedBytes += gibibyte
			plan.SparseBytes -= gibibyte
			if volumes[plan.Sparse[0]].Usage.LogicalBytes == 0 {
				plan.Sparse = plan.Sparse[1:]
			}
		}
		for _, id := range policy.SelectSurplus(volumes, newKeptCount(openTarget),
			policy.GetOpenTarget(plan.SparseBytes, concurrency)) {
			volumes[id].IsClosed = true
		}
	}
	copyCount := float64(copiedBytes) / (sourceCount * sourceBytes)
	t.Logf("each byte was copied %.2f times", copyCount)
	require.Less(t, copyCount, 1.1)
}

func TestSmallRowsWaitForTheDelayAndThenForAFullRow(t *testing.T) {
	for age, expectedCounts := range map[time.Duration][2]int{
		9 * time.Minute: {0, 0}, 10 * time.Minute: {1, 0}, time.Hour: {1, 1},
	} {
		members := slices.Repeat([]volumemeta.Member{{IsUnpacked: true, RegisteredAt: now.Add(-age),
			Extent: shard.Extent{Length: 1 << 20}}}, 13)
		packer := NewPacker(settings)
		fullRows := packer.AddMembers(policy.SelectUnpacked(members))
		require.Equal(t, expectedCounts, [2]int{len(fullRows), len(packer.Finish())}, "full and partial rows at age %s",
			age)
		require.Len(t, NewRequestedPolicy(settings, now).SelectUnpacked(members), len(members))
		require.Empty(t, NewRequestedPolicy(settings, now.Add(-age-time.Second)).SelectUnpacked(members))
	}
}

func TestDeletedBytesAreRewrittenWithinThirtyDays(t *testing.T) {
	require.False(t, policy.IsOverdue(volumemeta.RewritableRow{Since: now.AddDate(0, 0, -27)}))
	require.True(t, policy.IsOverdue(volumemeta.RewritableRow{Since: now.AddDate(0, 0, -29)}))
}

// F831.
func TestGarbageDelayCountsTowardsTheThirtyDays(t *testing.T) {
	const day = 24 * time.Hour
	delayed := settings
	for _, delayed.GarbageDelay = range []time.Duration{0, 2 * day, 7 * day} {
		require.NoError(t, delayed.Validate())
		// The old copy is freed 28 days after the deletion if the row is rewritten now.
		row := volumemeta.RewritableRow{Since: now.Add(2*delayed.GarbageDelay - 28*day)}
		require.True(t, NewBackgroundPolicy(delayed, now).IsOverdue(row), "delay %s", delayed.GarbageDelay)
		require.False(t, NewBackgroundPolicy(delayed, now.Add(-time.Second)).IsOverdue(row))
	}
}

// F1190.
func TestLongGarbageDelayIsValidAndBatchesDeletionsForFourteenDays(t *testing.T) {
	const day = 24 * time.Hour
	delayed, row := settings, volumemeta.RewritableRow{Since: now.Add(-14 * day)}
	for _, delayed.GarbageDelay = range []time.Duration{8 * day, 14 * day, 90 * day, math.MaxInt64} {
		require.False(t, NewBackgroundPolicy(delayed, now.Add(-time.Second)).IsOverdue(row), "delay %s", delayed.GarbageDelay)
		require.True(t, NewBackgroundPolicy(delayed, now).IsOverdue(row), "delay %s", delayed.GarbageDelay)
		require.NoError(t, delayed.Validate())
	}
}

func TestPackerPutsEachMemberInOneValidRow(t *testing.T) {
	for seed := range uint64(40) {
		random, packer := rand.New(rand.NewPCG(seed, 0)), NewPacker(settings)
		bucketCount, maxLength := 1+random.IntN(1<<random.IntN(9)), int64(4<<20)>>random.IntN(12)
		var rows []Row
		var expectedKeys, actualKeys []string
		for index := range 3000 {
			member := volumemeta.Member{
				Key: fmt.Append(nil, index), Bucket: bucketmeta.BucketID{byte(random.IntN(bucketCount))},
			}
			member.Extent.Length = 1 + random.Int64N(maxLength)
			expectedKeys = append(expectedKeys, string(member.Key))
			rows = append(rows, packer.AddMembers([]Candidate{{Member: member, IsUrgent: true}})...)
		}
		rows = append(rows, packer.Finish()...)
		mixedCount := 0
		for index, row := range rows {
			var members []shard.Member
			for _, member := range row.Members {
				actualKeys, members = append(actualKeys, string(member.Key)),
					append(members, shard.Member{Key: member.Key, Length: member.Extent.Length})
			}
			planned, err := shard.PlanMovedRow(members, settings.Code.DataSlots, settings.ChunkSize)
			require.NoError(t, err)
			require.LessOrEqual(t, len(members), MaxRowMembers)
			isFull := !planned.IsPacked || len(members) == MaxRowMembers || row.GetByteCount() >= settings.GetRowSize()
			require.Equal(t, !isFull, row.IsPartial)
			require.True(t, isFull || index == len(rows)-1, "seed %d: row %d of %d is partial", seed, index, len(rows))
			if slices.ContainsFunc(row.Members,
				func(member Candidate) bool { return member.Bucket != row.Members[0].Bucket }) {
				mixedCount++
			}
		}
		slices.Sort(expectedKeys)
		slices.Sort(actualKeys)
		require.Equal(t, expectedKeys, actualKeys, "seed %d", seed)
		require.LessOrEqual(t, mixedCount, bucketCount, "seed %d", seed)
	}
}

func TestTabletsShareBuildersEvenly(t *testing.T) {
	for _, size := range []struct{ nodeCount, tabletCount, moveCount, expectedMaxLoad int }{
		{792, 14, 64, 2}, {18, 4, 9, 3}, {16, 64, 1, 4},
	} {
		nodes, totalLoads := make([]topology.NodeID, size.nodeCount), make([]int, size.nodeCount)
		for index := range nodes {
			nodes[index] = topology.NodeID(index)
		}
		for tabletIndex := range size.tabletCount {
			loads := map[topology.NodeID]int{}
			for rotation := range size.moveCount {
				index := SelectBuilder(nodes, loads, tabletIndex, size.tabletCount, rotation)
				loads[nodes[index]]++
				totalLoads[index]++
			}
		}
		require.Positive(t, slices.Min(totalLoads), "%+v", size)
		require.Equal(t, size.expectedMaxLoad, slices.Max(totalLoads), "%+v", size)
	}
}

// With as many tablets as hosts, a range of the nodes by name is one host, whose cap then limits the largest tablet.
func TestLargestTabletBuildsOnAllHosts(t *testing.T) {
	const hostCount, nodesPerHost = 132, 30
	delta := cluster.Delta{Version: 1}
	for index := range hostCount * nodesPerHost {
		delta.Nodes = append(delta.Nodes, cluster.Node{State: cluster.NodeUp, NodeInfo: cluster.NodeInfo{
			ID: topology.NodeID(index + 1), Name: fmt.Sprintf("%04d", index), Host: fmt.Sprint(index / nodesPerHost),
			Roles: []config.Role{config.RoleStorage},
		}})
	}
	clusterMap := new(cluster.Map).ApplyDelta(delta)
	nodes := ListBuilders(clusterMap)
	require.ElementsMatch(t, clusterMap.ListServingStorage(), nodes)
	for moveCount, expectedMaxLoad := range map[int]int{nodesPerHost: 1, 256: 4} {
		loads, hostLoads := map[topology.NodeID]int{}, map[string]int{}
		for rotation := range moveCount {
			builder := nodes[SelectBuilder(nodes, loads, 7, hostCount, rotation)]
			loads[builder]++
			hostLoads[clusterMap.Nodes[builder].GetHost()]++
		}
		require.Equal(t, expectedMaxLoad, slices.Max(slices.Collect(maps.Values(hostLoads))), "%d moves", moveCount)
	}
}

func TestOnlyVolumesThatWillBeFilledAreOpened(t *testing.T) {
	require.Equal(t, 1, policy.GetOpenTarget(100*gibibyte, 64))
	require.Equal(t, 7, policy.GetOpenTarget(500*gibibyte, 64))
	require.Equal(t, 2, policy.GetOpenTarget(500*gibibyte, 9))
}

// BenchmarkIdlePass plans a tablet of 1,000 dense volumes.
func BenchmarkIdlePass(b *testing.B) {
	volumes := newVolumes(slices.Repeat([]int64{60 * gibibyte}, 1000)...)
	for b.Loop() {
		policy.PlanPass(volumes)
		policy.SelectSurplus(volumes, newKeptCount(4), 1)
	}
}
