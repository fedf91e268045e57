package shardstore

import (
	"errors"
	"io/fs"
	"sync"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"restripe/internal/shard"
)

// maxIdleHandleCount bounds the descriptors that stay open while no operation uses them.
const maxIdleHandleCount = 256

var errClosed = errors.New("shard store is closed")

// handle is the state that concurrent operations on one shard share.
type handle struct {
	id shard.ID
	// referenceCount is guarded by handleCache.mutex.
	referenceCount int
	// deletionMutex is held exclusively by Delete, and shared by the operations that use file.
	deletionMutex sync.RWMutex

	openMutex sync.Mutex
	// file is nil until first use. All running writes share it, so each learns of a failed sync.
	file *shardFile
	// isEntryDurable is true once the directory has been synced after file was opened.
	isEntryDurable bool
}

// openFile returns the cached file or opens it. With isForWrite, the file exists durably afterwards.
func (h *handle) openFile(directory Directory, isForWrite bool) (*shardFile, error) {
	h.openMutex.Lock()
	defer h.openMutex.Unlock()
	if h.file != nil {
		// A write to a file that another process has removed, renamed or replaced would be acknowledged and lost.
		if isDetached, err := h.file.IsDetached(); err != nil {
			return nil, err
		} else if isDetached {
			h.closeFile()
		}
	}
	if h.file == nil {
		file, err := directory.OpenFile(GetFileName(h.id), OpenExisting)
		if isForWrite && errors.Is(err, fs.ErrNotExist) {
			file, err = createFile(directory, GetFileName(h.id))
			h.isEntryDurable = err == nil
		}
		if err != nil {
			return nil, err
		}
		h.file = newShardFile(file)
	}
	// An earlier process may have been killed between creating the file and syncing the directory.
	if isForWrite && !h.isEntryDurable {
		if err := directory.Sync(); err != nil {
			return nil, err
		}
		h.isEntryDurable = true
	}
	return h.file, nil
}

// createFile creates a file durably. After a failed sync it removes the file, because a second sync
// could succeed without writing the entry.
func createFile(directory Directory, name string) (File, error) {
	file, err := directory.OpenFile(name, OpenOrCreate)
	if err != nil {
		return nil, err
	}
	if err := directory.Sync(); err != nil {
		return nil, errors.Join(err, file.Close(), directory.RemoveFile(name))
	}
	return file, nil
}

func (h *handle) closeFile() {
	if h.file != nil {
		// Every acknowledged change has been synced, so an error here loses nothing.
		_ = h.file.Close()
	}
	h.file, h.isEntryDurable = nil, false
}

// handleCache gives each shard at most one handle, and closes the least recently used idle ones.
type handleCache struct {
	directory  Directory
	operations sync.WaitGroup

	mutex    sync.Mutex
	isClosed bool
	active   map[shard.ID]*handle
	idle     *simplelru.LRU[shard.ID, *handle]
}

func newHandleCache(directory Directory) *handleCache {
	// NewLRU fails only for a size below 1. The extra element lets releaseHandle evict explicitly.
	idle, _ := simplelru.NewLRU[shard.ID, *handle](maxIdleHandleCount+1, nil)
	return &handleCache{directory: directory, active: map[shard.ID]*handle{}, idle: idle}
}

// runWithFile runs operation on the shard's file, which is not deleted meanwhile. With isForWrite, a missing file is
// created.
func (cache *handleCache) runWithFile(id shard.ID, isForWrite bool, operation func(*shardFile) error) error {
	h, err := cache.acquireHandle(id)
	if err != nil {
		return err
	}
	defer cache.releaseHandle(h)
	h.deletionMutex.RLock()
	defer h.deletionMutex.RUnlock()
	file, err := h.openFile(cache.directory, isForWrite)
	if err != nil {
		return err
	}
	return operation(file)
}

// runExclusively closes the shard's file and runs operation while runWithFile is excluded.
func (cache *handleCache) runExclusively(id shard.ID, operation func() error) error {
	h, err := cache.acquireHandle(id)
	if err != nil {
		return err
	}
	defer cache.releaseHandle(h)
	h.deletionMutex.Lock()
	defer h.deletionMutex.Unlock()
	h.closeFile()
	return operation()
}

func (cache *handleCache) acquireHandle(id shard.ID) (*handle, error) {
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	if cache.isClosed {
		return nil, errClosed
	}
	h := cache.active[id]
	if h == nil {
		h, _ = cache.idle.Peek(id)
		if h == nil {
			h = &handle{id: id}
		}
		cache.idle.Remove(id)
		cache.active[id] = h
	}
	h.referenceCount++
	cache.operations.Add(1)
	return h, nil
}

func (cache *handleCache) releaseHandle(h *handle) {
	defer cache.operations.Done()
	var evicted *handle
	cache.mutex.Lock()
	if h.referenceCount--; h.referenceCount == 0 {
		delete(cache.active, h.id)
		if h.file != nil {
			cache.idle.Add(h.id, h)
		}
		if cache.idle.Len() > maxIdleHandleCount {
			_, evicted, _ = cache.idle.RemoveOldest()
		}
	}
	cache.mutex.Unlock()
	if evicted != nil {
		evicted.closeFile()
	}
}

// closeAll refuses new operations, waits for running ones and closes all files. It returns false if it was called
// before.
func (cache *handleCache) closeAll() bool {
	cache.mutex.Lock()
	wasClosed := cache.isClosed
	cache.isClosed = true
	cache.mutex.Unlock()
	if wasClosed {
		return false
	}
	cache.operations.Wait()
	for _, h := range cache.idle.Values() {
		h.closeFile()
	}
	return true
}
