package storage

import (
	"context"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"restripe/internal/base/errkind"
	"restripe/internal/base/qos"
	"restripe/internal/rpc"
)

const (
	admitMethod   rpc.Method[admissionRequest, buildTicket] = "storage.Admit"
	declineMethod rpc.Method[buildTicket, struct{}]         = "storage.Decline"

	// A node's load is the number of its unfinished transfers, so a piece that waits for one slow source does not keep
	// the node from receiving others. It admits a piece while its load is below maxLoad; see journal/build-scheduling.md.
	maxLoad = 32
	// Under a low cap each transfer gets minTransferRate bytes per second, down to a load of minLoad. More transfers would
	// only add connections and checks, and lengthen the pieces that a failure repeats; see journal/scale-machines.md.
	minLoad         = 4
	minTransferRate = 40_000
	// outputLoad stands for the writes of a piece, and pieceLoad for all transfers of one that has no plan yet.
	outputLoad = 2
	pieceLoad  = 8
	// A node that is backing off admits a piece only while those that it builds have fewer blocks per shard than this.
	maxBackoffBlocks = MaxPieceBlocks / 2
	// ticketTimeout frees the load of a ticket whose holder neither uses nor declines it.
	ticketTimeout = 500 * time.Millisecond
	// maxPrecedence is the waiting time that priority 1 is worth, so a lower priority cannot starve.
	maxPrecedence = time.Minute
)

// buildTicket is a node's offer to compute one piece. It only balances load: a build without a valid ticket runs too.
type buildTicket uint64

// admissionRequest asks for a ticket. Its Priority is from 0 to 1.
type admissionRequest struct {
	Class    qos.Class
	Priority float64
}

type ticketWaiter struct {
	// queuedAt is the time of arrival less the precedence.
	queuedAt time.Time
	ticket   chan buildTicket
}

// admission is where the builds of all tablets meet. Each asks all nodes that could compute its next piece, and
// takes the first that has room, so the work flows to the nodes with the least backlog.
type admission struct {
	isBackingOff func() bool

	mutex   sync.Mutex
	loads   [qos.ClassCount]int
	waiters [qos.ClassCount][]ticketWaiter
	// buildingBlocks holds the blocks per shard of the running pieces. A ticket counts as maxBackoffBlocks.
	buildingBlocks [qos.ClassCount]int64
	// tickets holds the class of each ticket that has been issued and not yet used.
	tickets map[buildTicket]qos.Class
	// convertsDuringRepair is true if the link has room for the caps of both classes.
	convertsDuringRepair bool
	// capRates holds the cap of each class in bytes per second, or 0 for none.
	capRates [qos.ClassCount]float64
}

// loadShare is the part of a node's load that one call has added and not yet removed. A nil share is empty.
type loadShare struct {
	admission *admission
	class     qos.Class
	// load is guarded by the mutex of admission.
	load int
}

// addLoad ignores the classes that run no builds.
func (a *admission) addLoad(class qos.Class, load int) *loadShare {
	if class != qos.ClassRepair && class != qos.ClassConversion {
		return nil
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.loads[class] += load
	return &loadShare{a, class, load}
}

// reduceLoad removes at most what is left of the share.
func (share *loadShare) reduceLoad(load int) {
	if share == nil {
		return
	}
	share.admission.mutex.Lock()
	defer share.admission.mutex.Unlock()
	load = min(load, share.load)
	share.load -= load
	share.admission.loads[share.class] -= load
	share.admission.issueTicketsLocked()
}

func (share *loadShare) removeLoad() { share.reduceLoad(math.MaxInt) }

// addPiece counts a running piece until removePiece is called.
func (a *admission) addPiece(class qos.Class, blockCount int64) (removePiece func()) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.buildingBlocks[class] += blockCount
	return func() {
		a.mutex.Lock()
		defer a.mutex.Unlock()
		a.buildingBlocks[class] -= blockCount
		a.issueTicketsLocked()
	}
}

// hasRoomLocked admits no conversion that would slow a repair.
func (a *admission) hasRoomLocked(class qos.Class) bool {
	return a.loads[class] < a.getLoadLimitLocked(class) && (class == qos.ClassRepair || a.convertsDuringRepair || a.loads[qos.ClassRepair] == 0) &&
		(a.buildingBlocks[class] < maxBackoffBlocks || !a.isBackingOff())
}

func (a *admission) getLoadLimitLocked(class qos.Class) int {
	if a.capRates[class] == 0 {
		return maxLoad
	}
	return int(min(max(a.capRates[class]/minTransferRate, minLoad), maxLoad))
}

func (a *admission) issueTicketsLocked() {
	for _, class := range []qos.Class{qos.ClassRepair, qos.ClassConversion} {
		for len(a.waiters[class]) > 0 && a.hasRoomLocked(class) {
			ticket := buildTicket(rand.Uint64() | 1)
			a.tickets[ticket] = class
			a.loads[class] += pieceLoad
			a.buildingBlocks[class] += maxBackoffBlocks
			a.waiters[class][0].ticket <- ticket
			a.waiters[class] = a.waiters[class][1:]
			time.AfterFunc(ticketTimeout, func() { a.releaseTicket(ticket) })
		}
	}
}

func (a *admission) releaseTicket(ticket buildTicket) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if class, exists := a.tickets[ticket]; exists {
		delete(a.tickets, ticket)
		a.loads[class] -= pieceLoad
		a.buildingBlocks[class] -= maxBackoffBlocks
		a.issueTicketsLocked()
	}
}

// waitForTicket serves the callers of one class by priority, and then in the order of their arrival.
func (a *admission) waitForTicket(ctx context.Context, request admissionRequest) (buildTicket, error) {
	class := request.Class
	if class != qos.ClassRepair && class != qos.ClassConversion {
		return 0, errkind.Invalid.Errorf("a build has class %d, expected repair or conversion", class)
	}
	waiter := ticketWaiter{time.Now().Add(-time.Duration(request.Priority * float64(maxPrecedence))), make(chan buildTicket, 1)}
	a.mutex.Lock()
	a.waiters[class] = append(a.waiters[class], waiter)
	slices.SortStableFunc(a.waiters[class], func(left, right ticketWaiter) int { return left.queuedAt.Compare(right.queuedAt) })
	a.issueTicketsLocked()
	a.mutex.Unlock()
	select {
	case ticket := <-waiter.ticket:
		return ticket, nil
	case <-ctx.Done():
	}
	a.mutex.Lock()
	a.waiters[class] = slices.DeleteFunc(a.waiters[class], func(other ticketWaiter) bool { return other == waiter })
	a.mutex.Unlock()
	if len(waiter.ticket) > 0 {
		a.releaseTicket(<-waiter.ticket)
	}
	return 0, context.Cause(ctx)
}

func (a *admission) setCaps(conversionCap, repairCap, linkBytesPerSecond float64) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.convertsDuringRepair = conversionCap+repairCap <= 1
	for class, share := range map[qos.Class]float64{qos.ClassConversion: conversionCap, qos.ClassRepair: repairCap} {
		if a.capRates[class] = 0; share < 1 {
			a.capRates[class] = share * linkBytesPerSecond
		}
	}
	a.issueTicketsLocked()
}

func (service *Service) registerAdmission(server *rpc.Server) {
	service.admission.tickets, service.admission.isBackingOff = map[buildTicket]qos.Class{}, service.scheduler.HasClients
	admitMethod.Handle(server, func(ctx context.Context, request admissionRequest) (buildTicket, error) {
		if err := service.disk.checkDisk(ctx); err != nil {
			return 0, err
		}
		return service.admission.waitForTicket(ctx, request)
	})
	declineMethod.Handle(server, func(_ context.Context, ticket buildTicket) (struct{}, error) {
		service.admission.releaseTicket(ticket)
		return struct{}{}, nil
	})
}
