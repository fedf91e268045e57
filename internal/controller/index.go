package controller

import (
	"context"
	"errors"
	"maps"
	"reflect"
	"slices"
	"sync"
	"time"

	"restripe/internal/cluster"
	"restripe/internal/controller/statemachine"
	"restripe/internal/errkind"
	"restripe/internal/metadata"
	"restripe/internal/rpc"
	"restripe/internal/shard"
	"restripe/internal/tablet"
)

// maxDecisionAge bounds the delay of a periodic scrub, and of a relocation that freed space allows.
const maxDecisionAge = time.Minute

// volumeIndex caches the state, the next step and the summary of each volume of a tablet. A sealed volume changes
// only through this controller, which marks it. Open volumes and new ones are read at every refresh. Workers read
// the record itself, so a stale entry could delay a step but never cause a wrong one.
type volumeIndex struct {
	// mutex guards the fields up to changedMutex, and is held throughout a refresh.
	mutex   sync.Mutex
	entries map[shard.VolumeID]*indexEntry
	// nextID is above the ID of every volume that has been read.
	nextID shard.VolumeID
	// environment is that of the last refresh.
	environment statemachine.Environment

	changedMutex sync.Mutex
	changed      map[shard.VolumeID]bool
}

type indexEntry struct {
	state metadata.VolumeState
	// hasTriedRepair means that a worker has tested the assumption of statemachine.Classify since a node of the volume changed.
	hasTriedRepair bool
	// decidedAt is zero if state is newer than the fields below.
	decidedAt time.Time
	step      statemachine.Step
	summary   volumeSummary
}

func newVolumeIndex() *volumeIndex {
	return &volumeIndex{
		entries: map[shard.VolumeID]*indexEntry{}, changed: map[shard.VolumeID]bool{}, environment: statemachine.Environment{Map: &cluster.Map{}},
	}
}

// markChanged must follow every commit that changes a sealed volume's state.
func (index *volumeIndex) markChanged(ids ...shard.VolumeID) {
	index.changedMutex.Lock()
	defer index.changedMutex.Unlock()
	for _, id := range ids {
		index.changed[id] = true
	}
}

func (index *volumeIndex) takeChanged() []shard.VolumeID {
	index.changedMutex.Lock()
	defer index.changedMutex.Unlock()
	defer clear(index.changed)
	return slices.Collect(maps.Keys(index.changed))
}

// loadStates reads the volumes of ids, the open ones and the new ones.
func (index *volumeIndex) loadStates(reader tablet.Reader, ids []shard.VolumeID) error {
	for id, entry := range index.entries {
		if !entry.state.IsSealed {
			ids = append(ids, id)
		}
	}
	states, err := metadata.ListVolumeStates(reader, index.nextID)
	if err != nil {
		return err
	}
	for _, id := range ids {
		if state, err := metadata.ReadVolumeState(reader, id); err == nil {
			states = append(states, state)
		} else if errors.Is(err, errkind.NotFound) {
			delete(index.entries, id)
		} else {
			return err
		}
	}
	for _, state := range states {
		if index.entries[state.ID] == nil {
			index.entries[state.ID] = &indexEntry{}
		}
		index.entries[state.ID].state, index.entries[state.ID].decidedAt = state, time.Time{}
		index.nextID = max(index.nextID, state.ID+1)
	}
	return nil
}

// listChangedNodes ignores free space, which only waiting volumes depend on.
func listChangedNodes(previous, current *cluster.Map) map[rpc.NodeID]bool {
	changed := map[rpc.NodeID]bool{}
	if previous == current {
		return changed
	}
	for id, node := range current.Nodes {
		if old := previous.Nodes[id]; old.State != node.State || old.Epoch != node.Epoch || old.Rack != node.Rack || old.Cohort != node.Cohort {
			changed[id] = true
		}
	}
	return changed
}

// updateDecisions decides again the volumes whose step may differ in environment. failures holds the error of
// each volume's last step.
func (index *volumeIndex) updateDecisions(environment statemachine.Environment, failures map[shard.VolumeID]error) {
	previous := index.environment
	index.environment = environment
	changedNodes := listChangedNodes(previous.Map, environment.Map)
	hasConfigChanged := !reflect.DeepEqual(previous.Map.Config, environment.Map.Config)
	hasCapacityChanged := previous.Map != environment.Map || !maps.Equal(previous.WriteFailures, environment.WriteFailures)
	maxAge := min(maxDecisionAge, environment.Map.Settings.ScrubInterval/100)
	isOnChangedNode := func(entry metadata.Shard) bool { return changedNodes[entry.Node] }
	for id, entry := range index.entries {
		hasNodeChanged := len(changedNodes) > 0 && slices.ContainsFunc(entry.state.ListAllShards(), isOnChangedNode)
		entry.hasTriedRepair = entry.hasTriedRepair && !hasNodeChanged
		if hasNodeChanged || hasConfigChanged || environment.Now.Sub(entry.decidedAt) > maxAge ||
			hasCapacityChanged && entry.step.Reason != "" || len(changedNodes) > 0 && !entry.summary.isRackTolerant {
			entry.decideStep(environment, failures[id])
		}
	}
}

// decideStep makes failure, if not nil, the reason of a step that is not a Wait.
func (entry *indexEntry) decideStep(environment statemachine.Environment, failure error) {
	decide := statemachine.Classify
	if entry.hasTriedRepair {
		decide = statemachine.Decide
	}
	step := decide(entry.state, environment)
	if failure != nil && step.Action != statemachine.Wait {
		step.Reason = failure.Error()
		// Every node answered, and some block has more corrupt chunks than parities.
		step.IsBlocked = step.Action == statemachine.Build && errkind.GetKind(failure) == errkind.Corrupt
		// The map may list slightly more free space than the node has.
		step.IsBlocked = step.IsBlocked || errors.Is(failure, errkind.NoSpace)
	}
	step.Next, step.Shards = nil, nil
	entry.decidedAt, entry.step, entry.summary = environment.Now, step, summarizeVolume(environment.Map, entry.state, step)
}

// useIndex refreshes the index from one snapshot, in which read also runs if it is not nil, and then calls use.
func (c *controller) useIndex(ctx context.Context, read func(tablet.Reader) error, use func(*volumeIndex)) error {
	index := c.index
	index.mutex.Lock()
	defer index.mutex.Unlock()
	changed := index.takeChanged()
	_, err := tablet.View(ctx, c.leader, func(reader tablet.Reader) (_ metadata.Empty, err error) {
		if err = index.loadStates(reader, changed); err == nil && read != nil {
			err = read(reader)
		}
		return metadata.Empty{}, err
	})
	if err != nil {
		index.markChanged(changed...)
		return err
	}
	index.updateDecisions(c.getEnvironment(c.cluster.GetMap()), c.listFailures())
	use(index)
	return nil
}
