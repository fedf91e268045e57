package liveness

import (
	"cmp"
	"context"
	"errors"
	"time"

	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/control/coordinator/mapstore"
	"restripe/internal/storage"
)

// Evidence is the monitor's knowledge of the nodes. It does not change, and is valid only within the function that
// has received it.
type Evidence struct{ monitor *Monitor }

// EditWithEvidence commits an edit that applies the replies of nodes. It then checks the root for a regression.
func (m *Monitor) EditWithEvidence(ctx context.Context, edit func(mapstore.Editor, Evidence)) error {
	return m.root.EditMap(ctx, func(editor mapstore.Editor) error {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		edit(editor, Evidence{m})
		return m.ledger.DetectRegression(editor, func(yield func(storage.Lineage) bool) {
			for id, seen := range m.observations {
				if _, isListed := editor.Nodes[id]; isListed && seen.reply != nil && !yield(seen.reply.LineageHead) {
					return
				}
			}
		})
	})
}

// ViewEvidence calls view with the current evidence.
func (m *Monitor) ViewEvidence(view func(Evidence)) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	view(Evidence{m})
}

// GetLatestReply returns nil if the node id has not answered in this term.
func (evidence Evidence) GetLatestReply(id topology.NodeID) *ProbeReply {
	if seen := evidence.monitor.observations[id]; seen != nil {
		return seen.reply
	}
	return nil
}

// GetReplySince returns the reply of the node id to a probe that started at or after since, or else the latest failure.
func (evidence Evidence) GetReplySince(id topology.NodeID, since time.Time) (*ProbeReply, error) {
	seen := cmp.Or(evidence.monitor.observations[id], &observation{})
	if seen.hasAnsweredSince(since) {
		return seen.reply, nil
	}
	return nil, errors.New(cmp.Or(seen.failure.Message, cluster.NoAnswer.String()))
}

// HasStopped reports whether the process of the node id has ended. It accepts the lack of any answer for timeout,
// because no witness can confirm a failure after all addresses have changed.
func (evidence Evidence) HasStopped(id topology.NodeID, timeout time.Duration) bool {
	m := evidence.monitor
	seen, since := m.getObservation(id), time.Now().Add(-timeout)
	isUnresponsive := !m.inheritedAt.IsZero() && m.inheritedAt.Before(since) && !seen.hasAnsweredSince(since)
	return seen.failure.Reason != cluster.DiskFailed && (seen.isDown || isUnresponsive)
}
