package test

import (
	"context"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/clock"
	"restripe/internal/devtools/workload"
)

func isGatewayReady(endpoint string) bool {
	response, err := http.Get(endpoint + "/-/ready")
	return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK
}

// startLoadBalancer sends each request to a gateway that was ready at its last poll, and does not retry on another.
func startLoadBalancer(t *testing.T, endpoints []string) string {
	var ready atomic.Pointer[[]string]
	var requestCount atomic.Int64
	ready.Store(&endpoints)
	t.Cleanup(clock.StartRepeating(t.Context(), 5*pollInterval, func(context.Context) bool {
		if polled := slices.DeleteFunc(slices.Clone(endpoints), func(endpoint string) bool { return !isGatewayReady(endpoint) }); len(polled) > 0 {
			ready.Store(&polled)
		}
		return true
	}))
	balancer := httptest.NewServer(&httputil.ReverseProxy{Rewrite: func(request *httputil.ProxyRequest) {
		candidates := *ready.Load()
		target, _ := url.Parse(candidates[requestCount.Add(1)%int64(len(candidates))])
		request.Out.URL.Scheme, request.Out.URL.Host = target.Scheme, target.Host
	}})
	t.Cleanup(balancer.Close)
	return balancer.URL
}

func (cluster *testCluster) waitForExit(name string) {
	node := cluster.getManifestNode(name)
	waitUntil(cluster.t, name+" exits", func() bool {
		isRunning, err := node.IsRunning()
		return err == nil && !isRunning
	})
}

// TestRollingRestartFailsNoRequest follows "Restart every node" in docs/guide/nodes.md, during a wave.
func TestRollingRestartFailsNoRequest(t *testing.T) {
	cluster := startFaultCluster(t, "--nodes", "16", "--gateways", "2", "--profile", "12+3", "--tablets", "2", "--conversion-cap", "0.05%")
	objects, manifest := cluster.putObjects("objects/", slices.Repeat([]int64{6 * mebibyte}, 10)), cluster.readManifest()
	traffic := cluster.newGatewayClient(startLoadBalancer(t, manifest.S3Endpoints)).StartTraffic(t.Context(), workload.TrafficOptions{
		Seed: 1, WorkerCount: 4, MaxObjectSize: mebibyte, RequestInterval: 5 * pollInterval, StaticObjects: objects,
	})
	defer traffic.StopWorkers()
	cluster.startSplit()
	for index, node := range manifest.Nodes {
		// Every second node gets only the signal.
		if index%2 == 0 {
			cluster.runAdminCommand("node", "maintenance", "start", "--wait", node.Name)
		}
		require.NoError(t, syscall.Kill(node.PID, syscall.SIGTERM))
		cluster.waitForExit(node.Name)
		requireSuccess(t, cluster.newDevCommand("start-node", node.Name))
		cluster.runAdminCommand("node", "maintenance", "end", "--wait", node.Name)
		cluster.waitUntilHealthy()
		if index < len(manifest.S3Endpoints) {
			waitUntil(t, "the gateway is ready", func() bool { return isGatewayReady(manifest.S3Endpoints[index]) })
		}
	}
	require.NoError(t, traffic.VerifyHistory(t.Context()))
	t.Log(traffic.GetReport())
	require.NoError(t, traffic.GetReport().CheckNoRefusals())
	cluster.convertAndWait("6+3")
	cluster.verifyObjects(objects)
}
