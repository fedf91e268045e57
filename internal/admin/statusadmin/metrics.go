package statusadmin

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"restripe/internal/base/errkind"
	"restripe/internal/cluster"
	"restripe/internal/config"
	"restripe/internal/rpc"
	"restripe/internal/telemetry"
)

const (
	gatewayConcurrency = 64
	gatewayTimeout     = 2 * time.Second
)

// GetNodeMetrics returns the metrics of one node in the Prometheus text format. It uses the cached map, so it works
// while the root has no leader.
func (client *Client) GetNodeMetrics(ctx context.Context, name string) ([]byte, error) {
	return callNamedNode(ctx, client, telemetry.GetMetrics, name, struct{}{})
}

// GetNodeProfile returns a profile of one node's process, in the format of pprof.
func (client *Client) GetNodeProfile(
	ctx context.Context, name string, request telemetry.ProfileRequest,
) ([]byte, error) {
	if _, err := client.Cluster.SyncMap(ctx); err != nil {
		return nil, err
	}
	return callNamedNode(ctx, client, telemetry.GetProfile, name, request)
}

func callNamedNode[Request any](
	ctx context.Context, client *Client, method rpc.Method[Request, []byte], name string, request Request,
) ([]byte, error) {
	nodes := client.Cluster.GetMap().ListNodes(func(node cluster.Node) bool {
		return node.Name == name && node.State != cluster.NodeReplaced
	})
	if len(nodes) == 0 {
		return nil, errkind.NotFound.Errorf("no node is named %q", name)
	}
	return method.Call(ctx, client.Cluster.RPC, nodes[0].GetPeer(), request)
}

// CollectReadLatencies returns the histogram of each gateway that is up in the cached map and answers, by name.
func (client *Client) CollectReadLatencies(ctx context.Context) map[string]telemetry.ReadLatency {
	latencies := map[string]telemetry.ReadLatency{}
	var mutex sync.Mutex
	var calls errgroup.Group
	calls.SetLimit(gatewayConcurrency)
	for _, node := range client.Cluster.GetMap().ListNodes(func(node cluster.Node) bool {
		return node.State == cluster.NodeUp && node.HasRole(config.RoleGateway)
	}) {
		calls.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, gatewayTimeout)
			defer cancel()
			latency, err := telemetry.GetReadLatency.Call(ctx, client.Cluster.RPC, node.GetPeer(), struct{}{})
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
