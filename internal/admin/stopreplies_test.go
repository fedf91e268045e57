package admin

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"restripe/internal/base/errkind"
	"restripe/internal/base/topology"
	"restripe/internal/cluster/mapclient"
	"restripe/internal/control/coordinator/clusterstate"
	"restripe/internal/control/coordinator/liveness"
	"restripe/internal/metadata"
	"restripe/internal/rpc/rpctest"
	"restripe/internal/tablet"
	"restripe/internal/tablet/routing"
)

// F301: a reply from before the check may be that of a killed process whose disk has since been emptied.
func TestStopCheckAcceptsNoReplyFromBeforeItsStart(t *testing.T) {
	endpoint := rpctest.StartEndpoint(t, rpctest.NewCredentials(t), topology.Peer{ID: 1})
	leaders := make(chan *tablet.Leader, 1)
	host, err := tablet.OpenHost(tablet.HostOptions{
		Directory: "metadata", FileSystem: vfs.NewMem(), Self: endpoint.Peer, Server: endpoint.Server, Client: endpoint.Client,
		OnLeadership: func(ctx context.Context, leader *tablet.Leader) {
			select {
			case leaders <- leader:
			case <-ctx.Done():
			}
		},
	})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, host.Close()) })
	var oldestReplyTime atomic.Pointer[time.Time]
	liveness.CheckNodes.Handle(host, func(context.Context, *tablet.Leader, tablet.RequestID, time.Duration) ([]topology.NodeID, error) {
		return nil, nil
	})
	clusterstate.GetReport.Handle(host, func(_ context.Context, _ *tablet.Leader, _ tablet.RequestID, maxAge time.Duration) (clusterstate.Report, error) {
		oldestReplyTime.Store(new(time.Now().Add(-maxAge)))
		return clusterstate.Report{}, errkind.Invalid.Errorf("the test root has no report")
	})
	members := []topology.Peer{endpoint.Peer}
	require.NoError(t, tablet.Bootstrap(t.Context(), endpoint.Client, metadata.RootTablet, members))
	<-leaders
	client := newNodeClient(&Conn{cluster: &mapclient.Client{Router: routing.NewRouter(endpoint.Client, func(tablet.ID) []topology.Peer { return members })}})

	var startedAt time.Time
	// A loaded machine can make the root unavailable for a while.
	for err = errkind.Unavailable; errors.Is(err, errkind.Unavailable); {
		startedAt = time.Now()
		_, err = client.checkStop(t.Context(), selection{})
	}
	require.ErrorContains(t, err, "the test root has no report")
	require.GreaterOrEqual(t, oldestReplyTime.Load().Sub(startedAt), time.Duration(0))
}
