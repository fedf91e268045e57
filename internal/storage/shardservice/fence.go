package shardservice

import (
	"cmp"
	"sync"
	"sync/atomic"

	lru "github.com/hashicorp/golang-lru/v2"

	"restripe/internal/base/errkind"
	"restripe/internal/base/qos"
	"restripe/internal/shard"
	"restripe/internal/storage"
)

const fenceCapacity = 1 << 15

// errBuildEnded refuses a job's write to a shard that is complete, and any rebuild of freed blocks. The writer may hold
// rows that have been punched since.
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

// fence refuses late writes to sealed volumes, to complete or deleted shards, and to freed blocks that may be rebuilt.
// No record will ever point at such a write, but its bytes would stay. An audit, a trim or a sweep raises each fence
// again after a restart, so it is enough to remember recent fences in memory.
type fence struct {
	sealedVolumes *lru.Cache[shard.VolumeID, struct{}]
	builtShards   *lru.Cache[shard.ID, struct{}]
	deletedShards *lru.Cache[shard.ID, struct{}]
	// freedBlocks has the punched blocks of PunchPendingShard and PunchRewritableShard.
	freedBlocks *lru.Cache[shard.ID, shard.Ranges]
	// generation is the highest that AnnounceGeneration has set in generationEpoch, a restore epoch.
	generation      atomic.Uint64
	generationEpoch uint32
	generationMutex sync.Mutex
	// A write holds its volume's lock for reading, so raising a fence waits for the writes in flight.
	locks [251]sync.RWMutex
}

func newFence() *fence {
	sealedVolumes, _ := lru.New[shard.VolumeID, struct{}](fenceCapacity)
	deletedShards, _ := lru.New[shard.ID, struct{}](fenceCapacity)
	builtShards, _ := lru.New[shard.ID, struct{}](fenceCapacity)
	freedBlocks, _ := lru.New[shard.ID, shard.Ranges](fenceCapacity)
	return &fence{
		sealedVolumes: sealedVolumes,
		builtShards:   builtShards,
		deletedShards: deletedShards,
		freedBlocks:   freedBlocks,
	}
}

func (fence *fence) getLock(volume shard.VolumeID) *sync.RWMutex {
	return &fence.locks[uint64(volume)%uint64(len(fence.locks))]
}

func (fence *fence) runWrite(id shard.ID, kind writeKind, ranges shard.Ranges, write func() error) error {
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
	if kind != newRowWrite {
		if freed, _ := fence.freedBlocks.Peek(id); len(freed) > 0 && len(ranges.IntersectRanges(freed)) > 0 {
			return errBuildEnded.Errorf("the write to shard %s includes blocks that have been freed", id)
		}
	}
	return write()
}

func (fence *fence) addFreedBlocks(id shard.ID, ranges shard.Ranges) {
	lock := fence.getLock(id.Volume)
	lock.Lock()
	defer lock.Unlock()
	freed, _ := fence.freedBlocks.Peek(id)
	fence.freedBlocks.Add(id, freed.AddRanges(ranges))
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
		fence.freedBlocks.Remove(id)
	}
}

// setGeneration returns once the writes that have been admitted under another generation have ended. Only a
// restore lowers the generation, so any other lower value is from a late call.
func (fence *fence) setGeneration(restoreEpoch uint32, generation uint64) {
	fence.generationMutex.Lock()
	defer fence.generationMutex.Unlock()
	if cmp.Or(cmp.Compare(restoreEpoch, fence.generationEpoch), cmp.Compare(generation, fence.generation.Load())) <= 0 {
		return
	}
	fence.generationEpoch = restoreEpoch
	fence.generation.Store(generation)
	for index := range fence.locks {
		fence.locks[index].Lock()
		fence.locks[index].Unlock() //nolint:staticcheck // The lock only waits for its readers.
	}
}

func getWriteKind(request storage.WriteRequest, class qos.Class) writeKind {
	switch {
	case class == qos.ClassClient || class == qos.ClassPacking:
		return newRowWrite
	case request.IsJob:
		return jobWrite
	default:
		return holeWrite
	}
}

// refuseStaleCreation must run within fence.runWrite.
func (service *Service) refuseStaleCreation(id shard.ID, generation uint64) error {
	requiredGeneration := service.fence.generation.Load()
	if generation == 0 || generation >= requiredGeneration {
		return nil
	}
	if exists, err := service.store.HasShardFile(id); err != nil || exists {
		return err
	}
	return &storage.StaleWriteError{RequiredGeneration: requiredGeneration}
}
