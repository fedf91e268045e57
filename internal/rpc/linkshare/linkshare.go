// Package linkshare puts the nodes of a host under one cap, so that the busy ones use what the idle ones leave.
//
// Each node owns its link_bandwidth. It lends that, for a limited time, to one node of its host, the broker, which
// admits the bursts of all members under the sum of their caps. The broker has no authority of its own: it uses only
// what it holds promises for, and stops before those end. Two brokers, a paused one or a lost message therefore cannot
// raise the host's total, and without any broker each node returns to its own cap. The calls do not leave the host, so
// a partition or a change of leader has no effect. See journal/host-shares.md.
package linkshare

import (
	"time"

	"restripe/internal/base/qos"
	"restripe/internal/base/topology"
	"restripe/internal/rpc"
)

// The durations compare no clocks. A reservation counts from before the member has sent its report, and a promise from
// after the broker has taken the timestamp that the report echoes.
const (
	// A member reports with each burst, every busyInterval while it has pending bytes, and otherwise every
	// idleInterval.
	idleInterval = time.Second
	busyInterval = 200 * time.Millisecond
	// callTimeout also bounds the age of a reply that a member acts on.
	callTimeout = time.Second
	// releaseDuration is how long after its reservation a burst has left the window, unless its connection stalls.
	releaseDuration = callTimeout + 1500*time.Millisecond
	// A broker uses a member's cap for lendingDuration after the echoed timestamp. The member waits until the bursts
	// of that time have been released.
	lendingDuration = 3 * idleInterval
	promiseDuration = lendingDuration + releaseDuration

	// keptShare of its cap stays with a member, for the time in which it has a promise and no broker.
	keptShare = 0.01
)

// MethodName is that of the call from a member to its broker, which nodes of any role make.
const MethodName = string(exchangeMethod)

const exchangeMethod rpc.Method[report, reply] = "linkshare.Exchange"

// stream is a class and a direction, each of which has a cap of its own.
type stream struct {
	class     qos.Class
	direction rpc.Direction
}

const streamCount = 6

var streams = [streamCount]stream{
	{qos.ClassRepair, rpc.Sent}, {qos.ClassRepair, rpc.Received},
	{qos.ClassConversion, rpc.Sent}, {qos.ClassConversion, rpc.Received},
	{qos.ClassPacking, rpc.Sent}, {qos.ClassPacking, rpc.Received},
}

// brokerTime is a reading of one broker's monotonic clock.
type brokerTime struct {
	_ struct{} `cbor:",toarray"`
	// Incarnation is random, and differs at each start of the broker.
	Incarnation uint64
	Elapsed     time.Duration
}

// report promises that the node starts only the bursts that the broker admits, until promiseDuration after Echo.
type report struct {
	_    struct{} `cbor:",toarray"`
	Node topology.NodeID
	// Echo is the time of the last reply. If it is zero, the report promises nothing, and only asks for the time.
	Echo  brokerTime
	Loads [streamCount]rpc.Load
	Burst burstRequest
}

// requestKind selects a method of rpc.SharedLink.
type requestKind uint8

const (
	turnRequest requestKind = iota
	reservationRequest
	dialRequest
)

// burstRequest asks for nothing if it is the zero value.
type burstRequest struct {
	_           struct{} `cbor:",toarray"`
	StreamIndex int
	ByteCount   int
	Kind        requestKind
}

type reply struct {
	_    struct{} `cbor:",toarray"`
	Time brokerTime
	// IsMember is false if the report has had no valid promise. The other fields are then unset.
	IsMember bool
	// Delay is the wait for the requested turn. For a reservation it is 0 if that was made, or else the time until a
	// retry.
	Delay time.Duration
	Links [streamCount]linkState
}

type linkState struct {
	_ struct{} `cbor:",toarray"`
	// CapRate is the sum of what the members lend. BusyCount of them have asked for a burst in the last second.
	CapRate   int64
	BusyCount int
}
