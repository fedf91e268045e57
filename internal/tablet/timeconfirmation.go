package tablet

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"restripe/internal/base/clock"
	"restripe/internal/base/topology"
	"restripe/internal/base/wakeup"
	"restripe/internal/tablet/transport"
	"restripe/internal/tablet/wire"
)

// The monotonic clock of a suspended machine stops, so its cluster time is behind when it resumes, and nothing on that
// machine shows it. A transaction therefore uses the time only if another machine has confirmed it since the request
// began. That is normally the caller, whose request carries its wall time. Otherwise the transaction waits for a round
// of the clock sampler.

// callerClockKey is the context key of wire.CallRequest.CallerClock.
type callerClockKey struct{}

// timeRequest is a transaction's wait for a successful round that starts after the request.
type timeRequest struct {
	ctx         context.Context
	leader      *Leader
	isConfirmed chan struct{}
}

// clockSampler sets the cluster time of a host in the goroutine runClockSampler.
type clockSampler struct {
	ctx               context.Context
	options           *HostOptions
	clock             *clock.Shared
	transport         *transport.Endpoint
	listDrivers       func() []*driver
	isMachineDeclared func(topology.Peer) bool

	signal wakeup.Signal
	// callLocks allows one call per peer, so that frequent rounds do not accumulate calls to a paused peer.
	callLocks keyLocks
	// hasOtherMachines means that the last successful round has read a clock on another machine.
	hasOtherMachines atomic.Bool

	mutex sync.Mutex
	// requests have arrived since the start of the last round.
	requests []timeRequest
}

func (sampler *clockSampler) takeRequests() []timeRequest {
	sampler.mutex.Lock()
	defer sampler.mutex.Unlock()
	requests := sampler.requests
	sampler.requests = nil
	return requests
}

// isConfirmedByCaller reports whether the clock of the caller in ctx agrees with now, and shows that it is not behind.
// Background work has the host's own machine as its caller.
func (sampler *clockSampler) isConfirmedByCaller(ctx context.Context, now time.Time) bool {
	caller, _ := ctx.Value(callerClockKey{}).(wire.WallClock)
	if caller == (wire.WallClock{}) {
		caller = wire.ReadWallClock()
	}
	lag := time.UnixMicro(caller.UnixMicroseconds).Sub(now)
	switch {
	case now.IsZero():
		return false
	case caller.Machine != clock.GetMachineID():
		return -clock.MaxSkew <= lag && lag <= clock.MaxLag
	}
	return !sampler.hasOtherMachines.Load() && lag <= clock.MaxSkew
}

// confirmTime returns once a quorum has set the host's clock, in a round that started after the call.
func (leader *Leader) confirmTime(ctx context.Context) error {
	sampler, request := leader.driver.host.sampler, timeRequest{ctx: ctx, leader: leader, isConfirmed: make(chan struct{})}
	sampler.mutex.Lock()
	sampler.requests = append(sampler.requests, request)
	sampler.mutex.Unlock()
	sampler.signal.NotifyReceiver()
	_, err := awaitResult(ctx, leader, request.isConfirmed)
	return err
}
