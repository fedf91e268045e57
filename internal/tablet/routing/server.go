package routing

import (
	"context"
	"sync"
	"time"

	"restripe/internal/base/clock"
	"restripe/internal/base/topology"
)

const (
	// A server is bypassed while hedges answer over bypassShare of the views of its leaders. Being late is not enough:
	// a stall of the router makes every view late, and the calls of a bypass would prolong it.
	bypassShare = 0.25
	// serverSampleWindow is the time constant of a server's means, in samples.
	serverSampleWindow = 16
	// One in leaderSampleInterval views of a bypassed server still starts there, which shows when it has recovered.
	leaderSampleInterval = 16
	// maxPendingCount bounds the calls of quorum reads to one server, each of which holds a connection.
	maxPendingCount = 8
)

// serverState is what a router has measured of one server, over all tablets. A route of a large cluster has too few
// samples. It is safe for concurrent use.
type serverState struct {
	mutex sync.Mutex
	// hedgeWinShare is that of the views at the server's leaders that a hedge has answered.
	hedgeWinShare float64
	bypassedCount int
	// answeredAt is the time of a leader's last answer to a call.
	answeredAt time.Time

	// The remaining fields describe the calls of quorum reads.
	meanRoundTrip time.Duration
	hasFailed     bool
	pendingCount  int
	// waitingSince is the start of the time in which calls have been pending and none has ended.
	waitingSince time.Time
}

func (router *Router) getServer(id topology.NodeID) *serverState {
	return getOrAdd[serverState](&router.servers, id)
}

func getOrAdd[Value any, Key comparable](values *sync.Map, key Key) *Value {
	stored, isFound := values.Load(key)
	if !isFound {
		stored, _ = values.LoadOrStore(key, new(Value))
	}
	return stored.(*Value)
}

// shouldBypass reports whether a new view starts with a quorum read.
func (server *serverState) shouldBypass() bool {
	server.mutex.Lock()
	defer server.mutex.Unlock()
	if server.hedgeWinShare <= bypassShare {
		return false
	}
	server.bypassedCount++
	return server.bypassedCount%leaderSampleInterval != 0
}

func (server *serverState) recordView(hasHedgeWon bool) {
	server.mutex.Lock()
	defer server.mutex.Unlock()
	server.hedgeWinShare -= server.hedgeWinShare / serverSampleWindow
	if hasHedgeWon {
		server.hedgeWinShare += 1.0 / serverSampleWindow
	}
}

func (server *serverState) recordAnswer() {
	server.mutex.Lock()
	defer server.mutex.Unlock()
	server.answeredAt = time.Now()
}

// waitUntilUnresponsive returns once the server has answered no call for unresponsiveLeaderDelay since startedAt.
func (server *serverState) waitUntilUnresponsive(ctx context.Context, startedAt time.Time) error {
	for {
		server.mutex.Lock()
		delay := unresponsiveLeaderDelay - min(time.Since(startedAt), time.Since(server.answeredAt))
		server.mutex.Unlock()
		if delay <= 0 || clock.Sleep(ctx, delay) != nil {
			return ctx.Err()
		}
	}
}

// getDelays returns the mean round trip, and how long the server has left its pending calls unanswered. The latter is
// probeTimeout after a failure.
func (server *serverState) getDelays() (meanRoundTrip, unansweredDuration time.Duration) {
	server.mutex.Lock()
	defer server.mutex.Unlock()
	switch {
	case server.hasFailed:
		unansweredDuration = probeTimeout
	case server.pendingCount > 0:
		unansweredDuration = time.Since(server.waitingSince)
	}
	return server.meanRoundTrip, unansweredDuration
}

// startCall reports false at maxPendingCount. Otherwise finishCall must follow.
func (server *serverState) startCall() bool {
	server.mutex.Lock()
	defer server.mutex.Unlock()
	if server.pendingCount == maxPendingCount {
		return false
	}
	if server.pendingCount == 0 {
		server.waitingSince = time.Now()
	}
	server.pendingCount++
	return true
}

func (server *serverState) finishCall(roundTrip time.Duration, err error) {
	server.mutex.Lock()
	defer server.mutex.Unlock()
	server.pendingCount--
	server.hasFailed, server.waitingSince = err != nil, time.Now()
	if err == nil {
		server.meanRoundTrip += (min(roundTrip, minSlowCallDelay) - server.meanRoundTrip) / serverSampleWindow
	}
}
