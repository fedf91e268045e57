package admin

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"restripe/internal/base/errkind"
	"restripe/internal/cluster"
	"restripe/internal/config"
	"restripe/internal/control/coordinator/clusterstate"
	"restripe/internal/rpc"
	"restripe/internal/telemetry"
)

const (
	gatewayConcurrency = 64
	gatewayTimeout     = 2 * time.Second
)

// GetNodeMetrics returns the metrics of one node in the Prometheus text format. It uses the cached map, so it works
// while the root has no leader.
func (client *statusClient) GetNodeMetrics(ctx context.Context, name string) ([]byte, error) {
	return callNamedNode(ctx, client, telemetry.GetMetrics, name, struct{}{})
}

// GetNodeProfile returns a profile of one node's process, in the format of pprof.
func (client *statusClient) GetNodeProfile(ctx context.Context, name string, request telemetry.ProfileRequest) ([]byte, error) {
	if _, err := client.cluster.SyncMap(ctx); err != nil {
		return nil, err
	}
	return callNamedNode(ctx, client, telemetry.GetProfile, name, request)
}

func callNamedNode[Request any](ctx context.Context, client *statusClient, method rpc.Method[Request, []byte], name string, request Request) ([]byte, error) {
	nodes := client.cluster.GetMap().ListNodes(func(node cluster.Node) bool { return node.Name == name && node.State != cluster.NodeReplaced })
	if len(nodes) == 0 {
		return nil, errkind.NotFound.Errorf("no node is named %q", name)
	}
	return method.Call(ctx, client.cluster.RPC, nodes[0].GetPeer(), request)
}

// CollectReadLatencies returns the histogram of each gateway that is up in the cached map and answers, by name.
func (client *statusClient) CollectReadLatencies(ctx context.Context) map[string]telemetry.ReadLatency {
	latencies := map[string]telemetry.ReadLatency{}
	var mutex sync.Mutex
	var calls errgroup.Group
	calls.SetLimit(gatewayConcurrency)
	for _, node := range client.cluster.GetMap().ListNodes(func(node cluster.Node) bool { return node.State == cluster.NodeUp && node.HasRole(config.RoleGateway) }) {
		calls.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, gatewayTimeout)
			defer cancel()
			latency, err := telemetry.GetReadLatency.Call(ctx, client.cluster.RPC, node.GetPeer(), struct{}{})
			if err == nil {
				mutex.Lock()
				defer mutex.Unlock()
				latencies[node.Name] = latency
			}
			return err
		})
	}
	_ = calls.Wait() // The status reports the nodes that do not answer.
	return latencies
}

// GetRecentStatus is GetStatus for a caller that polls: a large cluster answers from probes that are up to maxAge old.
func (client *statusClient) GetRecentStatus(ctx context.Context, maxAge time.Duration) (*Status, error) {
	return client.buildStatus(ctx, func() (clusterstate.Report, error) {
		return callRoot(ctx, client.Conn, clusterstate.GetStatusReport, maxAge)
	})
}

// SumConversionCaps returns the bytes per second that the storage nodes of a wave's cohorts may send for it, by the cached map.
func (client *waveClient) SumConversionCaps(wave *ConversionReport) (bytesPerSecond float64) {
	clusterMap := client.cluster.GetMap()
	for _, node := range clusterMap.ListNodes(cluster.Node.IsUpStorage) {
		if _, isSelected := wave.Targets[node.Cohort]; isSelected {
			bytesPerSecond += clusterMap.Settings.ConversionCap * float64(node.LinkBandwidth)
		}
	}
	return bytesPerSecond
}
