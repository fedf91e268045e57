package storage

import (
	"sync"

	lru "github.com/hashicorp/golang-lru/v2"

	"restripe/internal/base/errkind"
	"restripe/internal/shard"
)

const fenceCapacity = 1 << 15

// errBuildEnded refuses a job's write to a shard that is complete. The job may hold rows that have been punched since.
const errBuildEnded errkind.Kind = "build ended"

// writeKind selects the fences that apply to a write.
type writeKind uint8

const (
	newRowWrite writeKind = iota
	jobWrite
	// holeWrite stores blocks in a committed shard that its build could not decode.
	holeWrite
)

// fenceLevel includes the lower levels.
type fenceLevel uint8

const (
	volumeSealed fenceLevel = iota
	shardBuilt
	shardDeleted
)

// fence refuses late writes to sealed volumes, and to complete or deleted shards. No record will ever point at such a
// write, but its bytes would stay until the next audit. One follows every restart, so it is enough to remember recent
// fences in memory.
type fence struct {
	sealedVolumes *lru.Cache[shard.VolumeID, struct{}]
	builtShards   *lru.Cache[shard.ID, struct{}]
	deletedShards *lru.Cache[shard.ID, struct{}]
	// A write holds its volume's lock for reading, so raising a fence waits for the writes in flight.
	locks [251]sync.RWMutex
}

func newFence() *fence {
	sealedVolumes, _ := lru.New[shard.VolumeID, struct{}](fenceCapacity)
	deletedShards, _ := lru.New[shard.ID, struct{}](fenceCapacity)
	builtShards, _ := lru.New[shard.ID, struct{}](fenceCapacity)
	return &fence{sealedVolumes: sealedVolumes, builtShards: builtShards, deletedShards: deletedShards}
}

func (fence *fence) getLock(volume shard.VolumeID) *sync.RWMutex {
	return &fence.locks[uint64(volume)%uint64(len(fence.locks))]
}

func (fence *fence) runWrite(id shard.ID, kind writeKind, write func() error) error {
	lock := fence.getLock(id.Volume)
	lock.RLock()
	defer lock.RUnlock()
	if kind == newRowWrite && fence.sealedVolumes.Contains(id.Volume) {
		return shard.ErrSealed.Errorf("volume %s is sealed", id.Volume)
	}
	if fence.deletedShards.Contains(id) {
		return errkind.Conflict.Errorf("shard %s has been deleted", id)
	}
	if kind == jobWrite && fence.builtShards.Contains(id) {
		return errBuildEnded.Errorf("the build of shard %s has ended", id)
	}
	return write()
}

func (fence *fence) raiseFence(id shard.ID, level fenceLevel) {
	lock := fence.getLock(id.Volume)
	lock.Lock()
	defer lock.Unlock()
	fence.sealedVolumes.Add(id.Volume, struct{}{})
	switch level {
	case shardBuilt:
		fence.builtShards.Add(id, struct{}{})
	case shardDeleted:
		fence.deletedShards.Add(id, struct{}{})
	}
}
