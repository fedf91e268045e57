package scale

import (
	"context"
	"syscall"
	"testing"

	"restripe/internal/admin"
	"restripe/internal/control/sweeper"
	"restripe/internal/metadata"
)

// A paused delegate leaves its call open, so only the cluster map can end that call before its timeout.
func TestSweepsMoveAwayFromPausedDelegate(t *testing.T) {
	c := startCluster(t, clusterOptions{
		rackCount: 2, storageNodesPerRack: 32, cohortCount: 1, serverCount: 3, serverCoreCount: 1, tabletCount: 1,
	})
	c.servers[(c.findLeader(metadata.RootTablet)+1)%c.serverCount].sendSignal(syscall.SIGSTOP)
	c.runAsAdmin("gc-s", func(ctx context.Context, client *admin.Client) error {
		ctx, cancel := context.WithTimeout(ctx, sweeper.MaxSweepDuration)
		defer cancel()
		return client.FreeGarbage(ctx, true)
	})
}
