package tablet

import (
	"context"
	"io"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/topology"
	"restripe/internal/tablet/replica"
	"restripe/internal/tablet/wire"
)

// recordSamples repeats samples for tickCount ticks, and returns the resulting load.
func recordSamples(meter *loadMeter, tickCount int, samples ...loadSample) hostLoad {
	for tick := range tickCount {
		meter.recordSample(samples[tick%len(samples)], replica.TickInterval)
	}
	return meter.getLoad()
}

func TestOnlyLastingDelaysCountAsSlowness(t *testing.T) {
	meter := &loadMeter{}
	healthy, busy := recordSamples(meter, 600, loadSample{syncDuration: time.Millisecond}), hostLoad{LeaderCount: 2}
	require.True(t, busy.isBusierThan(healthy))
	require.False(t, hostLoad{LeaderCount: 1}.isBusierThan(healthy))
	require.False(t, recordSamples(meter, 1, loadSample{schedulingDelay: time.Minute}).isSlowerThan(healthy), "one pause")
	slow := recordSamples(meter, 20, loadSample{}, loadSample{schedulingDelay: 80 * time.Millisecond})
	require.True(t, slow.isSlowerThan(healthy))
	require.False(t, slow.isSlowerThan(slow))
	recovering := recordSamples(meter, 100, loadSample{})
	require.False(t, busy.isBusierThan(recovering), "a host that was slow 10 s ago")
	require.False(t, slow.isSlowerThan(recovering), "a host that was faulty 10 s ago")
	require.True(t, slow.isSlowerThan(recordSamples(meter, 300, loadSample{})))
}

func TestOnlyFaultsOfAHostCauseHandovers(t *testing.T) {
	t.Parallel()
	const millisecond, tabletCount = time.Millisecond, 9
	c := startCluster(t, 3, 3, HostOptions{})
	for id := testTablet + 1; id < testTablet+tabletCount; id++ {
		require.NoError(t, Bootstrap(t.Context(), c.client, id, c.peers))
	}
	for name, test := range map[string]struct {
		sample                loadSample
		expectedHandoverCount int
	}{
		"idle":                         {loadSample{millisecond, millisecond, 0.01}, 0},
		"overload":                     {loadSample{60 * millisecond, 0, 1}, 0},
		"overload that delays syncs":   {loadSample{15 * millisecond, 90 * millisecond, 0.9}, 0},
		"overload on a shared core":    {loadSample{300 * millisecond, 900 * millisecond, 0.15}, 0},
		"slow disk":                    {loadSample{millisecond, 40 * millisecond, 0.01}, 1},
		"slow disk of a busy host":     {loadSample{millisecond, 40 * millisecond, 0.6}, 1},
		"CPU taken by another program": {loadSample{60 * millisecond, 0, 0.02}, 1},
	} {
		t.Run(name, func(t *testing.T) {
			// The balancer under test gets the samples, and its successors count as idle however loaded the machine is.
			shouldMove := func(own, _ hostLoad) bool { return own.isSlowerThan(hostLoad{}) }
			// A handover can lapse on a starved machine.
			waitUntil(t, "the expected number of leaders has moved in one check", func() bool {
				node := slices.MaxFunc(c.nodes, func(a, b *testNode) int {
					return len(a.host.listLeaders()) - len(b.host.listLeaders())
				})
				leaders := node.host.listLeaders()
				if len(leaders) < 2 || len(leaders[0].listSuccessors()) == 0 {
					return false
				}
				b := &balancer{client: node.endpoint.Client, listLeaders: node.host.listLeaders}
				recordSamples(&b.meter, 100, test.sample)
				isFound := b.handOverOneLeader(t.Context(), leaders, shouldMove, CauseBalance, 0)
				require.False(t, isFound && test.expectedHandoverCount == 0)
				moved := slices.DeleteFunc(leaders, func(leader *Leader) bool { return leader.ctx.Err() == nil })
				return len(moved) == test.expectedHandoverCount
			})
		})
	}
}

func TestPlannedHandoverWaitsForHolds(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 1, HostOptions{})
	var leader *Leader
	waitUntil(t, "the tablet has a leader", func() bool {
		_, leader = c.findLeader()
		return leader != nil
	})
	release, err := leader.HoldLeadership(t.Context())
	require.NoError(t, err)
	handovers := make(chan struct{}, 1)
	leader.runWithoutHolds(time.Millisecond, func() { handovers <- struct{}{} })
	require.Len(t, handovers, 1, "a hold outlasts no timeout")
	<-handovers

	go leader.runWithoutHolds(time.Hour, func() { handovers <- struct{}{} })
	waitUntil(t, "the pending handover blocks new holds", func() bool {
		isAcquired := leader.holds.TryAcquire(1)
		if isAcquired {
			leader.holds.Release(1)
		}
		return !isAcquired
	})
	require.Empty(t, handovers)
	release()
	<-handovers
	_, err = leader.HoldLeadership(t.Context())
	require.NoError(t, err, "work resumes after a handover that has lapsed")
}

func TestHandoverSkipsUnsuitableMembers(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	c := startCluster(t, 4, 4, HostOptions{MayLead: func(id topology.NodeID) bool { return id != 2 }})
	c.nodes[2].host.HandOverLeaders()
	// A handover can lapse on a starved machine, and an election can have any result.
	waitUntil(t, "node 4 leads", func() bool {
		node, _ := c.findLeader()
		if node != nil && node != c.nodes[3] {
			node.host.HandOverLeaders()
		}
		return node == c.nodes[3]
	})
	leaders := c.nodes[3].host.listLeaders()
	c.nodes[0].host.HandOverLeaders()
	loads := c.nodes[3].host.balancer.fetchLoads(t.Context(), leaders, func(hostLoad) bool { return true })
	require.Empty(t, loads, "nodes 1 and 3 are stopping, and node 2 may not lead")
}

func TestRefusedConnectionsAreEvidenceOfAStoppedPeer(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 2, 1, HostOptions{})
	require.False(t, c.nodes[0].host.leaderChecker.isRefusingConnections(c.peers[1]))
	c.crashNodes(c.nodes[1])
	waitUntil(
		t, "node 2 refuses connections",
		func() bool { return c.nodes[0].host.leaderChecker.isRefusingConnections(c.peers[1]) },
	)
}

func TestHandoversSpreadBusyLeadersAndEnd(t *testing.T) {
	const hostCount, leadersPerHost, busyRate = 12, 11, 1000
	newMeter := func(rate int64, sampleCount int) *callMeter {
		meter := &callMeter{}
		for range sampleCount {
			meter.callCount.Add(rate)
			meter.takeSample()
		}
		return meter
	}
	hosts := make([][]*callMeter, hostCount)
	for index := range hostCount * leadersPerHost {
		// The counts are equal, and the first host has all busy leaders.
		rate := int64(1)
		if index < leadersPerHost {
			rate = busyRate
		}
		hosts[index/leadersPerHost] = append(hosts[index/leadersPerHost], newMeter(rate, callSampleWindow))
	}
	getLoad := func(host int) hostLoad {
		load := hostLoad{LeaderCount: len(hosts[host]), HealthyDuration: recoveryDuration}
		for _, meter := range hosts[host] {
			load.CallRate += meter.perSecond
		}
		return load
	}
	require.False(t, getLoad(0).shouldMoveLeader(newMeter(busyRate, callSampleWindow-1), getLoad(1)), "a new leader")
	handoverCount := 0
	for hasMoved := true; hasMoved; {
		hasMoved = false
		for pair := range hostCount * hostCount {
			from, to := pair/hostCount, pair%hostCount
			index := slices.IndexFunc(hosts[from], func(meter *callMeter) bool {
				return getLoad(from).shouldMoveLeader(meter, getLoad(to))
			})
			if index >= 0 {
				hosts[to] = append(hosts[to], hosts[from][index])
				hosts[from] = slices.Delete(hosts[from], index, index+1)
				handoverCount, hasMoved = handoverCount+1, true
				require.Less(t, handoverCount, hostCount*leadersPerHost/2)
			}
		}
	}
	for host := range hosts {
		require.Less(t, getLoad(host).CallRate, 2.0*busyRate)
		require.Len(t, hosts[host], leadersPerHost)
	}
}

func TestLeaderWithExtraWeightDisplacesOthersAndStays(t *testing.T) {
	heavy, light := &Leader{driver: &driver{id: 0}}, &Leader{driver: &driver{id: 1}}
	b := &balancer{
		listLeaders:    func() []*Leader { return []*Leader{heavy, light} },
		getExtraWeight: func(id ID) int { return map[ID]int{0: 5}[id] },
	}
	require.True(
		t, b.getLoad().shouldMoveLeader(&light.calls, hostLoad{LeaderCount: 5, HealthyDuration: recoveryDuration}),
	)
	for range 20 {
		require.Equal(t, []*Leader{light}, b.selectCandidates(b.listLeaders()))
	}
}

// startTruncatingProxy returns peer with the address of a proxy that forwards only byteCount bytes of its replies.
func startTruncatingProxy(t *testing.T, peer topology.Peer, byteCount int64) topology.Peer {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	context.AfterFunc(t.Context(), func() { _ = listener.Close() })
	go func() {
		for client, err := listener.Accept(); err == nil; client, err = listener.Accept() {
			if server, err := net.Dial("tcp", peer.Address); err == nil {
				context.AfterFunc(t.Context(), func() { _, _ = client.Close(), server.Close() })
				go func() { _, _ = io.Copy(server, client) }()
				go func() { _, _ = io.CopyN(client, server, byteCount) }()
			}
		}
	}()
	return topology.Peer{ID: peer.ID, Address: listener.Addr().String()}
}

func TestHostThatCannotSendLargeRepliesIsNoSuccessor(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	c := startCluster(t, 2, 2, HostOptions{})
	host, peer := c.nodes[0].host, c.nodes[1].host.options.Self
	paddedRequest := loadRequest{Format: wire.Format, NeedsPadding: true}
	_, err := loadMethod.Call(t.Context(), host.options.Client, peer, paddedRequest)
	require.NoError(t, err)
	// On a loaded machine, a call can exceed loadCallTimeout.
	require.Eventually(
		t, func() bool { return host.balancer.canSendLargePackets(t.Context(), peer) }, time.Minute, time.Millisecond,
	)

	truncated := startTruncatingProxy(t, peer, 9000)
	_, err = loadMethod.Call(t.Context(), host.options.Client, truncated, loadRequest{Format: wire.Format})
	require.NoError(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	_, err = loadMethod.Call(ctx, host.options.Client, truncated, paddedRequest)
	require.ErrorIs(t, err, context.DeadlineExceeded)
	require.False(t, host.balancer.canSendLargePackets(t.Context(), truncated))
}
