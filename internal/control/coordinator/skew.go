package coordinator

import (
	"time"

	"restripe/internal/base/clock"
	"restripe/internal/base/topology"
	"restripe/internal/cluster"
)

// listClockSkews returns the nodes whose wall clock has disagreed with the cluster time in their latest probe.
func (m *monitor) listClockSkews(clusterMap *cluster.Map) map[topology.NodeID]time.Duration {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	skews := map[topology.NodeID]time.Duration{}
	for id, seen := range m.selectAnsweringNodes(clusterMap) {
		if seen.reply.UnixMilliseconds == 0 {
			continue
		}
		skew := m.root.Leader.GetClock().GetSkew(clock.Reading{
			WallTime: time.UnixMilli(seen.reply.UnixMilliseconds), SentAt: seen.answeredAt, ReceivedAt: seen.answeredAt.Add(seen.answerDuration),
		})
		if skew.Abs() > clock.MaxSkew {
			skews[id] = skew
		}
	}
	return skews
}
