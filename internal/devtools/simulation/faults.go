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
	// FaultSlowDisk multiplies the duration of the disks' operations by Fault.Factor.
	FaultSlowDisk FaultKind = "slow-disk"
	// FaultSlowMachine divides the speed of the machines' processors and links by Fault.Factor.
	FaultSlowMachine FaultKind = "slow-machine"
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
	// Factor is that of FaultSlowDisk and FaultSlowMachine.
	Factor float64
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
	if !slices.Contains([]FaultKind{FaultKill, FaultPause, FaultCutOff, FaultSlowDisk, FaultSlowMachine}, fault.Kind) {
		return fmt.Errorf("unknown fault kind %q", fault.Kind)
	}
	if (fault.Kind == FaultSlowDisk || fault.Kind == FaultSlowMachine) && fault.Factor < 1 {
		return fmt.Errorf("a fault of kind %q needs a Factor of at least 1, not %v", fault.Kind, fault.Factor)
	}
	time.Sleep(convertSeconds(fault.StartSeconds))
	targets, err := c.findTargets(ctx, fault)
	if err != nil {
		return err
	}
	for _, target := range targets {
		c.world.runLocked(func() { c.beginFault(fault, target) })
	}
	if fault.DurationSeconds == 0 {
		return nil
	}
	time.Sleep(convertSeconds(fault.DurationSeconds))
	for _, target := range targets {
		c.endFault(fault, target)
	}
	return nil
}

// beginFault expects the world's mutex to be held.
func (c *simulatedCluster) beginFault(fault Fault, target *node) {
	target.hasHadFault = true
	switch fault.Kind {
	case FaultSlowDisk:
		target.disk.extraTimeFactor = fault.Factor - 1
	case FaultSlowMachine:
		target.machine.model = c.scenario.StorageMachine.divideSpeed(fault.Factor)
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

func (c *simulatedCluster) endFault(fault Fault, target *node) {
	switch fault.Kind {
	case FaultSlowDisk, FaultSlowMachine:
		fault.Factor = 1
		c.world.runLocked(func() { c.beginFault(fault, target) })
	case FaultKill:
		c.startNode(target)
	case FaultPause:
		c.world.runLocked(func() { target.process.setStopped(false) })
	case FaultCutOff:
		c.world.runLocked(func() { target.machine.isCutOff = false })
	}
}
