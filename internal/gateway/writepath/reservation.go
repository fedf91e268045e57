package writepath

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"
	"weak"

	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/cluster/mapclient"
	"restripe/internal/control/volumeapi"
	"restripe/internal/erasure"
	"restripe/internal/metadata"
	"restripe/internal/metadata/volumemeta"
	"restripe/internal/shard"
	"restripe/internal/tablet"
)

const (
	// reservationRows is the size of a reservation in full rows. Blocks that go unused stay holes.
	reservationRows = 4
	// A reservation has at most 1/minReservationsPerVolume of a volume, or else one row. Unused blocks would otherwise
	// leave small volumes so sparse that compaction copies them.
	minReservationsPerVolume = 64
	// maxSharingDelay keeps a call that waits for an election from delaying the refusal of others.
	maxSharingDelay = 200 * time.Millisecond
	// maxReservations bounds the unused ranges that a gateway keeps per tablet and volume kind. It asks for further ones
	// until it has one in each of the tablet's open volumes, or maxSpreadCount.
	maxReservations = 2 * maxSpreadCount
	maxSpreadCount  = 16
)

// reservationPool holds the reserved blocks that this gateway has not used yet.
type reservationPool struct {
	cluster *mapclient.Client
	mutex   sync.Mutex
	unused  map[reservationKey][]*heldReservation
	// usedBlockCounts holds the blocks that rows have taken since the last call for a reservation.
	usedBlockCounts map[reservationKey]int64
	// lastCalls holds a channel that is closed when the latest running call for several rows ends.
	lastCalls map[reservationKey]chan struct{}
}

type reservationKey struct {
	tabletID   tablet.ID
	volumeKind volumemeta.VolumeKind
}

type heldReservation struct {
	volumeapi.Reservation
	receivedAt time.Time
	// policy is the profile that the cohorts of the volume had at receivedAt.
	policy erasure.Profile
	// hadTargetRank is Map.HasTargetRank at receivedAt. It is false if the allocator could not satisfy the joined racks.
	hadTargetRank bool
	// checkedMap is the latest map under which isUsable has held. It is weak, because an idle pool would keep it alive.
	checkedMap weak.Pointer[cluster.Map]
}

// isOutdated reports whether a collection or a wave is about to seal the volume, whose row would then be written twice.
func (held *heldReservation) isOutdated(clusterMap *cluster.Map) bool {
	return held.Volume.CreationCollectionEpoch < clusterMap.CollectionEpoch ||
		held.Volume.CreationWave < clusterMap.Wave.ID &&
			clusterMap.GetPolicyProfile(held.Volume.ListSlotNodes()) != held.policy
}

// isUsable reports whether the reservation's volume takes a row, with full protection, under clusterMap.
func (held *heldReservation) isUsable(clusterMap *cluster.Map) bool {
	if held.checkedMap.Value() == clusterMap {
		return true
	}
	isUnhealthy := func(entry volumemeta.Shard) bool { return !clusterMap.IsShardHealthy(entry) }
	isProtected := clusterMap.HasTargetRank(&held.Volume) ||
		!held.hadTargetRank && clusterMap.SurvivesFailureDomain(&held.Volume)
	if slices.ContainsFunc(held.Volume.Shards, isUnhealthy) || !isProtected || held.isOutdated(clusterMap) {
		return false
	}
	held.checkedMap = weak.Make(clusterMap)
	return true
}

func newReservationPool(client *mapclient.Client) *reservationPool {
	return &reservationPool{
		cluster: client, unused: map[reservationKey][]*heldReservation{},
		usedBlockCounts: map[reservationKey]int64{}, lastCalls: map[reservationKey]chan struct{}{},
	}
}

// takeBlocks returns blockCount blocks that nobody has written or will write, in a volume that has no shard
// on the avoided nodes.
func (pool *reservationPool) takeBlocks(
	ctx context.Context, key reservationKey, blockCount int64, avoided []topology.NodeID,
) (*volumemeta.Volume, shard.Range, error) {
	if volume, blocks := pool.takeUnusedBlocks(key, blockCount, avoided, len(avoided) == 0); volume != nil {
		return volume, blocks, nil
	}
	reservedCount := getReservationBlocks(pool.cluster.GetMap().Settings, key.volumeKind, blockCount)
	isShareable := reservedCount > blockCount
	// The rows that arrive during a call first try to share its result, so that few reserved blocks stay unused.
	if running := pool.getRunningCall(key); running != nil && isShareable {
		select {
		case <-running:
		case <-time.After(maxSharingDelay):
		}
		if volume, blocks := pool.takeUnusedBlocks(key, blockCount, avoided, false); volume != nil {
			return volume, blocks, nil
		}
	}
	if isShareable {
		defer pool.startCall(key)()
	}
	request := volumeapi.ReservationRequest{BlockCount: reservedCount, Avoided: avoided, Kind: key.volumeKind}
	request.UsedBlockCount = pool.takeUsedBlockCount(key) + blockCount
	reservation, err := volumeapi.ReserveBlocks.Call(ctx, pool.cluster.Router, key.tabletID, request)
	if err != nil {
		return nil, shard.Range{}, err
	}
	pool.cluster.SyncMapForVolume(ctx, &reservation.Volume)
	blocks := consumeBlocks(&reservation, blockCount)
	clusterMap := pool.cluster.GetMap()
	policy := clusterMap.GetPolicyProfile(reservation.Volume.ListSlotNodes())
	hadTargetRank := clusterMap.HasTargetRank(&reservation.Volume)
	pool.mutex.Lock()
	defer pool.mutex.Unlock()
	unused := pool.unused[key]
	pool.unused[key] = append(unused[max(0, len(unused)+1-maxReservations):],
		&heldReservation{Reservation: reservation, receivedAt: time.Now(), policy: policy, hadTargetRank: hadTargetRank})
	return &reservation.Volume, blocks, nil
}

// getReservationBlocks returns the size of the reservation that a row of rowBlocks blocks causes.
func getReservationBlocks(settings metadata.Settings, kind volumemeta.VolumeKind, rowBlocks int64) int64 {
	maxBlocks := settings.VolumeSize / int64(settings.Code.DataSlots) / minReservationsPerVolume / shard.BlockSize
	if kind == volumemeta.StagingVolume {
		// Staged rows may use one data slot, so the same object bytes take more blocks. Packing moves them anyway.
		return max(reservationRows*rowBlocks, min(reservationRows*settings.GetRowSize()/shard.BlockSize, maxBlocks))
	}
	return max(1, min(reservationRows*settings.ChunkSize/shard.BlockSize, maxBlocks)/rowBlocks) * rowBlocks
}

func (pool *reservationPool) takeUsedBlockCount(key reservationKey) int64 {
	pool.mutex.Lock()
	defer pool.mutex.Unlock()
	defer delete(pool.usedBlockCounts, key)
	return pool.usedBlockCounts[key]
}

func (pool *reservationPool) getRunningCall(key reservationKey) <-chan struct{} {
	pool.mutex.Lock()
	defer pool.mutex.Unlock()
	return pool.lastCalls[key]
}

func (pool *reservationPool) startCall(key reservationKey) (finish func()) {
	ended := make(chan struct{})
	pool.mutex.Lock()
	defer pool.mutex.Unlock()
	pool.lastCalls[key] = ended
	return func() {
		pool.mutex.Lock()
		defer pool.mutex.Unlock()
		close(ended)
		if pool.lastCalls[key] == ended {
			delete(pool.lastCalls, key)
		}
	}
}

// takeUnusedBlocks returns nil if no reservation fits. With isSpreading it does so at times while the gateway
// has too few to spread its rows.
func (pool *reservationPool) takeUnusedBlocks(
	key reservationKey, blockCount int64, avoided []topology.NodeID, isSpreading bool,
) (*volumemeta.Volume, shard.Range) {
	clusterMap := pool.cluster.GetMap()
	pool.mutex.Lock()
	defer pool.mutex.Unlock()
	pool.unused[key] = slices.DeleteFunc(pool.unused[key], func(reservation *heldReservation) bool {
		return reservation.Blocks.Count == 0 || !reservation.isUsable(clusterMap)
	})
	fitting := slices.DeleteFunc(slices.Clone(pool.unused[key]), func(reservation *heldReservation) bool {
		return reservation.Blocks.Count < blockCount ||
			slices.ContainsFunc(reservation.Volume.Shards, func(entry volumemeta.Shard) bool {
				return slices.Contains(avoided, entry.Node)
			})
	})
	if len(fitting) == 0 {
		return nil, shard.Range{}
	}
	spreadCount := min(fitting[len(fitting)-1].OpenTarget, maxSpreadCount)
	if isSpreading && spreadCount > 0 && rand.IntN(spreadCount) >= len(fitting) {
		return nil, shard.Range{}
	}
	pool.usedBlockCounts[key] += blockCount
	reservation := fitting[rand.IntN(len(fitting))]
	return &reservation.Volume, consumeBlocks(&reservation.Reservation, blockCount)
}

func consumeBlocks(reservation *volumeapi.Reservation, blockCount int64) shard.Range {
	blocks := shard.Range{Start: reservation.Blocks.Start, Count: blockCount}
	reservation.Blocks = shard.Range{Start: blocks.GetEnd(), Count: reservation.Blocks.Count - blockCount}
	return blocks
}

// dropReservations forgets the reservations of key that were received by takenAt, when a row took blocks of a
// volume that has turned out to be sealed. Whatever sealed it has usually sealed the others of that time.
func (pool *reservationPool) dropReservations(key reservationKey, takenAt time.Time) {
	pool.mutex.Lock()
	defer pool.mutex.Unlock()
	pool.unused[key] = slices.DeleteFunc(
		pool.unused[key], func(held *heldReservation) bool { return !held.receivedAt.After(takenAt) })
}
