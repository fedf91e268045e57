package pack_test

import (
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/errkind"
	"restripe/internal/base/qos"
	"restripe/internal/base/topology"
	"restripe/internal/shard"
	"restripe/internal/storage"
	"restripe/internal/storage/pack"
	"restripe/internal/storage/shardstore/memfs"
)

// toFormatOne returns a member as the first release has recorded it. Its row must have the smallest chunks.
func toFormatOne(member pack.Member) pack.Member {
	member.Extent.Digest, member.Extent.Shape = nil, shard.RowShape{}
	return member
}

func TestPackedMembersReadBackAndMoveAgain(t *testing.T) {
	c, random := startCluster(t), rand.New(rand.NewPCG(1, 2))
	members := c.writeRows(1, 1, shard.BlockSize, shard.BlockSize+1, chunkSize)
	for index := range 30 {
		member := c.writeRows(dataSlots, 1+random.Int64N(chunkSize))[0]
		if index%2 == 0 {
			member = toFormatOne(member)
		}
		members = append(members, member)
	}
	members = append(members, c.writeRows(1, 10, 20, 30)...)
	for len(members) > 0 {
		members = c.moveMembers(members)
		random.Shuffle(len(members), func(a, b int) { members[a], members[b] = members[b], members[a] })
		members = members[:len(members)*2/3]
	}
}

func TestLargeMemberMovesTwice(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	c := startCluster(t)
	// The index makes the chunks of the last row longer than one transfer.
	for _, length := range []int64{chunkSize + 1, dataSlots * chunkSize, dataSlots * storage.MaxPieceBlocks * shard.BlockSize} {
		original := c.writeRows(dataSlots, length)[0]
		moved := c.moveMembers([]pack.Member{toFormatOne(original)})
		require.False(t, moved[0].Extent.IsPacked())
		c.moveMembers(moved)
	}
}

func TestRowIsDurableAndCountedAsPacking(t *testing.T) {
	c := startCluster(t)
	request := c.newRequest(c.writeRows(1, slices.Repeat([]int64{chunkSize}, dataSlots)...))
	_, err := c.buildRow(request)
	require.NoError(t, err)
	for _, target := range request.Targets {
		node := c.nodes[code.GetSlot(target.Shard.Role)]
		buffer := make(shard.Buffer, shard.GetBufferSize(request.Blocks.Count))
		require.NoError(t, openStore(t, node.disk.Clone()).Read(c.ctx, target.Shard, shard.Ranges{request.Blocks}, buffer))
		_, writtenBytes := node.store.GetByteCounts(qos.ClassPacking)
		require.Greater(t, writtenBytes, int64(chunkSize))
	}
	sentBytes, receivedBytes := c.nodes[slotCount].Meter.GetByteCounts(qos.ClassPacking)
	require.InEpsilon(t, int64(len(request.Targets))*shard.GetBufferSize(request.Blocks.Count), sentBytes, 0.1)
	require.InEpsilon(t, dataSlots*chunkSize, receivedBytes, 0.1)
	sentBytes, receivedBytes = c.caller.Meter.GetByteCounts(qos.ClassControl)
	require.Less(t, sentBytes+receivedBytes, int64(chunkSize), "no member passes through the caller")
}

func TestMembersOfOneShardAreReadInOneCall(t *testing.T) {
	c := startCluster(t)
	moved := c.moveMembers(c.writeRows(1, slices.Repeat([]int64{5000}, 100)...))
	require.EqualValues(t, 1, c.readCount.Swap(0))
	c.moveMembers(moved)
	require.EqualValues(t, moved[0].Extent.Shape.UsedSlots, c.readCount.Load())
}

func TestMembersAreDecodedAroundFailures(t *testing.T) {
	c := startCluster(t)
	members := slices.Concat(
		c.moveMembers(c.writeRows(1, slices.Repeat([]int64{30000}, 20)...)),
		c.writeRows(1, 100),
		c.writeRows(dataSlots, chunkSize),
	)
	request := c.newRequest(members)
	for _, sources := range request.Sources {
		// The caller refuses calls for another node ID.
		sources[0].Peer.Address, sources[1].IsDown = c.caller.Peer.Address, true
	}
	last := len(members) - 1
	c.corruptShards(sourceVolume, members[last].Extent.Block, 2)
	result, err := c.buildRow(request)
	require.NoError(t, err)
	require.Len(t, c.verifyCopies(request, result), len(members))
	require.Equal(t, []shard.ID{request.Sources[sourceVolume][2].Shard}, result.Members[last].CorruptSources)
}

// Each move reads one of the 4 copies at random, so all 100 avoid the parity with a probability of 2^-200.
func TestCorruptParityCopyIsReportedForItsMember(t *testing.T) {
	c := startCluster(t)
	members := c.writeRows(1, 100, 100)
	c.corruptShards(sourceVolume, members[1].Extent.Block, 12, 13, 14)
	for range 100 {
		request := c.newRequest(members)
		result, err := c.buildRow(request)
		require.NoError(t, err)
		require.Len(t, c.verifyCopies(request, result), len(members))
		require.Empty(t, result.Members[0].CorruptSources)
		if reported := result.Members[1].CorruptSources; len(reported) > 0 {
			require.Len(t, reported, 1)
			require.False(t, reported[0].Role.IsData())
			return
		}
	}
	t.Fatal("no move has reported a corrupt parity copy")
}

func TestUnverifiableMemberIsLeftOut(t *testing.T) {
	c := startCluster(t)
	members := slices.Concat(c.writeRows(1, 9000, 9000, 9000, 9000, 9000), c.moveMembers(c.writeRows(1, 9000, 9000)))
	// The blocks of member 1 pass their checksums and are another row's, as after a loss of metadata.
	members[1].Extent.Block = members[0].Extent.Block
	c.corruptShards(sourceVolume, members[2].Extent.Block, 0, 12, 13, 14)
	members[3].Extent.Block = 1000
	members[5].Extent.Checksum++
	request := c.newRequest(members)
	result, err := c.buildRow(request)
	require.NoError(t, err)
	var keys [][]byte
	for _, member := range c.verifyCopies(request, result) {
		keys = append(keys, member.Key)
	}
	require.Equal(t, [][]byte{members[0].Key, members[4].Key, members[6].Key}, keys)
	for _, index := range []int{1, 2, 3, 5} {
		require.ErrorIs(t, result.Members[index].Failure.DecodeError(), errkind.Corrupt, "member %d", index)
	}

	// No failure of the shared call precedes the check of the digest here.
	request = c.newRequest(members[1:2])
	result, err = c.buildRow(request)
	require.NoError(t, err)
	require.Nil(t, result.Members[0].Extent)
	allocated, err := c.client.ListAllocatedRanges(c.ctx, request.Targets[0])
	require.NoError(t, err)
	require.Empty(t, allocated)
}

func TestFailedWriteReturnsNoExtent(t *testing.T) {
	c := startCluster(t)
	members := c.writeRows(1, 9000, 9000)
	requireFailure := func(request pack.Request, expectedKind errkind.Kind, slot int) {
		t.Helper()
		result, err := c.buildRow(request)
		require.ErrorIs(t, err, expectedKind)
		require.Contains(t, result.FailedTargets, topology.NodeID(slot+1))
		require.Empty(t, result.Members)
	}
	c.nodes[14].disk.SetInjector(func(operation memfs.Operation, _ string) error {
		if operation == memfs.OperationSync {
			return syscall.EIO
		}
		return nil
	})
	requireFailure(c.newRequest(members), errkind.Unavailable, 14)
	c.nodes[14].disk.SetInjector(nil)

	sealed := c.newRequest(members)
	require.NoError(t, c.client.AuditShard(storage.WithRootLineage(c.ctx, storage.Lineage{}), sealed.Targets[0], nil))
	requireFailure(sealed, shard.ErrSealed, 0)

	reused := c.newRequest(members)
	_, err := c.buildRow(reused)
	require.NoError(t, err)
	slices.Reverse(reused.Members)
	requireFailure(reused, shard.ErrReused, 0)
}

func TestSpaceUseLimitsRow(t *testing.T) {
	c := startCluster(t)
	members := c.writeRows(1, 9000)
	for _, testCase := range []struct {
		unusedBytes int64
		use         shard.SpaceUse
		isAdmitted  bool
	}{
		{reservedBytes * 5 / 2, shard.GrowthUse, true},
		{reservedBytes * 3 / 2, shard.GrowthUse, false},
		{reservedBytes * 7 / 8, shard.ReplacementUse, true},
		{reservedBytes * 5 / 8, shard.ReplacementUse, false},
		{reservedBytes * 5 / 8, shard.RepairUse, false},
	} {
		c.nodes[0].disk.SetCapacity(testCase.unusedBytes)
		request := c.newRequest(members)
		request.SpaceUse = testCase.use
		if _, err := c.buildRow(request); testCase.isAdmitted {
			require.NoError(t, err, testCase)
		} else {
			require.ErrorIs(t, err, errkind.NoSpace, testCase)
		}
	}
}

func TestObjectCannotPutAnIndexIntoSlotZero(t *testing.T) {
	c := startCluster(t)
	request := c.newRequest(c.writeRows(1, chunkSize))
	planned, err := pack.PlanRow(request.Members, dataSlots, chunkSize)
	require.NoError(t, err)
	content := c.newContent(chunkSize)
	copy(
		content[shard.BlockSize-planned.Members[0].Offset:],
		planned.Encode(request.Targets[0].Shard.Volume, request.Blocks.Start+1),
	)
	request.Members[0] = c.writeRow(content, request.Members[0].Extent.Shape)
	_, err = c.buildRow(request)
	require.ErrorIs(t, err, errkind.Conflict)
	c.moveMembers(request.Members)
}

func TestMemberMatchesOnlyItsBytes(t *testing.T) {
	c := startCluster(t)
	staged, large := c.writeRows(1, 9000), c.writeRows(dataSlots, 3*chunkSize)
	for _, member := range slices.Concat(staged, large, c.moveMembers(staged), c.moveMembers(large)) {
		content := slices.Clone(c.contents[string(member.Key)])
		require.True(t, member.MatchesBytes(content, dataSlots))
		require.False(t, member.MatchesBytes(append(slices.Clone(content), 0), dataSlots))
		content[len(content)-1] ^= 1
		require.False(t, member.MatchesBytes(content, dataSlots))
	}
}

func TestInvalidRequestIsRefused(t *testing.T) {
	c := startCluster(t)
	for name, change := range map[string]func(*pack.Request){
		"no member":          func(request *pack.Request) { request.Members = nil },
		"too many members":   func(request *pack.Request) { request.Members = slices.Repeat(request.Members, pack.MaxMemberCount+1) },
		"too few blocks":     func(request *pack.Request) { request.Blocks.Count-- },
		"no sources":         func(request *pack.Request) { request.Sources = nil },
		"beyond the row":     func(request *pack.Request) { request.Members[0].Extent.Offset = chunkSize },
		"missing parity":     func(request *pack.Request) { request.Targets = request.Targets[:len(request.Targets)-1] },
		"targets in two":     func(request *pack.Request) { request.Targets[5].Shard.Volume++ },
		"no data slot count": func(request *pack.Request) { request.Code.DataSlots = 0 },
	} {
		request := c.newRequest(c.writeRows(1, 9000))
		change(&request)
		_, err := c.buildRow(request)
		require.ErrorIs(t, err, errkind.Invalid, name)
	}
}
