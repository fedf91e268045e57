package reporting

import (
	"time"

	"restripe/internal/cluster"
)

// linkLoad is the demand on the nodes of one link, and the sum of their caps in bytes per second.
type linkLoad struct {
	LinkDemand
	capRate float64
}

// ComputeMinWaveDuration returns the least time in which the conversion cap allows a wave that has these demands and
// sends networkBytes in all. See journal/wave-rate.md.
func (demands LinkDemands) ComputeMinWaveDuration(clusterMap *cluster.Map, networkBytes int64) time.Duration {
	loads := demands.listLinkLoads(clusterMap, clusterMap.Settings.ConversionCap)
	if networkBytes == 0 || len(loads) == 0 {
		return 0
	}
	seconds := min(computeMinSeconds(loads, float64(networkBytes)), maxEstimatedSeconds)
	return time.Duration(seconds * float64(time.Second))
}

// listLinkLoads returns the links that have a cap and a node with a demand.
func (demands LinkDemands) listLinkLoads(clusterMap *cluster.Map, capShare float64) (loads []linkLoad) {
	links := map[cluster.LinkID]linkLoad{}
	for _, node := range clusterMap.ListNodes(cluster.Node.IsUpStorage) {
		link := links[node.GetLinkID()]
		link.LinkDemand = link.addDemand(demands[node.ID])
		link.capRate += capShare * float64(node.LinkBandwidth)
		links[node.GetLinkID()] = link
	}
	for _, link := range links {
		if link.LinkDemand != (LinkDemand{}) && link.capRate > 0 {
			loads = append(loads, link)
		}
	}
	return loads
}

// computeMinSeconds returns a lower bound for any choice of builders. Beside the demands, the builders together send
// the rest of networkBytes, and receive the rest of it, each in proportion to the rows that it builds. A link can
// therefore build only what its busier direction has room for, and all links together must build everything.
func computeMinSeconds(loads []linkLoad, networkBytes float64) float64 {
	builtSentBytes, builtReceivedBytes := networkBytes, networkBytes
	var totalRate, lowSeconds float64
	for _, link := range loads {
		builtSentBytes -= float64(link.SentBytes)
		builtReceivedBytes -= float64(link.ReceivedBytes)
		totalRate += link.capRate
		lowSeconds = max(lowSeconds, float64(max(link.SentBytes, link.ReceivedBytes))/link.capRate)
	}
	// In this further time, the links could carry all bytes in both directions.
	highSeconds := lowSeconds + networkBytes/totalRate
	const bisectionCount = 20
	for range bisectionCount {
		seconds, builtShare := (lowSeconds+highSeconds)/2, 0.0
		for _, link := range loads {
			builtShare += min((seconds*link.capRate-float64(link.SentBytes))/max(1, builtSentBytes),
				(seconds*link.capRate-float64(link.ReceivedBytes))/max(1, builtReceivedBytes))
		}
		if builtShare >= 1 {
			highSeconds = seconds
		} else {
			lowSeconds = seconds
		}
	}
	return lowSeconds
}
