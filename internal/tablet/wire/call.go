package wire

import (
	"restripe/internal/base/clock"
	"restripe/internal/base/errkind"
	"restripe/internal/base/topology"
	"restripe/internal/rpc"
	"restripe/internal/tablet/kv"
	"restripe/internal/tablet/replica"
)

// CallMethod carries every call to a tablet.
const CallMethod rpc.Method[CallRequest, CallReply] = "tablet.call"

// CallRequest without a Method is a probe, which only asks for the replica's status.
type CallRequest struct {
	Format  uint8        `cbor:"1,keyasint"`
	Tablet  ID           `cbor:"2,keyasint"`
	Method  string       `cbor:"3,keyasint,omitempty"`
	Request kv.RequestID `cbor:"4,keyasint"`
	Body    []byte       `cbor:"5,keyasint,omitempty"`
	// RelayTo, if not 0, is the member to which the receiver forwards the request.
	RelayTo topology.NodeID `cbor:"6,keyasint,omitempty"`
	// IsOnlyCopy means that no earlier attempt with this ID can have run, or can still run.
	IsOnlyCopy bool `cbor:"12,keyasint,omitempty"`
	// IsRelayed means that the sender forwards the request of another process.
	IsRelayed bool `cbor:"15,keyasint,omitempty"`
	// Caller is that process, if the host has an Auditor.
	Caller *rpc.Caller `cbor:"270,keyasint,omitempty"`
	// IsQuorumRead asks any member for its own answer to a method of HandleView.
	IsQuorumRead bool `cbor:"22,keyasint,omitempty"`
	// IsPositionRequest asks any member for its LogPosition alone. Method is set for the sake of its authorization.
	IsPositionRequest bool `cbor:"26,keyasint,omitempty"`
	// CallerClock was read when the caller sent the request.
	CallerClock WallClock `cbor:"16,keyasint,omitzero"`
	// MinRestoreEpoch makes a host of an earlier epoch reply as one without the replica.
	MinRestoreEpoch uint32 `cbor:"24,keyasint,omitempty"`
	// MaxRestoreEpoch, unless it is nil, makes a replica of any other epoch refuse the Method. Probes still find its
	// leader.
	MaxRestoreEpoch *uint32 `cbor:"25,keyasint,omitempty"`
	// Deadline applies to this attempt only.
	Deadline Deadline `cbor:"23,keyasint,omitempty"`
	// IsFirstSearch marks a probe that is no sign of a fault, and so wakes no idle replica.
	IsFirstSearch bool `cbor:"27,keyasint,omitempty"`
}

// Disposition says what became of a call. The numbers are part of the wire format.
type Disposition uint8

const (
	// DispositionNotRun means that no handler ran, because the node does not lead the tablet.
	DispositionNotRun Disposition = iota
	DispositionAnswered
	// DispositionInterrupted means that the leadership ended during the handler.
	DispositionInterrupted
	// DispositionExpired means that the request needs a newer BaseIndex.
	DispositionExpired
	// DispositionLate means that this attempt has passed its deadline, and had no effect.
	DispositionLate
)

// CallReply answers a CallRequest.
type CallReply struct {
	Disposition Disposition      `cbor:"1,keyasint"`
	Body        []byte           `cbor:"2,keyasint,omitempty"`
	Error       *errkind.Encoded `cbor:"3,keyasint,omitempty"`
	Applied     uint64           `cbor:"4,keyasint"`
	Term        uint64           `cbor:"5,keyasint"`
	// HasOutcome means that the tablet stores the answer under the request ID.
	HasOutcome bool `cbor:"9,keyasint,omitempty"`
	// UnixMicroseconds is the cluster time of the member that has answered, or 0.
	UnixMicroseconds int64  `cbor:"14,keyasint,omitempty"`
	RestoreEpoch     uint32 `cbor:"24,keyasint,omitempty"`
	// The remaining fields are set only in the reply to a probe. An answer to a quorum read has Membership too.
	IsLeader   bool               `cbor:"6,keyasint,omitempty"`
	Leader     topology.Peer      `cbor:"7,keyasint,omitzero"`
	Membership replica.Membership `cbor:"8,keyasint,omitzero"`
	// RecordedMembership is set if it is newer than the node's replica, if any. It leads routers away from former
	// members.
	RecordedMembership replica.Membership `cbor:"20,keyasint,omitzero"`
	// AbsentVoters are those for which the replica's recovery is waiting.
	AbsentVoters []topology.Peer `cbor:"21,keyasint,omitempty"`
	// RecordFailure says why the replica answers no poll of a recovery.
	RecordFailure string `cbor:"104,keyasint,omitempty"`
	// Position is set in the reply to IsQuorumRead and IsPositionRequest.
	Position replica.LogPosition `cbor:"31,keyasint,omitzero"`
	// Fences repeats those of Position in an answer, for the routers of earlier releases.
	Fences []replica.Fence `cbor:"30,keyasint,omitempty"`
}

// Deadline is a cluster time in Unix microseconds. The zero value means that there is no deadline.
type Deadline int64

// WallClock is a reading of a machine's wall clock. The zero value means that there is none.
type WallClock struct {
	_                struct{} `cbor:",toarray"`
	UnixMicroseconds int64
	Machine          clock.MachineID
}

// ReadWallClock reads the clock of this machine.
func ReadWallClock() WallClock {
	return WallClock{UnixMicroseconds: clock.ReadWallClock().WallTime.UnixMicro(), Machine: clock.GetMachineID()}
}

// ReleaseMethod names requests that were answered and of which no other copy exists. An ID that is lost on the way
// only leaves its outcome to the horizon. Its request is a slice of at most MaxReleaseCount kv.RequestID.
const (
	ReleaseMethod   = "tablet.release"
	MaxReleaseCount = 1 << 15
)
