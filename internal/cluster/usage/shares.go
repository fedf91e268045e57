package usage

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"restripe/internal/base/topology"
	"restripe/internal/tablet"
)

const (
	// exchangeShares is a method of the root tablet. It returns the gateway's share of each limit, from 0 to 1.
	exchangeShares tablet.Method[demandReport, []float64] = "usage.ExchangeShares"

	exchangeInterval = 500 * time.Millisecond
	// demandExpiry is when the share of a gateway that no longer reports a limit goes to the others.
	demandExpiry = 4 * exchangeInterval
)

// limitKey names one limit of a customer.
type limitKey struct {
	_           struct{} `cbor:",toarray"`
	Customer    string
	IsBandwidth bool
}

// limitDemand is the fraction of a limit that one gateway could use.
type limitDemand struct {
	_        struct{} `cbor:",toarray"`
	Limit    limitKey
	Fraction float64
}

type demandReport struct {
	Gateway topology.NodeID
	Demands []limitDemand
}

type reportedDemand struct {
	fraction   float64
	reportedAt time.Time
}

// shareAllocator divides each limit among the gateways that use it. Its state is soft: a new leader has it again after
// one exchangeInterval.
type shareAllocator struct {
	mutex   sync.Mutex
	demands map[limitKey]map[topology.NodeID]reportedDemand
	sweptAt time.Time
}

func (allocator *shareAllocator) serveExchange(
	_ context.Context, _ *tablet.Leader, _ tablet.RequestID, report demandReport,
) ([]float64, error) {
	allocator.mutex.Lock()
	defer allocator.mutex.Unlock()
	now := time.Now()
	allocator.deleteExpiredLocked(now)
	shares := make([]float64, len(report.Demands))
	for index, demand := range report.Demands {
		if allocator.demands[demand.Limit] == nil {
			allocator.demands[demand.Limit] = map[topology.NodeID]reportedDemand{}
		}
		byGateway := allocator.demands[demand.Limit]
		byGateway[report.Gateway] = reportedDemand{demand.Fraction, now}
		var fractions []float64
		for _, reported := range byGateway {
			fractions = append(fractions, reported.fraction)
		}
		shares[index] = computeShare(demand.Fraction, fractions)
	}
	return shares, nil
}

func (allocator *shareAllocator) deleteExpiredLocked(now time.Time) {
	if allocator.demands == nil {
		allocator.demands = map[limitKey]map[topology.NodeID]reportedDemand{}
	}
	if now.Sub(allocator.sweptAt) < exchangeInterval {
		return
	}
	allocator.sweptAt = now
	for limit, byGateway := range allocator.demands {
		maps.DeleteFunc(byGateway, func(_ topology.NodeID, demand reportedDemand) bool {
			return now.Sub(demand.reportedAt) > demandExpiry
		})
		if len(byGateway) == 0 {
			delete(allocator.demands, limit)
		}
	}
}

// computeShare returns the max-min fair share of demand, which is one of allDemands, plus an equal part of what is
// left.
func computeShare(demand float64, allDemands []float64) float64 {
	slices.Sort(allDemands)
	remaining := 1.0
	for index, other := range allDemands {
		if level := remaining / float64(len(allDemands)-index); other > level {
			return min(demand, level)
		}
		remaining -= other
	}
	return demand + remaining/float64(len(allDemands))
}
