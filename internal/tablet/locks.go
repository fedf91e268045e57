package tablet

import (
	"context"
	"sync"
)

// keyLocks is a set of named, first-in first-out mutexes whose waiters can be cancelled.
type keyLocks struct {
	mutex sync.Mutex
	locks map[string]*keyLock
}

type keyLock struct {
	holder    chan struct{}
	userCount int
}

func (locks *keyLocks) acquireLock(ctx context.Context, key string) (release func(), err error) {
	lock := locks.addUsers(key, 1)
	select {
	case lock.holder <- struct{}{}:
		return func() {
			<-lock.holder
			locks.addUsers(key, -1)
		}, nil
	case <-ctx.Done():
		locks.addUsers(key, -1)
		return nil, ctx.Err()
	}
}

// addUsers creates a lock for its first user, and deletes it after its last.
func (locks *keyLocks) addUsers(key string, delta int) *keyLock {
	locks.mutex.Lock()
	defer locks.mutex.Unlock()
	lock := locks.locks[key]
	if lock == nil {
		if locks.locks == nil {
			locks.locks = map[string]*keyLock{}
		}
		lock = &keyLock{holder: make(chan struct{}, 1)}
		locks.locks[key] = lock
	}
	lock.userCount += delta
	if lock.userCount == 0 {
		delete(locks.locks, key)
	}
	return lock
}

// KeyQueue serializes a client's operations that would conflict in a tablet. Its zero value is ready for use.
type KeyQueue struct{ locks keyLocks }

// RunInOrder runs operation once the earlier calls with the same key have returned.
func (queue *KeyQueue) RunInOrder(ctx context.Context, key string, operation func() error) error {
	release, err := queue.locks.acquireLock(ctx, key)
	if err != nil {
		return err
	}
	defer release()
	return operation()
}
