// Package lookup measures the latency of linearizable reads of tablets in virtual time, with real hosts and routers on
// a model of virtual machines. Computation takes no time, so the results do not depend on the test's own machine.
// journal/leaderless-lookups.md has the calibration.
package lookup

import (
	"context"
	"flag"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"restripe/internal/base/topology"
	"restripe/internal/rpc"
	"restripe/internal/rpc/rpctest"
	"restripe/internal/tablet"
	"restripe/internal/tablet/routing"
)

var (
	serverCount   = flag.Int("servers", 16, "metadata servers; the site has 33")
	tabletCount   = flag.Int("tablets", 32, "tablets; the site has 132")
	gatewayCount  = flag.Int("gateways", 2, "gateways; the site has 8")
	readRate      = flag.Float64("read-rate", 265, "reads per second of each gateway")
	writeRate     = flag.Float64("write-rate", 15, "writes per second of each gateway")
	phaseDuration = flag.Duration("phase", 3*time.Second, "virtual duration of each phase")
	seed          = flag.Uint64("seed", 1, "seed of the pauses, the delays and the requests")
)

const (
	voterCount = 12
	// keyCount keys of each tablet are read and written, the first ones most often.
	keyCount          = 100
	serverPacketCost  = 100 * time.Microsecond
	gatewayPacketCost = 20 * time.Microsecond
	// maxP99 is the target of a whole GET. Reads that depend on their leaders exceed it several times.
	maxP99 = 50 * time.Millisecond

	incrementMethod tablet.Method[byte, int64] = "increment"
	getCountMethod  tablet.Method[byte, int64] = "getCount"
)

var (
	normalPauses = pauseModel{share: 0.01, meanDuration: 10 * time.Millisecond}
	busyPauses   = pauseModel{share: 0.06, meanDuration: 15 * time.Millisecond}
	slowPauses   = pauseModel{share: 0.55, meanDuration: 20 * time.Millisecond}
)

func readCount(reader tablet.Reader, key byte) (int64, error) {
	value, _, err := reader.Get([]byte{key})
	return tablet.DecodeCounter(value), err
}

func incrementCount(ctx context.Context, leader *tablet.Leader, id tablet.RequestID, key byte) (int64, error) {
	return tablet.Update(ctx, leader, id, string(key), func(transaction *tablet.Transaction) (int64, error) {
		count, err := readCount(transaction, key)
		transaction.Add([]byte{key}, 1)
		return count + 1, err
	})
}

type site struct {
	servers, gateways []*machine
	routers           []*routing.Router
	// minCounts has the highest count of each tablet and key that any client has seen.
	minCounts [][keyCount]atomic.Int64
	// elapsedTimes has the durations of the reads of all phases, including the pauses of their gateways.
	elapsedTimes []time.Duration
}

func startSite(t *testing.T, credentials *rpc.Credentials) *site {
	s, machines := &site{minCounts: make([][keyCount]atomic.Int64, *tabletCount)}, map[string]*machine{}
	var peers []topology.Peer
	for index := range *serverCount {
		peers = append(peers, topology.Peer{ID: topology.NodeID(index + 1), Address: fmt.Sprint("server", index)})
		s.servers = append(s.servers, newMachine(t.Context(), machines, peers[index].Address, serverPacketCost))
	}
	for index := range *gatewayCount {
		address := fmt.Sprint("gateway", index)
		s.gateways = append(s.gateways, newMachine(t.Context(), machines, address, gatewayPacketCost))
	}
	newClient := func(dialer *machine) *rpc.Client {
		client := rpc.NewClientWithDialer(dialer, credentials, &rpc.Meter{})
		t.Cleanup(client.Close)
		return client
	}
	for index, peer := range peers {
		server := rpc.NewServer(peer.ID, credentials, &rpc.Meter{})
		go func() { _ = server.Serve(s.servers[index]) }()
		t.Cleanup(func() { _ = server.Close() })
		host, err := tablet.OpenHost(tablet.HostOptions{
			Directory: "metadata", FileSystem: vfs.NewMem(), Self: peer,
			Server: server, Client: newClient(s.servers[index]),
		})
		require.NoError(t, err)
		t.Cleanup(func() { _ = host.Close() })
		incrementMethod.Handle(host, incrementCount)
		getCountMethod.HandleView(host, readCount)
	}
	members, random := map[tablet.ID][]topology.Peer{}, rand.New(rand.NewPCG(*seed, 0))
	client := newClient(s.gateways[0])
	for id := range tablet.ID(*tabletCount) {
		// The first member is the first leader.
		first := int(id) % len(peers)
		others := slices.Delete(slices.Clone(peers), first, first+1)
		random.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
		members[id] = append([]topology.Peer{peers[first]}, others[:voterCount-1]...)
		require.NoError(t, tablet.Bootstrap(t.Context(), client, id, members[id]))
	}
	for _, gateway := range s.gateways {
		gateway.setPauses(normalPauses)
		router := routing.NewRouter(newClient(gateway), func(id tablet.ID) []topology.Peer { return members[id] })
		s.routers = append(s.routers, router)
	}
	return s
}

// makeRequest also checks that the answer is not older than one that a client has received before the request.
func (s *site) makeRequest(t *testing.T, router *routing.Router, id tablet.ID, key byte, isWrite bool) {
	seen, call := &s.minCounts[id][key], getCountMethod.CallView
	if isWrite {
		call = incrementMethod.Call
	}
	minCount := seen.Load()
	count, err := call(t.Context(), router, id, key)
	if assert.NoError(t, err) {
		assert.GreaterOrEqual(t, count, minCount, "stale answer for key %d of tablet %d", key, id)
	}
	for minCount < count && !seen.CompareAndSwap(minCount, count) {
		minCount = seen.Load()
	}
}

// runClients sends requests at Poisson times, and returns the sorted durations of the reads. These omit the pauses
// of their own gateway: no choice of server avoids one, and a single long one exceeds 1% of a short phase.
func (s *site) runClients(t *testing.T, duration time.Duration) (durations []time.Duration) {
	var requests sync.WaitGroup
	var mutex sync.Mutex
	random, rate := rand.New(rand.NewPCG(*seed, uint64(time.Now().UnixNano()))), *readRate+*writeRate
	for endAt := time.Now().Add(duration); time.Now().Before(endAt); {
		time.Sleep(time.Duration(random.ExpFloat64() / rate / float64(len(s.routers)) * float64(time.Second)))
		gatewayIndex, id := random.IntN(len(s.routers)), tablet.ID(random.IntN(*tabletCount))
		key, isWrite := byte(random.IntN(1+random.IntN(keyCount))), random.Float64()*rate < *writeRate
		requests.Go(func() {
			startedAt := time.Now()
			s.makeRequest(t, s.routers[gatewayIndex], id, key, isWrite)
			mutex.Lock()
			defer mutex.Unlock()
			if !isWrite {
				durations = append(durations, s.gateways[gatewayIndex].measureRunningTime(startedAt))
				s.elapsedTimes = append(s.elapsedTimes, time.Since(startedAt))
			}
		})
	}
	requests.Wait()
	slices.Sort(durations)
	return durations
}

func takePacketCount(machines []*machine) (packetCount float64) {
	for _, m := range machines {
		packetCount += float64(m.packetCount.Swap(0))
	}
	return packetCount
}

// measurePhase gives the first slowCount servers slowPauses, and the others pauses.
func (s *site) measurePhase(t *testing.T, name string, pauses pauseModel, slowCount int) {
	for index, server := range s.servers {
		if index < slowCount {
			server.setPauses(slowPauses)
		} else {
			server.setPauses(pauses)
		}
	}
	takePacketCount(slices.Concat(s.servers, s.gateways))
	durations := s.runClients(t, *phaseDuration)
	readCount := float64(len(durations))
	getQuantile := func(share float64) time.Duration {
		return durations[int(share*readCount)].Round(100 * time.Microsecond)
	}
	t.Logf("%-18s p50 %-7v p99 %-8v p99.9 %-8v packets per read: servers %.1f, gateways %.1f",
		name, getQuantile(0.5), getQuantile(0.99), getQuantile(0.999),
		takePacketCount(s.servers)/readCount, takePacketCount(s.gateways)/readCount)
	assert.Less(t, getQuantile(0.99), maxP99, name)
}

func TestSlowServersDoNotSetTheTailOfReads(t *testing.T) {
	if testing.Short() {
		t.Skip("slow: simulates 10,000 requests")
	}
	slog.SetLogLoggerLevel(slog.LevelError)
	credentials := rpctest.NewCredentials(t)
	// Pebble's pools hold channels, so the process can have only one bubble.
	synctest.Test(t, func(t *testing.T) {
		t.Cleanup(func() { time.Sleep(2 * time.Minute) })
		s := startSite(t, credentials)
		s.runClients(t, 5*time.Second)
		s.elapsedTimes = nil
		s.measurePhase(t, "no slow server", normalPauses, 0)
		s.measurePhase(t, "1 slow server", normalPauses, 1)
		s.measurePhase(t, "3 slow servers", normalPauses, 3)
		s.measurePhase(t, "1 slow, all busy", busyPauses, 1)
		// One pause of a gateway is far below 1% of all phases together.
		slices.Sort(s.elapsedTimes)
		elapsedP99 := s.elapsedTimes[len(s.elapsedTimes)*99/100]
		t.Log("p99 of all phases, with the gateways' pauses:", elapsedP99)
		assert.Less(t, elapsedP99, maxP99)
	})
}
