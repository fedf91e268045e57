package liveness

import (
	"maps"
	"slices"
	"time"

	"restripe/internal/base/release"
	"restripe/internal/cluster"
	"restripe/internal/control/coordinator/mapstore"
)

// observation is the evidence about one node, on this process's monotonic clock.
type observation struct {
	// reply is from the latest successful probe, which started at answeredAt.
	reply      *ProbeReply
	answeredAt time.Time
	// answerDuration is the round trip of that probe.
	answerDuration time.Duration
	// answeredMachine has made that probe.
	answeredMachine machine
	// failedAt is the end of the first failed probe since the node last answered any call of a prober. It is zero
	// if no probe has failed since reply.
	failedAt time.Time
	// failure is the latest one, which ended at lastFailedAt.
	failure      probeFailure
	lastFailedAt time.Time
	// machineFailures has the end of each machine's latest failure since failedAt.
	machineFailures map[machine]time.Time
	// extraWitnessCount is the number of machines beyond two whose probes must fail. A reply does not reset it.
	extraWitnessCount int
	// hasConclusiveFailure also holds after two failures that do not overlap.
	hasConclusiveFailure bool
	// confirmedAt is the latest time at or after which probes from enough machines have failed. It is zero until then,
	// so the broken network of one machine marks no node down. A node that reports a failed disk needs no witness.
	confirmedAt time.Time
	// inheritedOutage is the part of the current outage that earlier leaders have confirmed.
	inheritedOutage time.Duration
	// isDown is set by a conclusive and confirmed failure, and cleared only by a reply.
	isDown bool
	// isLate means no answer within the latest round. It brings further probes, and is no evidence.
	isLate bool
}

// addResult takes the result of a probe from a machine.
func (seen *observation) addResult(from machine, startedAt time.Time, result probeResult) {
	if startedAt.Before(seen.answeredAt) {
		return
	}
	if result.Failure == nil {
		*seen = observation{
			reply: result.Reply, answeredAt: startedAt, answerDuration: result.Duration, answeredMachine: from,
			extraWitnessCount: seen.extraWitnessCount,
		}
		return
	}
	failure, endedAt := *result.Failure, startedAt.Add(result.Duration)
	// An answer to any call restarts the repair delay.
	hasAnswered := !seen.failedAt.IsZero() && failure.AnswerAge > 0 &&
		endedAt.Add(-failure.AnswerAge).After(seen.failedAt)
	if hasAnswered {
		seen.inheritedOutage = 0
	}
	if seen.failedAt.IsZero() || hasAnswered {
		seen.failedAt, seen.confirmedAt, seen.machineFailures = endedAt, time.Time{}, map[machine]time.Time{}
	}
	seen.failure, seen.machineFailures[from], seen.lastFailedAt = failure, endedAt, endedAt
	seen.hasConclusiveFailure = seen.hasConclusiveFailure || failure.IsConclusive || startedAt.After(seen.failedAt)
	switch machineCount := 2 + seen.extraWitnessCount; {
	case failure.Reason == cluster.DiskFailed:
		seen.confirmFailure(endedAt)
	case len(seen.machineFailures) >= machineCount:
		times := slices.SortedFunc(maps.Values(seen.machineFailures), time.Time.Compare)
		seen.confirmFailure(times[len(times)-machineCount])
	default:
		seen.confirmFailure(seen.confirmedAt)
	}
}

// confirmFailure ignores the zero time.
func (seen *observation) confirmFailure(confirmedAt time.Time) {
	if !confirmedAt.IsZero() {
		seen.confirmedAt = slices.MaxFunc([]time.Time{confirmedAt, seen.confirmedAt, seen.failedAt}, time.Time.Compare)
		seen.isDown = seen.isDown || seen.hasConclusiveFailure
	}
}

// isSuspect accepts a nil observation, as does hasAnsweredSince.
func (seen *observation) isSuspect() bool {
	return seen != nil && (seen.isLate || !seen.failedAt.IsZero()) && !seen.isDown
}

func (seen *observation) hasAnsweredSince(since time.Time) bool {
	return seen != nil && seen.reply != nil && !seen.answeredAt.Before(since)
}

// applyEvidence measures the repair delay between failed probes, so a pause of the probers makes no node lost.
func (seen *observation) applyEvidence(node cluster.Node, repairDelay time.Duration, level release.Level) cluster.Node {
	switch {
	case seen.isDown && !seen.confirmedAt.IsZero() && seen.getOutageDuration() >= repairDelay:
		node.State, node.DownReason = cluster.NodeLost, seen.failure.Reason
	case seen.isDown && node.State == cluster.NodeUp:
		node.State, node.DownReason = cluster.NodeDown, seen.failure.Reason
	case seen.isDown:
		node.DownReason = seen.failure.Reason
	case seen.reply != nil && node.Mounts.HasChanged(seen.reply.UncheckedMounts):
		// The registration refuses this disk, so it must neither replace the recorded mounts nor be audited.
	case seen.failedAt.IsZero() && seen.reply != nil:
		return mapstore.ApplyInfo(node, seen.reply.Info, level)
	}
	return node
}
