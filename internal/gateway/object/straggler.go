package object

import (
	"sync"
	"time"

	"restripe/internal/base/topology"
)

const (
	// minAvoidance exceeds the time that the cluster takes to mark a paused node as down.
	minAvoidance = 5 * time.Second
	maxAvoidance = 40 * time.Second
)

// stragglerSet holds the nodes that were too slow for a row. Each new trial of such a node delays rows by
// stragglerDelay, so a node that is still slow then is avoided for twice as long. The zero value is empty.
type stragglerSet struct {
	mutex   sync.Mutex
	periods map[topology.NodeID]avoidancePeriod
}

type avoidancePeriod struct {
	end      time.Time
	duration time.Duration
}

func (set *stragglerSet) addNode(node topology.NodeID) {
	set.mutex.Lock()
	defer set.mutex.Unlock()
	if set.periods == nil {
		set.periods = map[topology.NodeID]avoidancePeriod{}
	}
	// Within a period, the row started before it or had no alternative.
	if previous, now := set.periods[node], time.Now(); !now.Before(previous.end) {
		duration := min(max(2*previous.duration, minAvoidance), maxAvoidance)
		set.periods[node] = avoidancePeriod{now.Add(duration), duration}
	}
}

// listNodes returns the nodes to avoid, and forgets those that have passed a trial of minAvoidance.
func (set *stragglerSet) listNodes() (nodes []topology.NodeID) {
	set.mutex.Lock()
	defer set.mutex.Unlock()
	for node, period := range set.periods {
		if elapsed := time.Since(period.end); elapsed < 0 {
			nodes = append(nodes, node)
		} else if elapsed > minAvoidance {
			delete(set.periods, node)
		}
	}
	return nodes
}
