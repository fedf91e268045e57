package object

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"

	"restripe/internal/cluster"
	"restripe/internal/controller"
	"restripe/internal/metadata"
	"restripe/internal/rpc"
	"restripe/internal/shard"
	"restripe/internal/tablet"
)

const (
	// reservationRows is the size of a reservation in full rows. Blocks that go unused stay holes.
	reservationRows = 4
	// maxReservations bounds the unused ranges that a gateway keeps per tablet.
	maxReservations = 4 * controller.OpenVolumeTarget
)

// reservationPool holds the reserved blocks that this gateway has not used yet.
type reservationPool struct {
	cluster *cluster.Client
	mutex   sync.Mutex
	unused  map[tablet.ID][]*controller.Reservation
}

func newReservationPool(client *cluster.Client) *reservationPool {
	return &reservationPool{cluster: client, unused: map[tablet.ID][]*controller.Reservation{}}
}

// takeBlocks returns blockCount blocks that nobody has written or will write, in a volume that has no shard
// on the avoided nodes.
func (pool *reservationPool) takeBlocks(ctx context.Context, id tablet.ID, blockCount int64, avoided []rpc.NodeID) (*metadata.Volume, shard.Range, error) {
	if volume, blocks := pool.takeUnusedBlocks(id, blockCount, avoided); volume != nil {
		return volume, blocks, nil
	}
	request := controller.ReservationRequest{
		BlockCount: max(blockCount, reservationRows*pool.cluster.GetMap().Settings.ChunkSize/shard.BlockSize), Avoided: avoided,
	}
	reservation, err := controller.ReserveBlocks.Call(ctx, pool.cluster.Router, id, request)
	if err != nil {
		return nil, shard.Range{}, err
	}
	pool.cluster.SyncMapForVolume(ctx, &reservation.Volume)
	blocks := consumeBlocks(&reservation, blockCount)
	pool.mutex.Lock()
	defer pool.mutex.Unlock()
	unused := pool.unused[id]
	pool.unused[id] = append(unused[max(0, len(unused)+1-maxReservations):], &reservation)
	return &reservation.Volume, blocks, nil
}

// takeUnusedBlocks returns nil if no reservation fits, and at times while the gateway has too few to spread its rows.
func (pool *reservationPool) takeUnusedBlocks(id tablet.ID, blockCount int64, avoided []rpc.NodeID) (*metadata.Volume, shard.Range) {
	clusterMap := pool.cluster.GetMap()
	pool.mutex.Lock()
	defer pool.mutex.Unlock()
	pool.unused[id] = slices.DeleteFunc(pool.unused[id], func(reservation *controller.Reservation) bool {
		return reservation.Blocks.Count == 0 || slices.ContainsFunc(reservation.Volume.Shards, func(entry metadata.Shard) bool {
			return !clusterMap.IsShardHealthy(entry)
		})
	})
	fitting := slices.DeleteFunc(slices.Clone(pool.unused[id]), func(reservation *controller.Reservation) bool {
		return reservation.Blocks.Count < blockCount || slices.ContainsFunc(reservation.Volume.Shards, func(entry metadata.Shard) bool {
			return slices.Contains(avoided, entry.Node)
		})
	})
	if len(fitting) == 0 || len(avoided) == 0 && rand.IntN(controller.OpenVolumeTarget) >= len(fitting) {
		return nil, shard.Range{}
	}
	reservation := fitting[rand.IntN(len(fitting))]
	return &reservation.Volume, consumeBlocks(reservation, blockCount)
}

func consumeBlocks(reservation *controller.Reservation, blockCount int64) shard.Range {
	blocks := shard.Range{Start: reservation.Blocks.Start, Count: blockCount}
	reservation.Blocks = shard.Range{Start: blocks.GetEnd(), Count: reservation.Blocks.Count - blockCount}
	return blocks
}

// dropReservations forgets all reservations in a tablet. Whatever sealed one volume has usually sealed more.
func (pool *reservationPool) dropReservations(id tablet.ID) {
	pool.mutex.Lock()
	defer pool.mutex.Unlock()
	delete(pool.unused, id)
}
