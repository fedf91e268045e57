package tablet

import (
	"context"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/topology"
	"restripe/internal/rpc/rpctest"
)

func TestCopyOfAMemberTakesPartOnlyAfterTheOriginalHasStopped(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	c := startCluster(t, 4, 4, HostOptions{})
	_, followers := c.waitForCurrentMembers()
	original := followers[0]
	copied := &testNode{
		peer: topology.Peer{ID: original.peer.ID, Address: newLoopbackAddress()},
		disk: original.copyDisk(),
	}
	c.incrementRange("key", 1, 10)
	c.startNode(copied)
	hasRecovered := func() bool { return len(copied.host.ListRecoveredTablets()) > 0 }
	require.Never(t, hasRecovered, 2*time.Second, 10*time.Millisecond)
	c.incrementRange("key", 11, 20)
	c.waitForCurrentMembers()

	c.crashNodes(original)
	waitUntil(t, "the copy has recovered", hasRecovered)
}

// scopedListener closes its accepted connections when ctx ends.
type scopedListener struct {
	net.Listener
	ctx context.Context
}

func (listener scopedListener) Accept() (net.Conn, error) {
	connection, err := listener.Listener.Accept()
	if err == nil {
		context.AfterFunc(listener.ctx, func() { _ = connection.Close() })
	}
	return connection, err
}

// connectNode serves the address of node until disconnect.
func (c *testCluster) connectNode(node *testNode) (disconnect func()) {
	listener, err := net.Listen("tcp", node.peer.Address)
	require.NoError(c.t, err)
	ctx, cancel := context.WithCancel(c.t.Context())
	server := node.endpoint.Server
	go func() { _ = server.Serve(scopedListener{listener, ctx}) }()
	return func() {
		_ = listener.Close()
		cancel()
	}
}

func TestPausedMemberStopsAfterItsCopyHasTakenPart(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	resumeMemberAfterItsCopy(t, false).requireCall(getCountMethod, "key", 20)
}

func TestPausedMemberRecoversAgainIfItsPeerHasRestarted(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	resumeMemberAfterItsCopy(t, true).requireCall(getCountMethod, "key", 20)
}

// resumeMemberAfterItsCopy acknowledges 20 increments of "key". The original and the lagging member are a quorum of 3,
// and lack the 10 that the copy has acknowledged. restartsLagging restarts that member while the copy runs.
func resumeMemberAfterItsCopy(t *testing.T, restartsLagging bool) *testCluster {
	c := startCluster(t, 3, 3, HostOptions{})
	holder, followers := c.waitForCurrentMembers()
	original, lagging := followers[0], followers[1]
	disconnects := map[*testNode]func(){}
	restartNode := func(node *testNode) {
		c.crashNodes(node)
		node.endpoint = rpctest.StartEndpoint(t, c.credentials, topology.Peer{ID: node.peer.ID})
		c.startHost(node)
		disconnects[node] = c.connectNode(node)
	}
	for _, node := range followers {
		restartNode(node)
		c.waitForCurrentMembers()
	}
	c.incrementRange("key", 1, 10)

	pause, resume := context.WithCancel(t.Context())
	defer resume()
	d := original.host.getDriver(testTablet)
	require.NoError(t, d.submitAction(pause, func() {
		if restartsLagging {
			// Without a known leader, the blocked driver sends no keep-alives, to which the holder would answer by
			// stopping it.
			status := *d.status.Load()
			status.Leader = topology.Peer{}
			d.status.Store(&status)
		}
		<-pause.Done()
	}))
	disconnects[original]()
	copied := &testNode{
		peer: topology.Peer{ID: original.peer.ID, Address: newLoopbackAddress()},
		disk: original.copyDisk(),
	}
	c.startNode(copied)
	waitUntil(t, "the copy has recovered", func() bool { return len(copied.host.ListRecoveredTablets()) > 0 })
	if restartsLagging {
		disconnects[lagging]()
		restartNode(lagging)
		waitUntil(t, "the lagging member has recovered", func() bool { return len(lagging.host.ListRecoveredTablets()) > 0 })
	}
	disconnects[lagging]()
	// Two of the router's three addresses refuse connections, so it does not wait for the election after a recovery.
	waitUntil(t, "the holder or the copy leads", func() bool {
		holderTerm := holder.host.getDriver(testTablet).status.Load().Term
		return holderTerm == copied.host.getDriver(testTablet).status.Load().Term &&
			(holder.host.GetLeader(testTablet) != nil || copied.host.GetLeader(testTablet) != nil)
	})
	c.incrementRange("key", 11, 20)
	c.crashNodes(holder, copied)

	c.connectNode(original)
	c.connectNode(lagging)
	resume()
	hasStopped := func() bool { return original.host.ctx.Err() != nil }
	isRecovering := func() bool { return restartsLagging && !d.status.Load().IsRecovered }
	waitUntil(t, "the original has stopped or a leader is elected", func() bool {
		_, leader := c.findLeader()
		return hasStopped() || isRecovering() || leader != nil
	})
	if hasStopped() {
		c.crashNodes(original)
		c.startNode(original)
		c.startNode(holder)
	} else if isRecovering() {
		c.startNode(holder)
	}
	return c
}
