package routing

import (
	"sync"
	"time"
)

const (
	// quorumReadShare is the share of a router's views that may ask all members, each of which costs as much as the view.
	quorumReadShare = 0.03
	// hedgeDelayStep is the relative rise of a hedgeDelay for one quorum read.
	hedgeDelayStep = 0.05
	maxHedgeDelay  = 10 * minQuorumReadDelay
)

// hedgeDelay settles where quorumReadShare of the views of all tablets are later. A route of a large cluster has too few
// samples for that, and a multiple of their mean is exceeded more often as the load rises. See journal/site-run.md.
// It is safe for concurrent use.
type hedgeDelay struct {
	mutex sync.Mutex
	// delay is 0 or at least minQuorumReadDelay.
	delay time.Duration
}

func (hedge *hedgeDelay) getDelay() time.Duration {
	hedge.mutex.Lock()
	defer hedge.mutex.Unlock()
	return hedge.delay
}

func (hedge *hedgeDelay) recordView() { hedge.scaleDelay(1 - hedgeDelayStep*quorumReadShare) }

func (hedge *hedgeDelay) recordQuorumRead() { hedge.scaleDelay(1 + hedgeDelayStep) }

func (hedge *hedgeDelay) scaleDelay(factor float64) {
	hedge.mutex.Lock()
	defer hedge.mutex.Unlock()
	hedge.delay = min(max(time.Duration(factor*float64(hedge.delay)), minQuorumReadDelay), maxHedgeDelay)
}
