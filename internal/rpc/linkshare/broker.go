package linkshare

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"restripe/internal/base/errkind"
	"restripe/internal/base/topology"
	"restripe/internal/rpc"
)

// Broker admits the bursts of its members. Every node that shares a link runs one, which idles unless members select
// it.
type Broker struct {
	incarnation uint64
	startedAt   time.Time

	mutex    sync.Mutex
	members  map[topology.NodeID]*memberRecord
	limiters [streamCount]rpc.SharedLimiter
}

// memberRecord follows from a member's valid reports. Its times are elapsed times of the broker.
type memberRecord struct {
	echoedAt, answeredAt time.Duration
	streams              [streamCount]streamRecord
}

type streamRecord struct {
	capRate int64
	// pendingBytes includes the reservations since the last report.
	pendingBytes, controlBytes int
	busyUntil                  time.Duration
	// A reservation of waitingBytes has been refused since waitingSince. It counts as abandoned from waitingUntil.
	waitingBytes               int
	waitingSince, waitingUntil time.Duration
}

// retryTimeout is how much later than advised a member may repeat a refused reservation and keep its position.
const retryTimeout = 50 * time.Millisecond

// NewBroker returns a broker without members.
func NewBroker() *Broker {
	return &Broker{
		incarnation: 1 + rand.Uint64N(1<<63), startedAt: time.Now(), members: map[topology.NodeID]*memberRecord{},
	}
}

// RegisterHandlers makes server answer the members.
func (broker *Broker) RegisterHandlers(server *rpc.Server) {
	exchangeMethod.Handle(server, func(_ context.Context, request report) (reply, error) {
		return broker.answerReport(request)
	})
}

func (broker *Broker) answerReport(request report) (reply, error) {
	burst := request.Burst
	if burst.StreamIndex < 0 || burst.StreamIndex >= streamCount || burst.ByteCount < 0 || burst.Kind > dialRequest {
		return reply{}, errkind.Invalid.Errorf("node %s asks for %d bytes of stream %d in a request of kind %d",
			request.Node, burst.ByteCount, burst.StreamIndex, burst.Kind)
	}
	broker.mutex.Lock()
	defer broker.mutex.Unlock()
	now := time.Since(broker.startedAt)
	answer := reply{Time: brokerTime{Incarnation: broker.incarnation, Elapsed: now}}
	if request.Echo.Incarnation != broker.incarnation || now >= request.Echo.Elapsed+lendingDuration {
		return answer, nil
	}
	answer.IsMember = true
	requester := &broker.recordReportLocked(request, now).streams[burst.StreamIndex]
	if burst.ByteCount > 0 {
		requester.busyUntil = now + time.Second
	}
	totals := broker.sumMembersLocked(now)
	for index, total := range totals {
		answer.Links[index] = total.linkState
		broker.limiters[index].SetCap(total.CapRate, total.controlBytes)
		broker.limiters[index].AddLoad(request.Loads[index])
	}
	limiter := &broker.limiters[burst.StreamIndex]
	switch burst.Kind {
	case turnRequest:
		answer.Delay = limiter.TakeTurn(burst.ByteCount)
	case dialRequest:
		answer.Delay = limiter.TakeDialTurn(streams[burst.StreamIndex].class)
	case reservationRequest:
		answer.Delay = broker.reserveBurstLocked(requester, burst, totals[burst.StreamIndex].pendingBytes, now)
	}
	return answer, nil
}

// reserveBurstLocked returns 0 if burst fits, and otherwise the time until it fits behind the bursts that were refused
// before it. With one retry time for all waiting members, each admitted burst would cost a call of every one of them.
func (broker *Broker) reserveBurstLocked(
	requester *streamRecord, burst burstRequest, pendingBytes int, now time.Duration,
) time.Duration {
	limiter := &broker.limiters[burst.StreamIndex]
	if limiter.GetRetryDelay(burst.ByteCount, pendingBytes) == 0 {
		requester.pendingBytes, requester.waitingUntil = requester.pendingBytes+burst.ByteCount, 0
		return 0
	}
	if now >= requester.waitingUntil {
		requester.waitingSince = now
	}
	for _, member := range broker.members {
		other := &member.streams[burst.StreamIndex]
		if now < other.waitingUntil && other.waitingSince < requester.waitingSince {
			pendingBytes += other.waitingBytes
		}
	}
	// The window may have drained since the first call, and a delay of 0 would grant the reservation.
	delay := max(time.Microsecond, limiter.GetRetryDelay(burst.ByteCount, pendingBytes))
	requester.waitingBytes, requester.waitingUntil = burst.ByteCount, now+delay+retryTimeout
	return delay
}

func (broker *Broker) recordReportLocked(request report, now time.Duration) *memberRecord {
	member := broker.members[request.Node]
	if member == nil {
		member = &memberRecord{}
		broker.members[request.Node] = member
	}
	// A report that does not echo the last reply may have been overtaken, and omit a reservation.
	mayBeStale := request.Echo.Elapsed < member.answeredAt
	member.echoedAt, member.answeredAt = max(member.echoedAt, request.Echo.Elapsed), now
	for index, load := range request.Loads {
		recorded := &member.streams[index]
		if !mayBeStale || load.PendingBytes > recorded.pendingBytes {
			recorded.pendingBytes = load.PendingBytes
		}
		recorded.capRate, recorded.controlBytes = load.CapRate, load.ControlBytes
	}
	return member
}

type streamTotal struct {
	linkState
	pendingBytes, controlBytes int
}

// sumMembersLocked also forgets the members whose last reservations have been released.
func (broker *Broker) sumMembersLocked(now time.Duration) (totals [streamCount]streamTotal) {
	for id, member := range broker.members {
		isLending := now < member.echoedAt+lendingDuration
		if !isLending && now > member.answeredAt+releaseDuration {
			delete(broker.members, id)
			continue
		}
		for index, recorded := range member.streams {
			total := &totals[index]
			total.pendingBytes += recorded.pendingBytes
			if now < recorded.busyUntil {
				total.BusyCount++
			}
			if isLending {
				total.CapRate += recorded.capRate - int64(keptShare*float64(recorded.capRate))
				total.controlBytes += recorded.controlBytes
			}
		}
	}
	return totals
}
