package storage

import (
	"sync"

	lru "github.com/hashicorp/golang-lru/v2"

	"restripe/internal/base/errkind"
	"restripe/internal/shard"
)

const fenceCapacity = 1 << 15

// fence refuses late writes to sealed volumes and deleted shards. Such writes are harmless, because no
// record will ever point at them, but they would leak space until the next audit. It is therefore enough
// to remember recent fences in memory.
type fence struct {
	sealedVolumes *lru.Cache[shard.VolumeID, struct{}]
	deletedShards *lru.Cache[shard.ID, struct{}]
	// A write holds its volume's lock for reading, so raising a fence waits for the writes in flight.
	locks [251]sync.RWMutex
}

func newFence() *fence {
	sealedVolumes, _ := lru.New[shard.VolumeID, struct{}](fenceCapacity)
	deletedShards, _ := lru.New[shard.ID, struct{}](fenceCapacity)
	return &fence{sealedVolumes: sealedVolumes, deletedShards: deletedShards}
}

func (fence *fence) getLock(volume shard.VolumeID) *sync.RWMutex {
	return &fence.locks[uint64(volume)%uint64(len(fence.locks))]
}

func (fence *fence) runWrite(id shard.ID, isNewRow bool, write func() error) error {
	lock := fence.getLock(id.Volume)
	lock.RLock()
	defer lock.RUnlock()
	if isNewRow && fence.sealedVolumes.Contains(id.Volume) {
		return shard.ErrSealed.Errorf("volume %s is sealed", id.Volume)
	}
	if fence.deletedShards.Contains(id) {
		return errkind.Conflict.Errorf("shard %s has been deleted", id)
	}
	return write()
}

func (fence *fence) raiseFence(id shard.ID, isDeleted bool) {
	lock := fence.getLock(id.Volume)
	lock.Lock()
	defer lock.Unlock()
	fence.sealedVolumes.Add(id.Volume, struct{}{})
	if isDeleted {
		fence.deletedShards.Add(id, struct{}{})
	}
}
