package storage

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"restripe/internal/errkind"
	"restripe/internal/rpc"
)

const (
	admitMethod   rpc.Method[rpc.Class, buildTicket] = "storage.Admit"
	declineMethod rpc.Method[buildTicket, struct{}]  = "storage.Decline"

	// A node's load is pieceLoad per piece that it computes, plus 1 per read or write that it serves for another
	// builder. It admits a piece while its load is below maxLoad; see journal/build-scheduling.md.
	pieceLoad = 4
	maxLoad   = 16
	// ticketTimeout frees the load of a ticket whose holder neither uses nor declines it.
	ticketTimeout = 500 * time.Millisecond
)

// buildTicket is a node's offer to compute one piece. It only balances load: a build without a valid ticket runs too.
type buildTicket uint64

// admission is where the builds of all tablets meet. Each asks all nodes that could compute its next piece, and
// takes the first that has room, so the work flows to the nodes with the least backlog.
type admission struct {
	mutex   sync.Mutex
	loads   [rpc.ClassCount]int
	waiters [rpc.ClassCount][]chan buildTicket
	// tickets holds the class of each ticket that has been issued and not yet used.
	tickets map[buildTicket]rpc.Class
}

// addLoad adds load to class until the returned function is called.
func (a *admission) addLoad(class rpc.Class, load int) (remove func()) {
	if class != rpc.ClassRepair && class != rpc.ClassConversion {
		return func() {}
	}
	changeLoad := func(difference int) {
		a.mutex.Lock()
		defer a.mutex.Unlock()
		a.loads[class] += difference
		a.issueTicketsLocked()
	}
	changeLoad(load)
	return func() { changeLoad(-load) }
}

// issueTicketsLocked admits no conversion while the node works for a repair.
func (a *admission) issueTicketsLocked() {
	for _, class := range []rpc.Class{rpc.ClassRepair, rpc.ClassConversion} {
		for len(a.waiters[class]) > 0 && a.loads[class] < maxLoad && (class == rpc.ClassRepair || a.loads[rpc.ClassRepair] == 0) {
			ticket := buildTicket(rand.Uint64() | 1)
			a.tickets[ticket] = class
			a.loads[class] += pieceLoad
			a.waiters[class][0] <- ticket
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
		a.issueTicketsLocked()
	}
}

// waitForTicket serves the callers of one class in the order of their arrival.
func (a *admission) waitForTicket(ctx context.Context, class rpc.Class) (buildTicket, error) {
	if class != rpc.ClassRepair && class != rpc.ClassConversion {
		return 0, errkind.Invalid.Errorf("a build has class %d, expected repair or conversion", class)
	}
	waiter := make(chan buildTicket, 1)
	a.mutex.Lock()
	a.waiters[class] = append(a.waiters[class], waiter)
	a.issueTicketsLocked()
	a.mutex.Unlock()
	select {
	case ticket := <-waiter:
		return ticket, nil
	case <-ctx.Done():
	}
	a.mutex.Lock()
	a.waiters[class] = slices.DeleteFunc(a.waiters[class], func(other chan buildTicket) bool { return other == waiter })
	a.mutex.Unlock()
	if len(waiter) > 0 {
		a.releaseTicket(<-waiter)
	}
	return 0, context.Cause(ctx)
}

func (service *Service) registerAdmission(server *rpc.Server) {
	service.admission.tickets = map[buildTicket]rpc.Class{}
	admitMethod.Handle(server, func(ctx context.Context, class rpc.Class) (buildTicket, error) {
		if err := service.disk.checkDisk(ctx); err != nil {
			return 0, err
		}
		return service.admission.waitForTicket(ctx, class)
	})
	declineMethod.Handle(server, func(_ context.Context, ticket buildTicket) (struct{}, error) {
		service.admission.releaseTicket(ticket)
		return struct{}{}, nil
	})
}
