package server

import (
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/config"
	"restripe/internal/rpc/health"
)

func TestStopFinishesRequestsInFlight(t *testing.T) {
	started, stopping, stopped := make(chan struct{}), make(chan struct{}), make(chan struct{})
	handler := &readinessHandler{next: http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		close(started)
		<-stopping
		_, _ = io.WriteString(writer, "content")
	})}
	gateway := httptest.NewServer(handler)
	defer gateway.Close()
	gateway.Config.RegisterOnShutdown(func() { close(stopping) })
	go func() {
		<-started
		handler.stopGateway(t.Context(), gateway.Config)
		_ = gateway.Config.Close()
		close(stopped)
	}()
	response, err := gateway.Client().Get(gateway.URL + "/bucket/key")
	require.NoError(t, err)
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	require.Equal(t, "content", string(content))
	<-stopped
}

func TestReadinessPathLeavesSignedRequestsToS3(t *testing.T) {
	var readinessErr error
	handler := &readinessHandler{next: http.NotFoundHandler(), checkReadiness: func() error { return readinessErr }}
	getStatus := func(target string, authorization ...string) int {
		recorder, request := httptest.NewRecorder(), httptest.NewRequest(http.MethodGet, target, nil)
		request.Header.Set("Authorization", strings.Join(authorization, ""))
		handler.ServeHTTP(recorder, request)
		return recorder.Code
	}
	require.Equal(t, http.StatusNotFound, getStatus(readinessPath, "AWS4-HMAC-SHA256"))
	require.Equal(t, http.StatusNotFound, getStatus(readinessPath+"?X-Amz-Signature=0"))
	require.Equal(t, http.StatusOK, getStatus(readinessPath))
	readinessErr = errors.New("starting")
	require.Equal(t, http.StatusServiceUnavailable, getStatus(readinessPath))
	readinessErr = nil
	handler.isStopping.Store(true)
	require.Equal(t, http.StatusServiceUnavailable, getStatus(readinessPath))
}

func TestIsolationRequiresHalfOfOneRole(t *testing.T) {
	// Each character is a node: healthy, slow, unreachable, refusing, or down in the map.
	states := map[rune]health.State{
		'h': health.Healthy, 's': health.Slow, 'u': health.Unreachable, 'r': health.Refusing, 'd': health.Unreachable,
	}
	for _, test := range []struct{ metadata, storage, expected string }{
		{"", "", ""},
		{"uuuhhhhh", "uuuhhhhhh", ""},
		{"ssssssss", "ddddddhhh", ""},
		{"uurrhhhh", "hhhhhhhhh", "cut off: 4 of 8 metadata nodes do not answer"},
		{"hhhhhhhh", "uuuuuuuhd", "cut off: 7 of 8 storage nodes do not answer"},
	} {
		clusterMap, statesByID := &cluster.Map{
			Nodes: map[topology.NodeID]cluster.Node{},
		}, map[topology.NodeID]health.State{}
		for role, symbols := range map[config.Role]string{
			config.RoleMetadata: test.metadata, config.RoleStorage: test.storage,
		} {
			for _, symbol := range symbols {
				node := cluster.Node{
					NodeInfo: cluster.NodeInfo{ID: topology.NodeID(len(statesByID) + 1), Roles: []config.Role{role}},
					State:    cluster.NodeUp,
				}
				if symbol == 'd' {
					node.State = cluster.NodeDown
				}
				clusterMap.Nodes[node.ID], statesByID[node.ID] = node, states[symbol]
			}
		}
		err := checkReachability(clusterMap, func(peer topology.Peer) health.State { return statesByID[peer.ID] })
		if test.expected == "" {
			require.NoError(t, err, test)
		} else {
			require.EqualError(t, err, test.expected, test)
		}
	}
}

// F822.
func TestIdleGatewayProbesEnoughStorageNodesToFindItsIsolation(t *testing.T) {
	var nodes []cluster.Node
	for id := range topology.NodeID(100) {
		nodes = append(nodes, cluster.Node{
			NodeInfo: cluster.NodeInfo{ID: id + 1, Roles: []config.Role{config.RoleStorage}}, State: cluster.NodeUp,
		})
	}
	clusterMap, statesByID := new(cluster.Map).ApplyDelta(cluster.Delta{Nodes: nodes}), map[topology.NodeID]health.State{}
	getState := func(peer topology.Peer) health.State { return statesByID[peer.ID] }
	require.Len(t, listIsolationProbes(clusterMap, false, getState), storageSampleSize)
	for range 2 {
		require.NoError(t, checkReachability(clusterMap, getState))
		for _, peer := range listIsolationProbes(clusterMap, false, getState) {
			statesByID[peer.ID] = health.Unreachable
		}
	}
	require.ErrorContains(t, checkReachability(clusterMap, getState), "100 of 100 storage nodes")
}
