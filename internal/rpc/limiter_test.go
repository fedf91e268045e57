package rpc

import (
	"context"
	"io"
	"net"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"restripe/internal/base/knownbug"
	"restripe/internal/base/qos"
	"restripe/internal/base/topology"
)

const (
	// capBytes is the lowest cap that has burstsPerSecond bursts.
	capBytes = burstsPerSecond * efficientBurstBytes
	// lowCapBytes is that of a storage node with a quarter of a 400 Mbit/s link.
	lowCapBytes      = 1_250_000
	segmentBytes     = 64 << 10
	samplesPerSecond = 200
	linkDelay        = 250 * time.Microsecond
	transferMethod   = Method[bool, bool]("transfer")
)

// simulatedNetwork has unbounded socket buffers, and counts bytes as a switch would: when they cross the link.
type simulatedNetwork struct {
	t     *testing.T
	ctx   context.Context
	nodes []*simulatedNode
	tasks sync.WaitGroup
	// resumeTime, in Unix nanoseconds, is when the links of odd nodes forward the bytes that they have queued.
	resumeTime atomic.Int64
	// payload is that of every transfer. It may change only before the first one.
	payload []byte
}

type simulatedNode struct {
	network        *simulatedNetwork
	index          int
	listener       pipeListener
	client         *Client
	meter          Meter
	sent, received atomic.Int64
	// packetCount counts the sent packets. The network has no acknowledgements.
	packetCount atomic.Int64
	// extraDelay, in nanoseconds, is added to the packets that the node sends.
	extraDelay atomic.Int64
}

// runNetwork runs test with nodeCount nodes in virtual time.
func runNetwork(t *testing.T, nodeCount int, limit int64, test func(*testing.T, *simulatedNetwork)) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		network, credentials := &simulatedNetwork{t: t, ctx: ctx, payload: transferPayload}, newCredentials(t)
		defer network.tasks.Wait()
		for index := range nodeCount {
			node := &simulatedNode{network: network, index: index, listener: make(pipeListener, 64)}
			node.meter.SetLimit(qos.ClassConversion, limit)
			node.meter.SetLimit(qos.ClassRepair, limit)
			node.client = NewClient(credentials, &node.meter)
			node.client.dialer = node
			server := NewServer(1, credentials, &node.meter)
			transferMethod.HandleStream(server, network.handleTransfer)
			network.tasks.Go(func() { _ = server.Serve(node.listener) })
			network.nodes = append(network.nodes, node)
			defer server.Close()
			defer node.client.Close()
		}
		defer synctest.Wait()
		defer cancel()
		test(t, network)
	})
}

var transferPayload = make([]byte, 1_450_000)

func (network *simulatedNetwork) handleTransfer(_ context.Context, isUpload bool, payload io.Reader, respond Responder[bool]) error {
	if !isUpload {
		return respond(true, NewPayload(network.payload))
	}
	if _, err := io.Copy(io.Discard, payload); err != nil {
		return err
	}
	return respond(true, nil)
}

func (node *simulatedNode) DialContext(_ context.Context, _, address string) (net.Conn, error) {
	index, err := strconv.Atoi(address)
	server := node.network.nodes[index]
	clientSocket, clientLink := net.Pipe()
	serverSocket, serverLink := net.Pipe()
	dialed, accepted := &simulatedSocket{Conn: clientSocket}, &simulatedSocket{Conn: serverSocket}
	node.forwardBytes(server, dialed, clientLink, serverLink)
	server.forwardBytes(node, accepted, serverLink, clientLink)
	server.listener <- accepted
	return dialed, err
}

// simulatedSocket reports the bytes that have crossed the link, as a kernel does.
type simulatedSocket struct {
	net.Conn
	// lastSendTime is in Unix nanoseconds.
	forwardedBytes, lastSendTime atomic.Int64
}

var _ userSpaceConnection = (*simulatedSocket)(nil)

func (*simulatedSocket) IsReadable() bool      { return false }
func (*simulatedSocket) SetTCPOption(int, int) {}

func (socket *simulatedSocket) GetTCPInfo() (*unix.TCPInfo, error) {
	return &unix.TCPInfo{
		Snd_mss: segmentBytes, Min_rtt: uint32(2 * linkDelay / time.Microsecond), Bytes_acked: uint64(socket.forwardedBytes.Load()),
		Last_data_sent: uint32(time.Since(time.Unix(0, socket.lastSendTime.Load())).Milliseconds()),
	}, nil
}

func (node *simulatedNode) forwardBytes(receiver *simulatedNode, socket *simulatedSocket, source, destination net.Conn) {
	type packet struct {
		data        []byte
		arrivalTime time.Time
	}
	network, sendBuffer, receiveBuffer := node.network, make(chan packet, 1024), make(chan []byte, 1024)
	network.tasks.Go(func() {
		defer close(sendBuffer)
		buffer := make([]byte, segmentBytes)
		for byteCount, err := source.Read(buffer); err == nil; byteCount, err = source.Read(buffer) {
			sendBuffer <- packet{slices.Clone(buffer[:byteCount]), time.Now().Add(linkDelay + time.Duration(node.extraDelay.Load()))}
		}
	})
	network.tasks.Go(func() {
		defer close(receiveBuffer)
		for packet := range sendBuffer {
			if time.Sleep(time.Until(packet.arrivalTime)); node.index%2 == 1 || receiver.index%2 == 1 {
				time.Sleep(time.Until(time.Unix(0, network.resumeTime.Load())))
			}
			node.sent.Add(int64(len(packet.data) + packetOverheadBytes))
			receiver.received.Add(int64(len(packet.data) + packetOverheadBytes))
			socket.lastSendTime.Store(time.Now().UnixNano())
			socket.forwardedBytes.Add(int64(len(packet.data)))
			node.packetCount.Add(1)
			receiveBuffer <- packet.data
		}
	})
	network.tasks.Go(func() {
		defer destination.Close()
		for data := range receiveBuffer {
			_, _ = destination.Write(data)
		}
	})
}

func (network *simulatedNetwork) transferOnce(class qos.Class, sender, receiver int, isUpload bool) error {
	caller, server, payload := receiver, sender, io.Reader(nil)
	if isUpload {
		caller, server, payload = sender, receiver, NewPayload(network.payload)
	}
	peer := topology.Peer{Address: strconv.Itoa(server)}
	_, err := transferMethod.CallStream(qos.WithClass(network.ctx, class), network.nodes[caller].client, peer, isUpload, payload, nil)
	return err
}

// startFlows keeps an upload and a download running from sender to receiver.
func (network *simulatedNetwork) startFlows(class qos.Class, sender, receiver int) {
	for _, isUpload := range []bool{false, true} {
		network.tasks.Go(func() {
			var err error
			for err == nil {
				err = network.transferOnce(class, sender, receiver, isUpload)
			}
			assert.Error(network.t, network.ctx.Err(), "a transfer failed: %v", err)
		})
	}
}

// measureWindows returns the bytes of each counter in every sampled window of one second.
func measureWindows(secondCount int, counters ...*atomic.Int64) [][]int64 {
	totals, windows := make([][]int64, len(counters)), make([][]int64, len(counters))
	for sample := range secondCount*samplesPerSecond + 1 {
		for index, counter := range counters {
			if totals[index] = append(totals[index], counter.Load()); sample >= samplesPerSecond {
				windows[index] = append(windows[index], totals[index][sample]-totals[index][sample-samplesPerSecond])
			}
		}
		time.Sleep(time.Second / samplesPerSecond)
		synctest.Wait()
	}
	return windows
}

// getSteadyMean returns the mean of the windows that start after the first second.
func getSteadyMean(windows []int64) int64 {
	var total int64
	for _, byteCount := range windows[samplesPerSecond:] {
		total += byteCount
	}
	return total / int64(len(windows)-samplesPerSecond)
}

func assertCapReached(t *testing.T, windows []int64) {
	assert.LessOrEqual(t, slices.Max(windows), int64(capBytes))
	assert.Greater(t, getSteadyMean(windows), int64(capBytes*94/100))
}

func TestCapHoldsAtTheWireAndIsSharedFairly(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	for _, class := range []qos.Class{qos.ClassConversion, qos.ClassRepair} {
		runNetwork(t, 9, capBytes, func(t *testing.T, network *simulatedNetwork) {
			counters := []*atomic.Int64{&network.nodes[0].sent, &network.nodes[0].received}
			for _, node := range network.nodes[1:] {
				network.startFlows(class, node.index, 0)
				network.startFlows(class, 0, node.index)
				counters = append(counters, &node.sent, &node.received)
			}
			windows := measureWindows(5, counters...)
			assertCapReached(t, windows[0])
			assertCapReached(t, windows[1])
			for _, peerWindows := range windows[2:] {
				// A single window has only 20 bursts of a peer, so its share depends on the order of the turns.
				assert.InEpsilon(t, capBytes/8, getSteadyMean(peerWindows), 0.1)
				assert.GreaterOrEqual(t, slices.Min(peerWindows[samplesPerSecond:]), int64(capBytes/8*60/100))
			}
		})
	}
}

// Both ends of every connection are at their caps. A node is not always offered work, so the bound is lower.
func TestCapHoldsWhenAllNodesExchangeBytes(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	runNetwork(t, 5, capBytes, func(t *testing.T, network *simulatedNetwork) {
		var counters []*atomic.Int64
		for _, node := range network.nodes {
			for offset := 1; offset < len(network.nodes); offset++ {
				network.startFlows(qos.ClassConversion, node.index, (node.index+offset)%len(network.nodes))
			}
			counters = append(counters, &node.sent, &node.received)
		}
		for _, windows := range measureWindows(4, counters...) {
			assert.LessOrEqual(t, slices.Max(windows), int64(capBytes))
			assert.Greater(t, windows[len(windows)-1], int64(capBytes*90/100))
		}
	})
}

func TestLowCapHoldsWithFewBursts(t *testing.T) {
	runNetwork(t, 9, lowCapBytes, func(t *testing.T, network *simulatedNetwork) {
		for _, node := range network.nodes[1:] {
			network.startFlows(qos.ClassConversion, node.index, 0)
			network.startFlows(qos.ClassConversion, 0, node.index)
		}
		for _, windows := range measureWindows(5, &network.nodes[0].sent, &network.nodes[0].received) {
			assert.LessOrEqual(t, slices.Max(windows), int64(lowCapBytes))
			assert.Greater(t, windows[len(windows)-1], int64(lowCapBytes*85/100))
		}
	})
}

func TestCapHoldsWhenQueuedBytesLeaveAtOnce(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	checkCapAfterStalls(t, capBytes, 80)
	// Each stalled connection takes one burst from the others, which is a larger share of a lower cap.
	checkCapAfterStalls(t, 52*efficientBurstBytes, 60)
	checkCapAfterStalls(t, 2_500_000, 15)
}

// A short payload ends in a partial burst, and has more unannounced bytes per byte.
func TestCapHoldsForShortPayloads(t *testing.T) {
	for _, testCase := range []struct {
		limit, minMeanPercentage int64
		nodeCount                int
		hasStalls                bool
	}{{7_864_320, 94, 9, false}, {1_179_648, 80, 9, false}, {7_864_320, 85, 17, true}, {2_500_000, 80, 17, true}} {
		runNetwork(t, testCase.nodeCount, testCase.limit, func(t *testing.T, network *simulatedNetwork) {
			network.payload = transferPayload[:300_000]
			sent, received := network.startStar()
			if testCase.hasStalls {
				network.tasks.Go(network.stallRepeatedly)
			}
			for _, windows := range measureWindows(8, sent, received) {
				assert.LessOrEqual(t, slices.Max(windows), testCase.limit, "%+v", testCase)
				assert.Greater(t, getSteadyMean(windows), testCase.limit*testCase.minMeanPercentage/100, "%+v", testCase)
			}
		})
	}
}

func (network *simulatedNetwork) stallRepeatedly() {
	for range 3 {
		time.Sleep(1900 * time.Millisecond)
		network.resumeTime.Store(time.Now().Add(700 * time.Millisecond).UnixNano())
	}
}

func checkCapAfterStalls(t *testing.T, limit, minPercentage int64) {
	runNetwork(t, 17, limit, func(t *testing.T, network *simulatedNetwork) {
		for _, node := range network.nodes[1:] {
			network.startFlows(qos.ClassConversion, node.index, 0)
			network.startFlows(qos.ClassConversion, 0, node.index)
		}
		network.tasks.Go(network.stallRepeatedly)
		for _, windows := range measureWindows(8, &network.nodes[0].sent, &network.nodes[0].received) {
			assert.LessOrEqual(t, slices.Max(windows), limit)
			assert.Greater(t, slices.Min(windows), limit*minPercentage/100)
		}
	})
}

func TestSettingTheSameLimitKeepsTheWindow(t *testing.T) {
	runNetwork(t, 2, capBytes, func(t *testing.T, network *simulatedNetwork) {
		network.nodes[1].meter.SetLimit(qos.ClassConversion, 0)
		network.startFlows(qos.ClassConversion, 1, 0)
		network.tasks.Go(func() {
			for ; network.ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
				network.nodes[0].meter.SetLimit(qos.ClassConversion, capBytes)
			}
		})
		assertCapReached(t, measureWindows(4, &network.nodes[0].received)[0])
	})
}

func TestWaitForTokensDoesNotTimeOut(t *testing.T) {
	for _, isUpload := range []bool{false, true} {
		runNetwork(t, 2, 0, func(t *testing.T, network *simulatedNetwork) {
			// On the server each burst takes longer than progressTimeout.
			server := map[bool]int{false: 0, true: 1}[isUpload]
			network.nodes[server].meter.SetLimit(qos.ClassConversion, 10)
			startTime := time.Now()
			require.NoError(t, network.transferOnce(qos.ClassConversion, 0, 1, isUpload))
			require.Greater(t, time.Since(startTime), time.Duration(len(transferPayload))/20*time.Second)
		})
	}
}

func TestLimitLeavesOtherClassesUnthrottled(t *testing.T) {
	runNetwork(t, 2, 1000, func(t *testing.T, network *simulatedNetwork) {
		startTime := time.Now()
		require.NoError(t, network.transferOnce(qos.ClassClient, 0, 1, true))
		require.Less(t, time.Since(startTime), 10*linkDelay)
	})
}

func TestPackingHasItsOwnCapBesideConversion(t *testing.T) {
	const secondCount = 10
	runNetwork(t, 5, lowCapBytes, func(t *testing.T, network *simulatedNetwork) {
		meter := &network.nodes[0].meter
		meter.SetLimit(qos.ClassPacking, lowCapBytes)
		for _, node := range network.nodes[1:] {
			network.startFlows(qos.ClassConversion, 0, node.index)
			network.startFlows(qos.ClassPacking, 0, node.index)
		}
		assert.LessOrEqual(t, slices.Max(measureWindows(secondCount, &network.nodes[0].sent)[0]), int64(2*lowCapBytes))
		for _, class := range []qos.Class{qos.ClassConversion, qos.ClassPacking} {
			sentBytes, _ := meter.GetByteCounts(class)
			assert.LessOrEqual(t, sentBytes, int64(secondCount*lowCapBytes), class)
			assert.Greater(t, sentBytes, int64(secondCount*lowCapBytes*70/100), class)
		}
	})
}

func TestCapHoldsInWindowsJustOverOneSecond(t *testing.T) {
	runNetwork(t, 9, lowCapBytes, func(t *testing.T, network *simulatedNetwork) {
		sent, _ := network.startStar()
		var totals []int64
		var maxRate float64
		for endIndex := range 10 * samplesPerSecond {
			totals = append(totals, sent.Load())
			for sampleCount := samplesPerSecond; sampleCount <= min(endIndex, 2*samplesPerSecond); sampleCount++ {
				maxRate = max(maxRate, float64(totals[endIndex]-totals[endIndex-sampleCount])*samplesPerSecond/float64(sampleCount))
			}
			time.Sleep(time.Second / samplesPerSecond)
			synctest.Wait()
		}
		assert.LessOrEqual(t, maxRate, float64(lowCapBytes))
	})
}

func TestCapIncludesControlTrafficOfHalfTheCap(t *testing.T) {
	runNetwork(t, 9, lowCapBytes, func(t *testing.T, network *simulatedNetwork) {
		network.startControlCalls(network.nodes[0], "1", lowCapBytes/2)
		sent, _ := network.startStar()
		maxBytes := slices.Max(measureWindows(6, sent)[0][samplesPerSecond:])
		assert.LessOrEqual(t, maxBytes, int64(lowCapBytes))
	})
}

// Half of the senders stall with granted bursts in their sockets, for longer than the receiver reserves those. Whether a
// stall holds a burst depends on the order of the turns, which differs between runs.
func TestCapHoldsAtAReceiverAfterALongStall(t *testing.T) {
	const runCount, delay = 500, 200 * time.Millisecond
	var violation error
	for index := 0; index < runCount && violation == nil; index++ {
		runNetwork(t, 9, lowCapBytes, func(_ *testing.T, network *simulatedNetwork) {
			for _, node := range network.nodes[1:] {
				node.extraDelay.Store(int64(node.index%2) * int64(delay))
				network.startFlows(qos.ClassConversion, node.index, 0)
			}
			time.Sleep(2*time.Second + time.Duration(index%20)*37*time.Millisecond)
			network.resumeTime.Store(time.Now().Add(3 * time.Second).UnixNano())
			maxBytes := slices.Max(measureWindows(5, &network.nodes[0].received)[0])
			violation = knownbug.CheckMaximum("the bytes received in a second", maxBytes, lowCapBytes)
		})
	}
	knownbug.ExpectFailure(t, "K32", violation)
}

// The slowest second depends on the order of the turns, which differs between runs.
func TestStalledPeersLeaveMostOfALowCap(t *testing.T) {
	const limit, runCount = 2_500_000, 10
	var violation error
	for index := 0; index < runCount && violation == nil; index++ {
		runNetwork(t, 17, limit, func(_ *testing.T, network *simulatedNetwork) {
			network.payload = transferPayload[:300_000]
			sent, received := network.startStar()
			network.tasks.Go(network.stallRepeatedly)
			minBytes := slices.Min(slices.Concat(measureWindows(8, sent, received)...))
			violation = knownbug.CheckMinimum("the bytes of the slowest second, relative to the cap", float64(minBytes)/limit, 0.6)
		})
	}
	knownbug.ExpectFailure(t, "K42", violation)
}
