package budget

import (
	"container/list"
	"context"
	"sync"
)

type tenantKey struct{}

// WithTenant returns a context whose waits for a RequestQueue or a Pool take turns with those of other tenants.
func WithTenant(ctx context.Context, name string) context.Context {
	return context.WithValue(ctx, tenantKey{}, name)
}

// getTenant returns "" for a context without a tenant.
func getTenant(ctx context.Context) string {
	name, _ := ctx.Value(tenantKey{}).(string)
	return name
}

// tenant is the state of one tenant in a fairQueue.
type tenant struct {
	name      string
	slotCount int
	// waiters holds a *requestWaiter in each element, the oldest first.
	waiters list.List
	// turn is the tenant's element of fairQueue.turns, or nil if it has no waiter.
	turn *list.Element
}

// fairQueue orders the waiters for slots. The next slot goes to the tenant that holds the fewest, so tenants get equal
// slot time, whatever the number and the duration of their requests. It is not safe for concurrent use.
type fairQueue struct {
	// tenants has those with a slot or a waiter.
	tenants map[string]*tenant
	// turns holds each *tenant with a waiter, the least recently served first.
	turns       list.List
	waiterCount int
}

func (queue *fairQueue) getOrAddTenant(name string) *tenant {
	if queue.tenants[name] == nil {
		queue.tenants[name] = &tenant{name: name}
	}
	return queue.tenants[name]
}

func (queue *fairQueue) removeIfIdle(owner *tenant) {
	if owner.slotCount == 0 && owner.turn == nil {
		delete(queue.tenants, owner.name)
	}
}

func (queue *fairQueue) addWaiter(waiter *requestWaiter) {
	owner := waiter.owner
	waiter.element = owner.waiters.PushBack(waiter)
	queue.waiterCount++
	if owner.turn == nil {
		owner.turn = queue.turns.PushBack(owner)
	}
}

func (queue *fairQueue) removeWaiter(waiter *requestWaiter) {
	owner := waiter.owner
	owner.waiters.Remove(waiter.element)
	waiter.element = nil
	queue.waiterCount--
	if owner.waiters.Len() == 0 {
		queue.turns.Remove(owner.turn)
		owner.turn = nil
	}
	queue.removeIfIdle(owner)
}

// findNextTenant requires a waiter. It visits at most one tenant more than there are slots in use.
func (queue *fairQueue) findNextTenant() (next *tenant) {
	for turn := queue.turns.Front(); turn != nil && (next == nil || next.slotCount > 0); turn = turn.Next() {
		if candidate := turn.Value.(*tenant); next == nil || candidate.slotCount < next.slotCount {
			next = candidate
		}
	}
	return next
}

// takeOldestWaiter ends the turn of owner, which must have a waiter.
func (queue *fairQueue) takeOldestWaiter(owner *tenant) *requestWaiter {
	waiter := owner.waiters.Front().Value.(*requestWaiter)
	queue.turns.MoveToBack(owner.turn)
	queue.removeWaiter(waiter)
	return waiter
}

// findOverflow returns the newest waiter of the longest queue, or nil if that is not longer than the queue of
// newcomer would be with one more waiter.
func (queue *fairQueue) findOverflow(newcomer *tenant) *requestWaiter {
	longest := newcomer
	for turn := queue.turns.Front(); turn != nil; turn = turn.Next() {
		if candidate := turn.Value.(*tenant); candidate.waiters.Len() > longest.waiters.Len() {
			longest = candidate
		}
	}
	if longest.waiters.Len() <= newcomer.waiters.Len()+1 {
		return nil
	}
	return longest.waiters.Back().Value.(*requestWaiter)
}

// turnLocks lets one waiter of each tenant at a time into a FIFO queue, which then serves the tenants in rotation.
type turnLocks struct {
	mutex sync.Mutex
	locks map[string]*turnLock
}

type turnLock struct {
	// token has capacity 1. Go serves the senders that wait for it in order.
	token          chan struct{}
	referenceCount int
}

// runInTurn runs wait once the earlier calls of the tenant of ctx have returned.
func (turns *turnLocks) runInTurn(ctx context.Context, wait func() error) error {
	name := getTenant(ctx)
	if name == "" {
		return wait()
	}
	lock := turns.addReference(name, 1)
	defer turns.addReference(name, -1)
	select {
	case lock.token <- struct{}{}:
		defer func() { <-lock.token }()
		return wait()
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (turns *turnLocks) addReference(name string, delta int) *turnLock {
	turns.mutex.Lock()
	defer turns.mutex.Unlock()
	if turns.locks == nil {
		turns.locks = map[string]*turnLock{}
	}
	lock := turns.locks[name]
	if lock == nil {
		lock = &turnLock{token: make(chan struct{}, 1)}
		turns.locks[name] = lock
	}
	lock.referenceCount += delta
	if lock.referenceCount == 0 {
		delete(turns.locks, name)
	}
	return lock
}
