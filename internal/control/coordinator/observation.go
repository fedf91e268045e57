package coordinator

import (
	"cmp"
	"errors"
	"time"

	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/shard"
)

// spaceChangeFraction is the relative change of free space that is worth a new map version.
const spaceChangeFraction = 8

// observation is the evidence about one node, on this process's monotonic clock.
type observation struct {
	// reply is from the latest successful probe, which started at answeredAt.
	reply      *ProbeReply
	answeredAt time.Time
	// answerDuration is the round trip of that probe.
	answerDuration time.Duration
	// failedAt is the end of the first failed probe since then, which firstProber made. failure is the latest.
	failedAt    time.Time
	firstProber topology.NodeID
	failure     probeFailure
	// hasRepeatedFailure means two failures that do not overlap, so that a pause of the prober marks no node down.
	hasRepeatedFailure bool
	// hasConfirmedFailure means a failure at the coordinator, or at two delegates, so that one delegate's broken
	// network marks no node down.
	hasConfirmedFailure bool
	isDown              bool
	// isLate means no answer within the latest round. It brings further probes, and is no evidence.
	isLate bool
}

// addResult takes the result of a probe by the delegate prober, or by the coordinator if that is 0.
func (seen *observation) addResult(prober topology.NodeID, startedAt time.Time, result probeResult) {
	if startedAt.Before(seen.answeredAt) {
		return
	}
	if result.Failure == nil {
		*seen = observation{reply: result.Reply, answeredAt: startedAt, answerDuration: result.Duration}
		return
	}
	if seen.failedAt.IsZero() {
		seen.failedAt, seen.firstProber = startedAt.Add(result.Duration), prober
	}
	seen.failure = *result.Failure
	seen.hasRepeatedFailure = seen.hasRepeatedFailure || startedAt.After(seen.failedAt)
	seen.hasConfirmedFailure = seen.hasConfirmedFailure || prober == 0 || prober != seen.firstProber
	seen.isDown = seen.isDown || seen.failure.IsConclusive || seen.hasRepeatedFailure && seen.hasConfirmedFailure
}

// isSuspect accepts a nil observation, as do hasAnsweredSince and getInfoSince.
func (seen *observation) isSuspect() bool {
	return seen != nil && (seen.isLate || !seen.failedAt.IsZero()) && !seen.isDown
}

func (seen *observation) hasAnsweredSince(since time.Time) bool {
	return seen != nil && seen.reply != nil && !seen.answeredAt.Before(since)
}

func (seen *observation) getInfoSince(since time.Time) (cluster.NodeInfo, error) {
	if seen.hasAnsweredSince(since) {
		return seen.reply.Info, nil
	}
	return cluster.NodeInfo{}, errors.New(cmp.Or(cmp.Or(seen, &observation{}).failure.Message, cluster.NoAnswer.String()))
}

func (seen *observation) applyEvidence(node cluster.Node, repairDelay time.Duration) cluster.Node {
	switch {
	case seen.isDown && time.Since(seen.failedAt) >= repairDelay:
		node.State, node.DownReason = cluster.NodeLost, seen.failure.Reason
	case seen.isDown && node.State == cluster.NodeUp:
		node.State, node.DownReason = cluster.NodeDown, seen.failure.Reason
	case seen.isDown:
		node.DownReason = seen.failure.Reason
	case seen.failedAt.IsZero() && seen.reply != nil:
		return applyInfo(node, seen.reply.Info)
	}
	return node
}

// applyInfo returns the record of a node that has answered with info.
func applyInfo(node cluster.Node, info cluster.NodeInfo) cluster.Node {
	if node.State != cluster.NodeUp || node.Incarnation != info.Incarnation {
		return cluster.Node{NodeInfo: info, State: cluster.NodeUp, Epoch: node.Epoch + 1, Intent: node.Intent}
	}
	for use := range shard.SpaceUseCount {
		if hasSpaceChanged(node.GetFreeBytes(use), info.GetFreeBytes(use)) {
			node.NodeInfo = info
		}
	}
	return node
}

func hasSpaceChanged(recorded, actual int64) bool {
	return max(recorded-actual, actual-recorded) > recorded/spaceChangeFraction
}
