package metadata

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/errkind"
	"restripe/internal/metadata/bucketmeta"
	"restripe/internal/metadata/volumemeta"
	"restripe/internal/shard"
	"restripe/internal/tablet"
	"restripe/internal/tablet/table"
)

const maxSmallLength = 1 << 20

// moveFixture writes bodies to a staging volume, and moves them to a packed one.
type moveFixture struct {
	*fixture
	packedVolume    shard.VolumeID
	nextPackedBlock int64
}

func newMoveFixture(t *testing.T) *moveFixture {
	f := &moveFixture{fixture: newFixture(t)}
	require.NoError(t, f.swapVolume(f.getVolumeState().VersionedVolume, nil))
	f.volume, f.packedVolume = f.createVolume(volumemeta.StagingVolume), f.createVolume(volumemeta.PackedVolume)
	return f
}

func (f *moveFixture) readState(id shard.VolumeID) volumemeta.VolumeState {
	state, err := runView(f.fixture, volumemeta.ReadVolumeState, id)
	require.NoError(f.t, err)
	return state
}

func (f *moveFixture) listMembers(id shard.VolumeID) []volumemeta.Member {
	page, err := runView(f.fixture, volumemeta.ListMembers, volumemeta.MemberQuery{Volume: id, Limit: math.MaxInt})
	require.NoError(f.t, err)
	return page.Members
}

// planMove returns what a builder would, for the next blocks of the packed volume.
func (f *moveFixture) planMove(members ...volumemeta.Member) (move volumemeta.Move) {
	var planned []shard.Member
	for _, member := range members {
		planned = append(planned, shard.Member{Key: member.Key, Length: member.Extent.Length})
	}
	index, err := shard.PlanMovedRow(planned, NewDefaultSettings().Code.DataSlots, math.MaxInt32)
	require.NoError(f.t, err)
	for position, extent := range index.GetExtents(f.packedVolume, f.nextPackedBlock, nil) {
		move.Members = append(move.Members, volumemeta.MovedMember{Member: members[position], NewExtent: extent})
	}
	f.nextPackedBlock += index.Shape.ChunkBlocks
	return move
}

func (f *moveFixture) requireMove(move volumemeta.Move, expectedCount int) {
	f.t.Helper()
	result, err := runUpdate(f.fixture, volumemeta.CommitMove, move)
	require.NoError(f.t, err)
	require.Equal(f.t, expectedCount, result.MovedCount)
	f.checkDerivedRecords()
}

func (f *moveFixture) moveVolume(id shard.VolumeID) volumemeta.Move {
	f.t.Helper()
	move := f.planMove(f.listMembers(id)...)
	f.requireMove(move, len(move.Members))
	return move
}

func (f *moveFixture) isLive(extent shard.Extent) bool {
	isLive, err := runView(f.fixture, volumemeta.IsExtentLive, extent)
	require.NoError(f.t, err)
	return isLive
}

func (f *moveFixture) listExtents(key string) (extents []shard.Extent) {
	response, err := f.getObject(key)
	require.NoError(f.t, err)
	for _, piece := range response.Pieces {
		extents = append(extents, piece.Extent)
	}
	return extents
}

func (f *moveFixture) listRewritableBlocks(reason volumemeta.RewriteReason) (blocks []int64) {
	_, err := tablet.View(f.t.Context(), f.leader, func(reader tablet.Reader) (Empty, error) {
		return Empty{}, volumemeta.ScanRewritableRows(reader, reason, func(row volumemeta.RewritableRow) (bool, error) {
			blocks = append(blocks, row.Block)
			return true, nil
		})
	})
	require.NoError(f.t, err)
	return blocks
}

func listTable[Record any](f *moveFixture, records table.Table[Record]) []table.Row[Record] {
	rows, err := tablet.View(f.t.Context(), f.leader, func(reader tablet.Reader) ([]table.Row[Record], error) {
		return records.List(reader, table.Span{}, math.MaxInt)
	})
	require.NoError(f.t, err)
	return rows
}

// checkDerivedRecords computes the live rows, the members, the counters and the queue of dirty rows from the extents
// alone.
func (f *moveFixture) checkDerivedRecords() {
	f.t.Helper()
	referencedRows, liveBytes := map[string]shard.Extent{}, map[string]int64{}
	usages := map[shard.VolumeID]*volumemeta.Usage{
		f.volume:       {BlocksByUsedSlots: map[int]int64{}},
		f.packedVolume: {BlocksByUsedSlots: map[int]int64{}},
	}
	var expectedMembers, actualMembers, liveRows []string
	for _, row := range listTable(f, volumemeta.ExtentTable) {
		extent, usage := row.Record, usages[row.Record.Volume]
		referencedRows[string(volumemeta.GetRowKey(extent))] = extent
		usage.LogicalBytes += extent.Length
		if volumemeta.IsOldCopyKey(row.Key) {
			usage.OldCopyBytes += extent.Length
			continue
		}
		liveBytes[string(volumemeta.GetRowKey(extent))] += extent.Length
		expectedMembers = append(expectedMembers, string(row.Key))
		if !extent.IsMoved() && extent.Length <= maxSmallLength {
			usage.UnpackedBytes += extent.Length
		}
	}
	for _, row := range listTable(f, volumemeta.LiveTable) {
		liveRows = append(liveRows, string(row.Key))
		require.Contains(f.t, referencedRows, string(row.Key), "no extent references a live row")
		usages[volumemeta.ParseVolumeKey(row.Key)].BlocksByUsedSlots[row.Record.UsedSlots] += row.Record.ChunkBlocks
	}
	require.Len(f.t, liveRows, len(referencedRows), "an extent references a row that is not live")
	var dirtyBlocks []int64
	for _, row := range listTable(f, volumemeta.MovedRowTable) {
		if rowBytes := liveBytes[string(row.Key)]; rowBytes > 0 && rowBytes < row.Record.TotalBytes {
			usages[f.packedVolume].DeadBytes += row.Record.TotalBytes - rowBytes
			dirtyBlocks = append(dirtyBlocks, table.GetFinalInteger(row.Key))
		}
	}
	require.ElementsMatch(f.t, dirtyBlocks, f.listRewritableBlocks(volumemeta.DirtyRow))
	for id, usage := range usages {
		require.Equal(f.t, *usage, f.readState(id).Usage, "volume %s", id)
		for _, member := range f.listMembers(id) {
			actualMembers = append(actualMembers, string(member.Key))
		}
	}
	require.Equal(f.t, expectedMembers, slices.Sorted(slices.Values(actualMembers)))
	require.Len(f.t, listTable(f, volumemeta.MemberTable), len(expectedMembers))
}

func (f *moveFixture) requireNoMoveLeak() {
	f.t.Helper()
	f.collectGarbage(getFutureTime())
	require.NoError(f.t, f.swapVolume(f.readState(f.packedVolume).VersionedVolume, nil))
	f.requireNoLeak()
}

func TestOldCopyIsReleasedOnlyAfterDelayThatStartsWithSwap(t *testing.T) {
	f := newMoveFixture(t)
	f.putObject("key", 5000)
	old, beforeMove := f.listExtents("key")[0], f.leader.GetClock().GetTime()
	move := f.moveVolume(f.volume)
	require.Equal(t, []shard.Extent{move.Members[0].NewExtent}, f.listExtents("key"))

	_, err := CollectGarbage(t.Context(), f.leader, Cutoffs{Garbage: beforeMove})
	require.NoError(t, err)
	require.True(t, f.isLive(old))
	require.ErrorIs(t, f.swapVolume(f.getVolumeState().VersionedVolume, nil), errkind.Conflict)

	require.True(t, f.collectGarbage(time.Time{}))
	require.False(t, f.isLive(old))
	require.True(t, f.getVolumeState().HasFreedRows)
	f.checkDerivedRecords()
	f.deleteKeys("key")
	f.requireNoMoveLeak()
}

func TestMoveChangesNoObjectRecord(t *testing.T) {
	f := newMoveFixture(t)
	f.configureBucket(lockedConfiguration)
	f.requireVersion(
		"key",
		Object{
			Attributes: Attributes{Retention: bucketmeta.Retention{Mode: bucketmeta.Compliance, RetainUntil: getFutureTime()}},
		},
	)
	f.requireVersion("key", Object{Attributes: Attributes{LegalHold: LegalHoldOn}})
	current, noncurrent := listTable(f, objectTable), listTable(f, historyTable)
	require.Len(t, f.moveVolume(f.volume).Members, 2)
	f.collectGarbage(getFutureTime())
	require.Equal(t, current, listTable(f, objectTable))
	require.Equal(t, noncurrent, listTable(f, historyTable))
	require.Len(t, f.listMembers(f.packedVolume), 2)
}

func TestMoveDoesNotReviveFreedExtent(t *testing.T) {
	f := newMoveFixture(t)
	f.putObject("freed", 100)
	f.putObject("kept", 300)
	move := f.planMove(f.listMembers(f.volume)...)
	f.deleteKeys("freed")
	f.collectGarbage(time.Time{})
	f.requireMove(move, 1)
	require.Equal(t, int64(100), f.readState(f.packedVolume).Usage.DeadBytes)
	f.deleteKeys("kept")
	f.requireNoMoveLeak()
}

func TestSecondMoveOfSameExtentIsFreedAtOnce(t *testing.T) {
	f := newMoveFixture(t)
	f.putObject("key", 100)
	members := f.listMembers(f.volume)
	first, second := f.planMove(members...), f.planMove(members...)
	f.requireMove(first, 1)
	f.requireMove(second, 0)
	require.Equal(t, []shard.Extent{first.Members[0].NewExtent}, f.listExtents("key"))
	require.Equal(t, volumemeta.GetRowKey(second.Members[0].NewExtent), listTable(f, volumemeta.FreedTable)[0].Key)
}

func TestRepeatedMoveAppliesOnce(t *testing.T) {
	f := newMoveFixture(t)
	f.putObject("key", 100)
	move := f.moveVolume(f.volume)
	require.ErrorIs(t, applyUpdate(f.fixture, volumemeta.CommitMove, move), shard.ErrReused)
	require.Empty(t, listTable(f, volumemeta.FreedTable), "the repetition has freed the row that the extent references")
	f.checkDerivedRecords()
}

func TestMoveNeedsOpenPackedVolume(t *testing.T) {
	f := newMoveFixture(t)
	f.putObject("key", 100)
	before, move := f.listExtents("key"), f.planMove(f.listMembers(f.volume)...)

	toStagingVolume := volumemeta.Move{Members: slices.Clone(move.Members)}
	toStagingVolume.Members[0].NewExtent.Volume, toStagingVolume.Members[0].NewExtent.Block = f.volume, 1000
	require.ErrorIs(t, applyUpdate(f.fixture, volumemeta.CommitMove, toStagingVolume), errkind.Invalid)
	body := f.writeBody(f.newAddress("other"), BodyID{}, 100)
	body.Extent.Volume = f.packedVolume
	require.ErrorIs(t, f.commitBody(body), errkind.Invalid)

	current := f.readState(f.packedVolume).VersionedVolume
	sealed := current.CloneVolume()
	sealed.IsSealed = true
	require.NoError(t, f.swapVolume(current, &sealed))
	require.ErrorIs(t, applyUpdate(f.fixture, volumemeta.CommitMove, move), shard.ErrSealed)
	require.Equal(t, before, f.listExtents("key"))
}

func TestMalformedMoveIsRefused(t *testing.T) {
	f := newMoveFixture(t)
	f.putObject("first", 100)
	f.putObject("second", 100)
	for name, change := range map[string]func(second *volumemeta.MovedMember, first volumemeta.MovedMember){
		"repeated key": func(second *volumemeta.MovedMember, first volumemeta.MovedMember) { second.Member = first.Member },
		"other length": func(second *volumemeta.MovedMember, _ volumemeta.MovedMember) { second.NewExtent.Length-- },
		"other row":    func(second *volumemeta.MovedMember, _ volumemeta.MovedMember) { second.NewExtent.Block++ },
		"overlap":      func(second *volumemeta.MovedMember, _ volumemeta.MovedMember) { second.NewExtent.Offset-- },
		"beyond the row": func(second *volumemeta.MovedMember, _ volumemeta.MovedMember) {
			second.NewExtent.Offset += shard.BlockSize
		},
	} {
		move := f.planMove(f.listMembers(f.volume)...)
		change(&move.Members[1], move.Members[0])
		require.ErrorIs(t, applyUpdate(f.fixture, volumemeta.CommitMove, move), errkind.Invalid, name)
	}
	require.ErrorIs(t, applyUpdate(f.fixture, volumemeta.CommitMove, volumemeta.Move{}), errkind.Invalid)
}

func TestRowIsFreedOnlyWithItsLastReference(t *testing.T) {
	f := newMoveFixture(t)
	for _, key := range []string{"a", "b", "c", "d"} {
		f.putObject(key, 1000)
	}
	move := f.planMove(f.listMembers(f.volume)...)
	move.IsPartial = true
	f.requireMove(move, 4)
	row := move.Members[0].NewExtent
	require.Equal(t, []int64{row.Block}, f.listRewritableBlocks(volumemeta.PartialRow))
	for index, key := range []string{"a", "b", "c"} {
		f.deleteKeys(key)
		f.collectGarbage(time.Time{})
		require.True(t, f.isLive(row))
		require.Equal(t, []int64{row.Block}, f.listRewritableBlocks(volumemeta.DirtyRow))
		require.Len(t, f.listRewritableBlocks(volumemeta.SparseRow), min(index, 1))
	}
	f.moveVolume(f.packedVolume)
	require.True(t, f.isLive(row), "the old copy of the last member is still in its delay")
	for _, reason := range []volumemeta.RewriteReason{volumemeta.DirtyRow, volumemeta.SparseRow, volumemeta.PartialRow} {
		require.Empty(t, f.listRewritableBlocks(reason))
	}
	f.collectGarbage(time.Time{})
	require.False(t, f.isLive(row))
	f.deleteKeys("d")
	f.requireNoMoveLeak()
}

func TestRowWithMoreMembersThanOneCollectionBatchIsFreed(t *testing.T) {
	f := newMoveFixture(t)
	f.putObject("key", slices.Repeat([]int64{10}, 2*table.PageSize+1)...)
	f.moveVolume(f.volume)
	f.deleteKeys("key")
	f.requireNoMoveLeak()
}

func TestUnfinishedBodiesAndPartsFollowTheirOwnersAfterMove(t *testing.T) {
	f := newMoveFixture(t)
	finished, aborted := f.writeBody(
		f.newAddress("finished"),
		BodyID{},
		100,
		200,
	), f.writeBody(
		f.newAddress("aborted"),
		BodyID{},
		101,
		1,
	)
	upload := f.createUpload("multipart")
	part := f.uploadPart(upload, 1, 102, 103)
	f.uploadPart(upload, 2, 104)
	move := f.moveVolume(f.volume)
	require.Len(t, move.Members, 5)

	require.NoError(t, f.commitBody(finished))
	require.NoError(t, applyUpdate(f.fixture, abortBody, aborted))
	_, err := f.completeUpload(upload, part)
	require.NoError(t, err)
	f.collectGarbage(time.Time{})
	f.checkDerivedRecords()
	require.Equal(t, []shard.Extent{move.Members[0].NewExtent, *finished.Extent}, f.listExtents("finished"))
	require.Equal(t, []shard.Extent{move.Members[2].NewExtent, move.Members[3].NewExtent}, f.listExtents("multipart"))
	require.Equal(t, int64(101+104), f.readState(f.packedVolume).Usage.DeadBytes)
	f.deleteKeys("finished", "multipart")
	f.requireNoMoveLeak()
}

func TestPinnedGarbageStaysReadableAfterMove(t *testing.T) {
	f := newMoveFixture(t)
	pin := PinRequest{ContentAddress: f.putObject("key", 100), Pin: 1}
	require.NoError(t, applyUpdate(f.fixture, updatePin, pin))
	f.deleteKeys("key")
	moved := f.moveVolume(f.volume).Members[0]
	f.collectGarbage(time.Time{})
	require.False(t, f.isLive(moved.Extent))
	require.True(t, f.isLive(moved.NewExtent))
	require.NoError(t, applyUpdate(f.fixture, updatePin, pin))
	pieces, err := runView(f.fixture, listPieces, PieceRequest{Content: pin.Content, End: 100})
	require.NoError(t, err)
	require.Equal(t, moved.NewExtent, pieces[0].Extent)
	f.requireNoMoveLeak()
}

func (f *moveFixture) countAttempts(update func(*tablet.Transaction) error, intervene func()) int {
	attemptCount, err := f.updateAround(update, intervene)
	require.NoError(f.t, err)
	return attemptCount
}

func TestMoveConflictsWithNoPutOrDelete(t *testing.T) {
	f := newMoveFixture(t)
	moveAndRelease := func() {
		f.moveVolume(f.volume)
		f.collectGarbage(time.Time{})
	}
	f.putObject("key", 100)
	body := f.writeBody(f.newAddress("key"), BodyID{}, 100)
	require.Equal(t, 1, f.countAttempts(func(transaction *tablet.Transaction) error {
		_, err := commitObject(
			transaction,
			CommitObjectRequest{BodyRequest: body, Object: Object{Content: body.Content, Size: 100}},
		)
		return err
	}, moveAndRelease))
	require.Equal(t, 1, f.countAttempts(func(transaction *tablet.Transaction) error {
		_, err := deleteObjects(transaction, DeleteRequest{Bucket: f.bucket, Targets: []DeleteTarget{{Key: "key"}}})
		return err
	}, moveAndRelease))

	f.putObject("key", 100)
	move := f.planMove(f.listMembers(f.volume)...)
	require.Equal(t, 1, f.countAttempts(func(transaction *tablet.Transaction) error {
		_, err := volumemeta.CommitMove(transaction, move)
		return err
	}, func() { f.putObject("key", 200) }))
}

func TestMoveThatRacesWithCollectionRunsAgain(t *testing.T) {
	f := newMoveFixture(t)
	f.putObject("key", 100)
	move := f.planMove(f.listMembers(f.volume)...)
	f.deleteKeys("key")
	require.Equal(t, 2, f.countAttempts(func(transaction *tablet.Transaction) error {
		_, err := volumemeta.CommitMove(transaction, move)
		return err
	}, func() { f.collectGarbage(time.Time{}) }))
	f.requireNoMoveLeak()
}

func TestPagesOfMembersHoldWholeRows(t *testing.T) {
	f := newMoveFixture(t)
	f.putObject("key", slices.Repeat([]int64{10}, 9)...)
	for members := range slices.Chunk(f.listMembers(f.volume), 3) {
		f.requireMove(f.planMove(members...), 3)
	}
	var pageSizes []int
	for page := (volumemeta.MemberPage{}); !page.IsLast; {
		var err error
		page, err = runView(
			f.fixture,
			volumemeta.ListMembers,
			volumemeta.MemberQuery{Volume: f.packedVolume, StartBlock: page.NextBlock, Limit: 4},
		)
		require.NoError(t, err)
		pageSizes = append(pageSizes, len(page.Members))
	}
	require.Equal(t, []int{6, 3}, pageSizes)
}

func TestScanIndexesExtentsOfFormatOneOnce(t *testing.T) {
	f := newMoveFixture(t)
	f.putObject("old", append(slices.Repeat([]int64{10}, 2*table.PageSize), maxSmallLength+1)...)
	f.putObject("freed", 20)
	unpackedBytes := f.getVolumeState().Usage.UnpackedBytes
	f.requireUpdate(func(transaction *tablet.Transaction) error {
		volumemeta.AddCounter(transaction, f.volume, volumemeta.UnpackedBytesIndex, -unpackedBytes)
		return volumemeta.MemberTable.DeletePrefix(transaction, nil)
	})
	f.putObject("moved", 30)
	require.NoError(t, applyUpdate(f.fixture, volumemeta.CommitMove, f.planMove(f.listMembers(f.volume)...)))
	f.putObject("new", 40)

	// An earlier leader indexes a page in which one extent has been freed since it was read.
	stalePage := listTable(f, volumemeta.ExtentTable)
	stalePage = slices.DeleteFunc(stalePage, func(row table.Row[shard.Extent]) bool { return row.Record.Length != 20 })
	f.deleteKeys("freed")
	f.collectGarbage(time.Time{})
	f.requireUpdate(func(transaction *tablet.Transaction) error {
		return volumemeta.IndexExtents(transaction, stalePage, maxSmallLength)
	})
	require.NoError(t, applyUpdate(f.fixture, volumemeta.CommitMove, f.planMove(f.listMembers(f.packedVolume)...)))

	// A restore starts the scan again, also over the members that exist.
	for range 2 {
		f.requireUpdate(func(transaction *tablet.Transaction) error {
			return restoreBatch(transaction, 1, RestoreBatch{})
		})
		volumes, err := volumemeta.IndexMembers(t.Context(), f.leader, maxSmallLength, isNeverInterrupted)
		require.NoError(t, err)
		require.True(t, volumes[f.volume])
		f.checkDerivedRecords()
	}
	volumes, err := volumemeta.IndexMembers(t.Context(), f.leader, maxSmallLength, isNeverInterrupted)
	require.NoError(t, err)
	require.Empty(t, volumes)
}

func TestVolumesOfAllKindsAreListedFromSequenceNumber(t *testing.T) {
	f := newMoveFixture(t)
	general := f.createVolume(volumemeta.GeneralVolume)
	states, err := runView(f.fixture, volumemeta.ListVolumeStates, f.packedVolume.ClearPackedFlag())
	require.NoError(t, err)
	require.Len(t, states, 2)
	require.Equal(t, []shard.VolumeID{general, f.packedVolume}, []shard.VolumeID{states[0].ID, states[1].ID})
	require.Equal(t, "1-3p", f.packedVolume.String())
}

func TestRandomMovesKeepDerivedRecordsExact(t *testing.T) {
	f, random := newMoveFixture(t), rand.New(rand.NewPCG(1, 2))
	keys := make([]string, 12)
	for index := range keys {
		keys[index] = fmt.Sprint(index)
	}
	var planned []volumemeta.Move
	for range 600 {
		switch random.IntN(8) {
		case 0, 1, 2:
			f.putObject(keys[random.IntN(len(keys))], []int64{1, 5000, 70000}[:1+random.IntN(3)]...)
		case 3:
			f.deleteKeys(keys[random.IntN(len(keys))])
		case 4:
			f.collectGarbage(time.Time{})
		case 5:
			members := slices.Concat(f.listMembers(f.volume), f.listMembers(f.packedVolume))
			if members = slices.DeleteFunc(
				members,
				func(volumemeta.Member) bool { return random.IntN(3) > 0 },
			); len(
				members,
			) > 0 {
				planned = append(planned, f.planMove(members...))
				planned[len(planned)-1].IsPartial = random.IntN(2) == 0
			}
		default:
			if len(planned) > 0 {
				index := random.IntN(len(planned))
				require.NoError(t, applyUpdate(f.fixture, volumemeta.CommitMove, planned[index]))
				planned = slices.Delete(planned, index, index+1)
			}
		}
		f.checkDerivedRecords()
	}
	f.deleteKeys(keys...)
	f.requireNoMoveLeak()
}
