package tablet

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/topology"
)

func TestCopyOfAMemberTakesPartOnlyAfterTheOriginalHasStopped(t *testing.T) {
	c := startCluster(t, 4, 4, HostOptions{})
	_, followers := c.waitForCurrentMembers()
	original := followers[0]
	copied := &testNode{peer: topology.Peer{ID: original.peer.ID, Address: newLoopbackAddress()}, disk: original.copyDisk()}
	c.incrementRange("key", 1, 10)
	c.startNode(copied)
	hasRecovered := func() bool { return len(copied.host.ListRecoveredTablets()) > 0 }
	require.Never(t, hasRecovered, 2*time.Second, 10*time.Millisecond)
	c.incrementRange("key", 11, 20)
	c.waitForCurrentMembers()

	c.crashNodes(original)
	waitUntil(t, "the copy has recovered", hasRecovered)
}
