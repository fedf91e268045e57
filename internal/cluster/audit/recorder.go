package audit

import (
	"context"
	"time"

	"restripe/internal/base/topology"
	"restripe/internal/cluster/mapclient"
	"restripe/internal/metadata"
	"restripe/internal/rpc"
	"restripe/internal/tablet"
)

// Mode says which calls of a method get an event.
type Mode uint8

const (
	// RecordAlways gives every successful call an event, whatever its handler does.
	RecordAlways Mode = iota
	// RecordRootChanges gives an event only to a call that commits a transaction in the root tablet.
	RecordRootChanges
	// RecordNever gives none.
	RecordNever
)

// Recorder implements tablet.Auditor.
type Recorder struct {
	cluster *mapclient.Client
	getMode func(method string, caller *rpc.Caller) Mode
}

// NewRecorder returns a recorder that takes the names of nodes from the map of client.
func NewRecorder(client *mapclient.Client, getMode func(method string, caller *rpc.Caller) Mode) *Recorder {
	return &Recorder{cluster: client, getMode: getMode}
}

// IsAudited implements tablet.Auditor.
func (recorder *Recorder) IsAudited(method string, caller *rpc.Caller) bool {
	return recorder.getMode(method, caller) != RecordNever
}

// RunCall implements tablet.Auditor. Only a change that is no transaction of the root has its event in a transaction
// of its own: before a call to another tablet, and before the answer of any other handler.
func (recorder *Recorder) RunCall(
	ctx context.Context, leader *tablet.Leader, call tablet.Call, runHandler func(context.Context) error,
) error {
	isRequired := recorder.getMode(call.Method, call.Caller) == RecordAlways
	if leader.GetID() != metadata.RootTablet {
		if isRequired {
			// Each attempt has an event, so one that is certain to be repeated must end first.
			if err := tablet.RequireKnownAge(ctx); err != nil {
				return err
			}
			event := recorder.newEvent(leader, call)
			if _, err := appendEventMethod.Call(ctx, recorder.cluster.Router, metadata.RootTablet, event); err != nil {
				return err
			}
		}
		return runHandler(ctx)
	}
	err := runHandler(tablet.WithRequestHook(ctx, func(transaction *tablet.Transaction) error {
		return appendEvent(transaction, recorder.newEvent(leader, call), maxLogBytes)
	}))
	if err != nil || !isRequired || tablet.HasOutcome(ctx) {
		return err
	}
	return recorder.commitEvent(context.WithoutCancel(ctx), leader, call)
}

// RecordExport implements tablet.Auditor. Only the root holds secrets.
func (recorder *Recorder) RecordExport(ctx context.Context, leader *tablet.Leader, call tablet.Call) error {
	if leader.GetID() != metadata.RootTablet {
		return nil
	}
	return recorder.commitEvent(ctx, leader, call)
}

func (recorder *Recorder) commitEvent(ctx context.Context, leader *tablet.Leader, call tablet.Call) error {
	return tablet.UpdateLocally(ctx, leader, logLockKey, func(transaction *tablet.Transaction) error {
		return appendEvent(transaction, recorder.newEvent(leader, call), maxLogBytes)
	})
}

// newEvent does not wait for a confirmed time, so that no change needs more clocks to agree than it did without it.
func (recorder *Recorder) newEvent(leader *tablet.Leader, call tablet.Call) Event {
	event := Event{Time: time.Now().UTC(), Caller: *call.Caller, Method: call.Method}
	event.Caller.Issuer = ""
	if clusterClock := leader.GetClock(); clusterClock.HasTime() {
		event.Time = clusterClock.GetTime().UTC()
	}
	nodes := recorder.cluster.GetMap().Nodes
	event.Arguments = formatArguments(call.Request, func(id topology.NodeID) string { return nodes[id].Name })
	return event
}
