package volumeindex

import (
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"restripe/internal/shard"
)

// moveTracker holds what decisions need to know of the running row moves. It is safe for concurrent use, and its zero
// value has no move.
type moveTracker struct {
	movingEpoch atomic.Uint64

	mutex sync.Mutex
	// destinations counts the running moves into each volume that has any.
	destinations map[shard.VolumeID]int
}

// GetMovingEpoch returns planner.Environment.MovingEpoch.
func (moves *moveTracker) GetMovingEpoch() uint64 { return moves.movingEpoch.Load() }

// SetMovingEpoch takes the collection epoch whose moves begin, or 0 once they have ended.
func (moves *moveTracker) SetMovingEpoch(epoch uint64) { moves.movingEpoch.Store(epoch) }

// TrackDestination counts a move into the volume until endMove is called.
func (moves *moveTracker) TrackDestination(id shard.VolumeID) (endMove func()) {
	moves.mutex.Lock()
	defer moves.mutex.Unlock()
	if moves.destinations == nil {
		moves.destinations = map[shard.VolumeID]int{}
	}
	moves.destinations[id]++
	return func() {
		moves.mutex.Lock()
		defer moves.mutex.Unlock()
		moves.destinations[id]--
		if moves.destinations[id] == 0 {
			delete(moves.destinations, id)
		}
	}
}

// listDestinations returns the volumes into which rows are being moved.
func (moves *moveTracker) listDestinations() []shard.VolumeID {
	moves.mutex.Lock()
	defer moves.mutex.Unlock()
	return slices.Collect(maps.Keys(moves.destinations))
}
