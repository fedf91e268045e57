package simulation

import (
	"context"
	"fmt"
	"slices"
	"time"

	"restripe/internal/config"
)

// FaultKind is what a fault does to its nodes.
type FaultKind string

// The kinds of faults.
const (
	// FaultKill ends the processes. Their disks keep all data, synced or not.
	FaultKill FaultKind = "kill"
	// FaultPause stops the processes. Their machines still acknowledge packets.
	FaultPause FaultKind = "pause"
	// FaultCutOff drops all packets from and to the machines of the nodes.
	FaultCutOff FaultKind = "cut-off"
)

// TargetKind is what the index of a fault refers to.
type TargetKind string

// The kinds of targets.
const (
	TargetStorageNode TargetKind = "storage-node"
	TargetRack        TargetKind = "rack"
	// TargetLeader is the metadata server that leads the tablet when the fault begins.
	TargetLeader TargetKind = "leader"
)

// Fault is an event of a scenario.
type Fault struct {
	Kind   FaultKind
	Target TargetKind
	Index  int
	// StartSeconds counts from the end of the baseline. A DurationSeconds of 0 is forever.
	StartSeconds, DurationSeconds float64
}

func (c *simulatedCluster) findTargets(ctx context.Context, fault Fault) ([]*node, error) {
	var isTarget func(*node) bool
	switch fault.Target {
	case TargetStorageNode:
		storageNodes := c.listNodes(config.RoleStorage)
		isTarget = func(member *node) bool { return slices.Index(storageNodes, member) == fault.Index }
	case TargetRack:
		isTarget = func(member *node) bool { return member.settings.Rack == fmt.Sprint(fault.Index) }
	case TargetLeader:
		status, err := c.admin.GetStatus(ctx)
		if err != nil {
			return nil, fmt.Errorf("find the leader of tablet %d: %w", fault.Index, err)
		}
		leaderNames := map[int]string{}
		for _, tablet := range status.Tablets {
			leaderNames[int(tablet.ID)] = tablet.Leader
		}
		isTarget = func(member *node) bool { return member.settings.Name == leaderNames[fault.Index] }
	default:
		return nil, fmt.Errorf("unknown fault target %q", fault.Target)
	}
	targets := slices.DeleteFunc(slices.Clone(c.nodes), func(member *node) bool { return !isTarget(member) })
	if len(targets) == 0 {
		return nil, fmt.Errorf("the cluster has no %s with index %d", fault.Target, fault.Index)
	}
	return targets, nil
}

// runFault returns when the fault has ended, or else when it has begun and lasts forever.
func (c *simulatedCluster) runFault(ctx context.Context, fault Fault) error {
	if !slices.Contains([]FaultKind{FaultKill, FaultPause, FaultCutOff}, fault.Kind) {
		return fmt.Errorf("unknown fault kind %q", fault.Kind)
	}
	time.Sleep(convertSeconds(fault.StartSeconds))
	targets, err := c.findTargets(ctx, fault)
	if err != nil {
		return err
	}
	for _, target := range targets {
		c.world.runLocked(func() { c.beginFault(fault.Kind, target) })
	}
	if fault.DurationSeconds == 0 {
		return nil
	}
	time.Sleep(convertSeconds(fault.DurationSeconds))
	for _, target := range targets {
		c.endFault(fault.Kind, target)
	}
	return nil
}

// beginFault expects the world's mutex to be held.
func (c *simulatedCluster) beginFault(kind FaultKind, target *node) {
	target.hasHadFault = true
	switch kind {
	case FaultKill:
		target.cancel()
		target.process.killProcess()
	case FaultPause:
		target.process.setStopped(true)
	case FaultCutOff:
		target.machine.isCutOff = true
		for _, member := range c.nodes {
			member.hasHadFault = member.hasHadFault || member.machine == target.machine
		}
	}
}

func (c *simulatedCluster) endFault(kind FaultKind, target *node) {
	switch kind {
	case FaultKill:
		c.startNode(target)
	case FaultPause:
		c.world.runLocked(func() { target.process.setStopped(false) })
	case FaultCutOff:
		c.world.runLocked(func() { target.machine.isCutOff = false })
	}
}
