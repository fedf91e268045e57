package planner_test

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/errkind"
	"restripe/internal/cluster"
	"restripe/internal/cluster/redundancy"
	"restripe/internal/control/planner"
	"restripe/internal/metadata"
	"restripe/internal/metadata/volumemeta"
	"restripe/internal/shard"
	"restripe/internal/tablet"
	"restripe/internal/tablet/routing"
	"restripe/internal/tablet/tablettest"
)

const (
	packingEventCount = 400
	packingKeyCount   = 10
	// garbageDelayEvents is the garbage delay, in events.
	garbageDelayEvents = 15
	maxVolumeRowCount  = 24
	// maxRowMemberCount members of at most one block fit in a row of one-block chunks, with their index.
	maxRowMemberCount = 8
	maxMoveCount      = 4
)

// packingSimulator runs the real transactions of a tablet, and one volume simulator for each of its volumes. The tablet
// decides which rows of a volume are live or freed. The volume's simulator seals, converts, repairs, punches and
// deletes it.
type packingSimulator struct {
	t      *testing.T
	random *rand.Rand
	leader *tablet.Leader
	router *routing.Router
	// volumes are in the order of creation, and include the deleted ones.
	volumes []*tabletVolume
	// contents holds the content of each key that exists.
	contents map[string]metadata.ContentID
	moves    []*packingMove
	readers  []slowReader
	// eventTimes holds the tablet's time at the start of each event.
	eventTimes  []time.Time
	eventCounts map[string]int
}

type tabletVolume struct {
	*simulator
	id     shard.VolumeID
	kind   volumemeta.VolumeKind
	events []func()
}

// packingMove has reserved the row of its members' new extents in destination, whose committed shards were targets.
type packingMove struct {
	volumemeta.Move
	destination            *tabletVolume
	targets                []volumemeta.Shard
	isWritten, isCommitted bool
}

// slowReader keeps the extent that it has looked up, and has a pin on its content if pin.Pin is not 0.
type slowReader struct {
	extent      shard.Extent
	lookupEvent int
	pin         metadata.PinRequest
}

func TestSimulationWithPacking(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	expectedEvents := []string{
		"moved member", "compacted member", "member dead from the start", "row dead from the start",
		"sealed destination", "failed write",
		"repeated commit", "abandoned move", "source with an operation", "reader of an old copy",
		"pinned reader of a released copy",
		"commit", "retire", "punch", "delete", "node crash", "rollback", "empty disk", "corruption",
	}
	runSeeds(t, expectedEvents, func(t *testing.T, seed uint64) map[string]int {
		p := &packingSimulator{
			t: t, random: rand.New(rand.NewPCG(seed, 2)), contents: map[string]metadata.ContentID{},
			eventCounts: map[string]int{},
		}
		p.leader, p.router = tablettest.StartLeaderWithRouter(t, func(host *tablet.Host) {
			metadata.RegisterHandlers(host, func(volume *volumemeta.Volume, extent shard.Extent) (needsRebuild bool,
				mayRecover bool) {
				return redundancy.IsExtentLost(new(cluster.Map), volume, extent)
			}, nil)
		})
		callTablet(p, metadata.UpdateMarker, metadata.MarkerRequest{Action: metadata.CreateMarker})
		_, err := p.leader.GetClock().WaitForTime(t.Context())
		require.NoError(t, err)
		events := repeatEvents([]weightedEvent{
			{30, p.advanceVolume}, {8, p.putObject}, {2, p.deleteObject}, {4, p.beginMove}, {8, p.advanceMove},
			{4, p.collectGarbage},
			{3, p.startReader}, {1, p.releasePin},
		})
		for range packingEventCount {
			p.eventTimes = append(p.eventTimes, p.leader.GetClock().GetTime())
			pickElement(p.random, events)()
		}
		p.requireVolumesDrain()
		return p.eventCounts
	})
}

func callTablet[Request, Response any](
	p *packingSimulator, method tablet.Method[Request, Response], request Request,
) Response {
	response, err := method.Call(p.t.Context(), p.router, p.leader.GetID(), request)
	require.NoError(p.t, err)
	return response
}

func (p *packingSimulator) updateTablet(update func(*tablet.Transaction) error) error {
	return tablet.UpdateLocally(p.t.Context(), p.leader, "", update)
}

func viewTablet[Result any](p *packingSimulator, read func(tablet.Reader) (Result, error)) Result {
	result, err := tablet.View(p.t.Context(), p.leader, read)
	require.NoError(p.t, err)
	return result
}

func (p *packingSimulator) listExistingVolumes() []*tabletVolume {
	return slices.DeleteFunc(slices.Clone(p.volumes), func(volume *tabletVolume) bool { return volume.isDeleted })
}

func (p *packingSimulator) getVolume(id shard.VolumeID) *tabletVolume {
	return p.volumes[id.GetSequence()-1]
}

// reserveRow returns the next block of an open volume of kind. The first rows of a new volume's model stay
// unregistered.
func (p *packingSimulator) reserveRow(kind volumemeta.VolumeKind, usedSlots int) (*tabletVolume, int64) {
	index := slices.IndexFunc(p.volumes, func(volume *tabletVolume) bool {
		return volume.kind == kind && !volume.record.IsSealed && len(volume.usedSlots) < maxVolumeRowCount
	})
	if index < 0 {
		volume := &tabletVolume{simulator: newSimulator(p.t, p.random.Uint64N(math.MaxInt32)), kind: kind}
		volume.liveRows, volume.eventCounts, volume.events = 0, p.eventCounts, volume.listEvents(func() {})
		require.NoError(p.t, p.updateTablet(func(transaction *tablet.Transaction) error {
			record := volumemeta.Volume{Code: volume.record.Code, Kind: kind}
			allocation, err := volumemeta.CreateVolume(transaction, p.leader.GetID(), 0, &record, maxVolumeRowCount)
			volumemeta.ReserveBlocks(transaction, record.ID, allocation, maxVolumeRowCount)
			volume.id = record.ID
			return err
		}))
		index, p.volumes = len(p.volumes), append(p.volumes, volume)
	}
	volume := p.volumes[index]
	volume.usedSlots = append(volume.usedSlots, usedSlots)
	return volume, int64(len(volume.usedSlots) - 1)
}

// writeChunksOfRow reports whether every one of targets has stored its chunk.
func (volume *tabletVolume) writeChunksOfRow(targets []volumemeta.Shard, block int64) bool {
	return !slices.ContainsFunc(targets, func(entry volumemeta.Shard) bool {
		return !volume.writeChunks(entry, 1<<block)
	})
}

func (p *packingSimulator) advanceVolume() {
	if volumes := p.listExistingVolumes(); len(volumes) > 0 {
		volume := pickElement(p.random, volumes)
		volume.runEvent(volume.events)
		p.commitVolumeSteps(volume)
	}
}

// commitVolumeSteps copies a seal, the punches and a deletion from the volume's model to the tablet.
func (p *packingSimulator) commitVolumeSteps(volume *tabletVolume) {
	require.NoError(p.t, p.updateTablet(func(transaction *tablet.Transaction) error {
		current, err := volumemeta.ReadVolume(transaction, volume.id)
		if err != nil {
			return err
		}
		if volume.isDeleted {
			return volumemeta.SwapVolume(transaction, current, nil)
		}
		freed, err := volumemeta.ListFreedRows(transaction, volume.id, maxVolumeRowCount)
		volumemeta.RemoveFreedRows(transaction, volume.id, slices.DeleteFunc(freed, func(row shard.Range) bool {
			return volume.freedRows&(1<<row.Start) != 0
		}))
		if err != nil || current.IsSealed == volume.record.IsSealed {
			return err
		}
		next := current.CloneVolume()
		next.IsSealed = true
		return volumemeta.SwapVolume(transaction, current, &next)
	}))
}

// loadRows copies the live and freed rows from the tablet to the models, and checks all that clients can read.
func (p *packingSimulator) loadRows() {
	for _, volume := range p.listExistingVolumes() {
		usage := viewTablet(p, func(reader tablet.Reader) (volumemeta.Usage, error) {
			live, liveErr := volumemeta.ListLiveRows(reader, volume.id, 0, maxVolumeRowCount)
			freed, freedErr := volumemeta.ListFreedRows(reader, volume.id, maxVolumeRowCount)
			state, stateErr := volumemeta.ReadVolumeState(reader, volume.id)
			volume.liveRows, volume.freedRows = 0, newRowSet(freed)
			for _, ranges := range live.Rows {
				volume.liveRows |= newRowSet(ranges)
			}
			return state.Usage, errors.Join(liveErr, freedErr, stateErr)
		})
		require.Zero(p.t, volume.liveRows&volume.freedRows, "rows of volume %s are both live and freed", volume.id)
		require.Equal(p.t, volume.liveRows != 0, usage.LogicalBytes > 0, "volume %s has rows %b and %d logical bytes",
			volume.id, volume.liveRows, usage.LogicalBytes)
		require.Equal(p.t, volume.readVolumeState().Usage.BlocksByUsedSlots, usage.BlocksByUsedSlots)
		volume.checkRows()
	}
	for key, content := range p.contents {
		require.True(p.t, p.isReadable(p.lookUpExtent(content)), "data loss: key %s", key)
	}
	p.checkReaders()
}

func newRowSet(ranges shard.Ranges) (rows rowSet) {
	for _, block := range ranges.IterateBlocks {
		rows |= 1 << block
	}
	return rows
}

// isReadable relies on checkRows, by which every live row stays decodable.
func (p *packingSimulator) isReadable(extent shard.Extent) bool {
	return p.getVolume(extent.Volume).liveRows&(1<<extent.Block) != 0
}

func (p *packingSimulator) lookUpExtent(content metadata.ContentID) shard.Extent {
	return viewTablet(p, func(reader tablet.Reader) (extent shard.Extent, err error) {
		err = metadata.VisitLocalPieces(reader, metadata.Object{Content: content, Size: 1},
			func(piece metadata.Piece) error {
				extent = piece.Extent
				return nil
			})
		return extent, err
	})
}

// checkReaders requires an extent to stay readable for the garbage delay after its lookup, and a pinned content for
// ever.
func (p *packingSimulator) checkReaders() {
	isWithinDelay := func(reader slowReader) bool { return len(p.eventTimes)-reader.lookupEvent < garbageDelayEvents }
	p.readers = slices.DeleteFunc(p.readers, func(reader slowReader) bool {
		return reader.pin.Pin == 0 && !isWithinDelay(reader)
	})
	for _, reader := range p.readers {
		current := p.lookUpExtent(reader.pin.Content)
		require.True(p.t, p.isReadable(current), "a reader has lost its content")
		if !p.isReadable(reader.extent) {
			require.False(p.t, isWithinDelay(reader), "an old copy was released within the garbage delay")
			p.eventCounts["pinned reader of a released copy"]++
		} else if current.Volume != reader.extent.Volume {
			p.eventCounts["reader of an old copy"]++
		}
	}
}

func (p *packingSimulator) pickKey() string { return fmt.Sprint(p.random.IntN(packingKeyCount)) }

func (p *packingSimulator) putObject() {
	volume, block := p.reserveRow(volumemeta.StagingVolume, 1)
	if !volume.writeChunksOfRow(volume.record.Shards, block) {
		return
	}
	length := 1 + p.random.Int64N(shard.BlockSize)
	address := metadata.ContentAddress{
		ObjectAddress: metadata.ObjectAddress{Key: p.pickKey()}, Content: metadata.NewContentID(),
	}
	callTablet(p, metadata.CommitObject, metadata.CommitObjectRequest{
		BodyRequest: metadata.BodyRequest{
			ContentAddress: address, Extent: &shard.Extent{Volume: volume.id, Block: block, Length: length},
			EndOffset: length,
		},
		Object: metadata.Object{Content: address.Content, Size: length},
	})
	p.contents[address.Key] = address.Content
	p.loadRows()
}

func (p *packingSimulator) deleteObject() { p.deleteKey(p.pickKey()) }

func (p *packingSimulator) deleteKey(key string) {
	callTablet(p, metadata.DeleteObjects, metadata.DeleteRequest{Targets: []metadata.DeleteTarget{{Key: key}}})
	delete(p.contents, key)
}

func (p *packingSimulator) collectGarbage() {
	p.collectGarbageBefore(p.eventTimes[max(0, len(p.eventTimes)-garbageDelayEvents)])
}

func (p *packingSimulator) collectGarbageBefore(cutoff time.Time) {
	_, err := metadata.CollectGarbage(p.t.Context(), p.leader, metadata.Cutoffs{Garbage: cutoff})
	require.NoError(p.t, err)
	p.loadRows()
}

func (p *packingSimulator) startReader() {
	key := p.pickKey()
	content, exists := p.contents[key]
	if !exists {
		return
	}
	reader := slowReader{extent: p.lookUpExtent(content), lookupEvent: len(p.eventTimes)}
	reader.pin.Key, reader.pin.Content = key, content
	if p.random.IntN(2) == 0 {
		reader.pin.Pin = uint64(len(p.eventTimes))
		callTablet(p, metadata.UpdatePin, reader.pin)
	}
	p.readers = append(p.readers, reader)
}

// releasePin ends the oldest reader.
func (p *packingSimulator) releasePin() {
	if len(p.readers) > 0 {
		request := p.readers[0].pin
		request.IsRelease, p.readers = true, p.readers[1:]
		callTablet(p, metadata.UpdatePin, request)
	}
}

func (p *packingSimulator) listMembers(volume *tabletVolume) []volumemeta.Member {
	return viewTablet(p, func(reader tablet.Reader) (volumemeta.MemberPage, error) {
		return volumemeta.ListMembers(reader, volumemeta.MemberQuery{Volume: volume.id, Limit: math.MaxInt})
	}).Members
}

// beginMove selects members of any volumes, also those that another move has selected, as after a change of the leader.
func (p *packingSimulator) beginMove() {
	var members []volumemeta.Member
	for _, volume := range p.listExistingVolumes() {
		members = append(members, p.listMembers(volume)...)
	}
	p.random.Shuffle(len(members), func(left, right int) {
		members[left], members[right] = members[right], members[left]
	})
	if len(members) > 0 && len(p.moves) < maxMoveCount {
		p.moves = append(p.moves, p.planMove(members[:min(len(members), 1+p.random.IntN(maxRowMemberCount))]))
	}
}

func (p *packingSimulator) planMove(members []volumemeta.Member) *packingMove {
	var planned []shard.Member
	for _, member := range members {
		planned = append(planned, shard.Member{Key: member.Key, Length: member.Extent.Length})
	}
	index, err := shard.PlanMovedRow(planned, dataSlotCount, shard.BlockSize)
	require.NoError(p.t, err)
	destination, block := p.reserveRow(volumemeta.PackedVolume, index.Shape.UsedSlots)
	move := &packingMove{destination: destination, targets: slices.Clone(destination.record.Shards)}
	for position, extent := range index.GetExtents(destination.id, block, nil) {
		move.Members = append(move.Members, volumemeta.MovedMember{Member: members[position], NewExtent: extent})
	}
	return move
}

// advanceMove writes a move's row, commits it, or repeats the commit as a leader would that has not learned its
// outcome.
func (p *packingSimulator) advanceMove() {
	if len(p.moves) == 0 {
		return
	}
	move := pickElement(p.random, p.moves)
	block, isFinished := move.Members[0].NewExtent.Block, true
	switch {
	case p.random.IntN(20) == 0:
		p.eventCounts["abandoned move"]++
	case move.isWritten:
		p.commitMove(move)
		isFinished = p.random.IntN(3) > 0
	case move.destination.writeChunksOfRow(move.targets, block):
		move.isWritten, isFinished = true, false
		move.destination.uncommittedRows |= 1 << block
	default:
		p.eventCounts["failed write"]++
	}
	if isFinished {
		move.destination.uncommittedRows &^= 1 << block
		p.moves = slices.DeleteFunc(p.moves, func(other *packingMove) bool { return other == move })
	}
}

func (p *packingSimulator) commitMove(move *packingMove) {
	var result volumemeta.MoveResult
	err := p.updateTablet(func(transaction *tablet.Transaction) (err error) {
		result, err = volumemeta.CommitMove(transaction, move.Move)
		return err
	})
	switch kind := errkind.GetKind(err); {
	case kind == shard.ErrSealed:
		p.eventCounts["sealed destination"]++
	case move.isCommitted && kind == shard.ErrReused:
		p.eventCounts["repeated commit"]++
	default:
		require.NoError(p.t, err)
		move.isCommitted = true
		p.countMoveEvents(move, result)
	}
	p.loadRows()
}

func (p *packingSimulator) countMoveEvents(move *packingMove, result volumemeta.MoveResult) {
	p.eventCounts["moved member"] += result.MovedCount
	p.eventCounts["member dead from the start"] += len(move.Members) - result.MovedCount
	if result.MovedCount == 0 {
		p.eventCounts["row dead from the start"]++
	}
	for _, id := range result.Volumes[1:] {
		if id.IsPacked() {
			p.eventCounts["compacted member"]++
		}
		if p.getVolume(id).record.Operation != nil {
			p.eventCounts["source with an operation"]++
		}
	}
}

// requireVolumesDrain ends the faults, and requires every volume to be deleted once its members have moved or been
// deleted.
func (p *packingSimulator) requireVolumesDrain() {
	for len(p.readers) > 0 {
		p.releasePin()
	}
	sources := p.listExistingVolumes()
	for _, volume := range sources {
		volume.recoverCluster()
		p.commitVolumeSteps(volume)
	}
	for _, volume := range sources {
		for members := range slices.Chunk(p.listMembers(volume), maxRowMemberCount) {
			move := p.planMove(members)
			require.True(p.t, move.destination.writeChunksOfRow(move.targets, move.Members[0].NewExtent.Block))
			p.commitMove(move)
		}
	}
	p.requireDeletion(sources)
	for key := range p.contents {
		p.deleteKey(key)
	}
	p.requireDeletion(p.volumes)
}

func (p *packingSimulator) requireDeletion(volumes []*tabletVolume) {
	p.collectGarbageBefore(p.leader.GetClock().GetTime())
	for _, volume := range volumes {
		if !volume.isDeleted {
			volume.now = volume.now.Add(scrubInterval + time.Second)
			volume.runUntil(planner.Wait)
			require.True(p.t, volume.isDeleted, "volume %s keeps rows %b", volume.id, volume.liveRows)
			p.commitVolumeSteps(volume)
		}
	}
	p.loadRows()
}
