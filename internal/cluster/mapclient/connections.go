package mapclient

import (
	"context"
	"time"

	"restripe/internal/base/clock"
	"restripe/internal/base/qos"
	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/config"
	"restripe/internal/rpc"
)

const (
	// A connection carries one call at a time. The second one serves a read that overlaps another, or an abandoned one.
	sparesPerNode      = 2
	spareCheckInterval = 2 * time.Second
)

// KeepConnections keeps a gateway connected to every storage node and metadata server that is up, so that no read waits
// for a handshake. It returns when ctx ends.
func (client *Client) KeepConnections(ctx context.Context) {
	clock.RunPeriodically(ctx, "keep connections open", spareCheckInterval, func(ctx context.Context) error {
		peers, gatewayCount := map[qos.Class][]topology.Peer{}, 0
		for _, node := range client.GetMap().Nodes {
			if node.IsUpStorage() {
				peers[qos.ClassClient] = append(peers[qos.ClassClient], node.GetPeer())
			}
			if node.State == cluster.NodeUp && node.HasRole(config.RoleMetadata) {
				peers[qos.ClassControl] = append(peers[qos.ClassControl], node.GetPeer())
			}
			if node.State == cluster.NodeUp && node.HasRole(config.RoleGateway) {
				gatewayCount++
			}
		}
		client.RPC.KeepSpareConnections(ctx, peers, min(sparesPerNode, rpc.MaxSpareConnections/max(gatewayCount, 1)))
		return nil
	})
}

// ApplyRevocations passes the revoked serial numbers of each map to the client's credentials, until ctx ends. A process
// with a map thereby does not depend on the delivery of its ProtectionRecord.
func (client *Client) ApplyRevocations(ctx context.Context) {
	var applied cluster.SerialSet
	for ctx.Err() == nil {
		current, changed := client.WatchMap()
		if current.RevokedSerials != applied {
			applied = current.RevokedSerials
			client.RPC.GetCredentials().RevokeSerials(applied.ListSerials())
		}
		select {
		case <-ctx.Done():
		case <-changed:
		}
	}
}
