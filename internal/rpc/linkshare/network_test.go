package linkshare

import (
	"context"
	"errors"
	"io"
	"net"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/qos"
	"restripe/internal/base/topology"
	"restripe/internal/rpc"
)

const (
	hostCap          = 6_000_000
	samplesPerSecond = 100
	transferMethod   = rpc.Method[bool, bool]("transfer")
	holdMethod       = rpc.Method[bool, bool]("hold")
)

var transferPayload = make([]byte, 500_000)

// testHost has nodes that share hostCap, and a remote node without a cap. It counts the bytes between them.
type testHost struct {
	t           *testing.T
	ctx         context.Context
	tasks       sync.WaitGroup
	credentials *rpc.Credentials
	nodes       []*testNode
	remote      *testNode
	byteCounts  [rpc.DirectionCount]atomic.Int64
	listeners   sync.Map
}

type testNode struct {
	host   *testHost
	peer   topology.Peer
	client *rpc.Client
	server *rpc.Server
	member *Member
	// resumeTime, in Unix nanoseconds, is when the node's connections within the host move bytes again.
	resumeTime atomic.Int64
	stop       func()
}

// runHost runs test in virtual time, once all members have joined the first node's broker.
func runHost(t *testing.T, nodeCount int, test func(*testing.T, *testHost)) {
	synctest.Test(t, func(t *testing.T) {
		authority, err := rpc.NewAuthority()
		require.NoError(t, err)
		encoded, err := authority.IssueCredentials("node")
		require.NoError(t, err)
		ctx, cancel := context.WithCancel(t.Context())
		host := &testHost{t: t, ctx: ctx, nodes: make([]*testNode, nodeCount)}
		host.credentials, err = rpc.ParseCredentials(encoded)
		require.NoError(t, err)
		host.remote = host.startNode(nodeCount)
		for index := range nodeCount {
			host.nodes[index] = host.startNode(index)
		}
		defer func() {
			cancel()
			for _, node := range append(host.nodes, host.remote) {
				node.stop()
			}
			host.tasks.Wait()
		}()
		host.selectBroker(0, host.nodes...)
		time.Sleep(promiseDuration + 2*idleInterval)
		test(t, host)
	})
}

func (host *testHost) startNode(index int) *testNode {
	node := &testNode{host: host, peer: topology.Peer{ID: topology.NodeID(index + 1), Address: strconv.Itoa(index)}}
	meter := &rpc.Meter{}
	listener := &testListener{node: node, connections: make(chan net.Conn), closed: make(chan struct{})}
	node.client = rpc.NewClientWithDialer(node, host.credentials, meter)
	server := rpc.NewServer(node.peer.ID, host.credentials, meter)
	node.server = server
	ctx, cancel := context.WithCancel(host.ctx)
	if index < len(host.nodes) {
		meter.SetLimit(qos.ClassConversion, hostCap/int64(len(host.nodes)))
		NewBroker().RegisterHandlers(server)
		node.member = NewMember(node.peer.ID, meter, node.client)
		host.tasks.Go(func() { node.member.Run(ctx) })
	}
	transferMethod.HandleStream(server, handleTransfer)
	host.listeners.Store(node.peer.Address, listener)
	host.tasks.Go(func() { _ = server.Serve(listener) })
	node.stop = sync.OnceFunc(func() {
		cancel()
		_ = server.Close()
		node.client.Close()
	})
	return node
}

func handleTransfer(_ context.Context, isUpload bool, payload io.Reader, respond rpc.Responder[bool]) error {
	if !isUpload {
		return respond(true, rpc.NewPayload(transferPayload))
	}
	_, err := io.Copy(io.Discard, payload)
	return errors.Join(err, respond(true, nil))
}

func (host *testHost) selectBroker(index int, members ...*testNode) {
	for _, node := range members {
		node.member.SetBroker(host.nodes[index].peer)
	}
}

// startTransfers keeps two transfers of each direction running between each of nodes and the remote node.
func (host *testHost) startTransfers(nodes ...*testNode) {
	ctx := qos.WithClass(host.ctx, qos.ClassConversion)
	for _, node := range nodes {
		for _, isUpload := range []bool{true, true, false, false} {
			host.tasks.Go(func() {
				for ctx.Err() == nil {
					var payload io.Reader
					if isUpload {
						payload = rpc.NewPayload(transferPayload)
					}
					// The remote node calls, so that the transfers continue after a restart.
					_, err := transferMethod.CallStream(ctx, host.remote.client, node.peer, isUpload, payload, nil)
					if err != nil {
						time.Sleep(100 * time.Millisecond)
					}
				}
			})
		}
	}
}

// measureShares returns, as shares of hostCap, the mean rate of the slower direction, and the highest rate of either
// over any period of 1 to 2 seconds.
func (host *testHost) measureShares(duration time.Duration) (meanShare, peakShare float64) {
	var totals [rpc.DirectionCount][]int64
	for startedAt := time.Now(); time.Since(startedAt) <= duration; time.Sleep(time.Second / samplesPerSecond) {
		synctest.Wait()
		for direction, earlier := range totals {
			total := host.byteCounts[direction].Load()
			for count := samplesPerSecond; count <= min(len(earlier), 2*samplesPerSecond); count++ {
				rate := float64(total-earlier[len(earlier)-count]) * samplesPerSecond / float64(count)
				peakShare = max(peakShare, rate/hostCap)
			}
			totals[direction] = append(earlier, total)
		}
	}
	sent, received := totals[rpc.Sent], totals[rpc.Received]
	byteCount := min(slices.Max(sent)-sent[0], slices.Max(received)-received[0])
	return float64(byteCount) / duration.Seconds() / hostCap, peakShare
}

type testListener struct {
	node        *testNode
	connections chan net.Conn
	closed      chan struct{}
	closeOnce   sync.Once
}

func (listener *testListener) Accept() (net.Conn, error) {
	select {
	case connection := <-listener.connections:
		return connection, nil
	case <-listener.closed:
		return nil, net.ErrClosed
	}
}

func (listener *testListener) Close() error {
	listener.closeOnce.Do(func() { close(listener.closed) })
	return nil
}

func (*testListener) Addr() net.Addr { return &net.TCPAddr{} }

func (node *testNode) DialContext(_ context.Context, _, address string) (net.Conn, error) {
	stored, _ := node.host.listeners.Load(address)
	listener := stored.(*testListener)
	dialed, dialedLink := net.Pipe()
	accepted, acceptedLink := net.Pipe()
	select {
	case listener.connections <- accepted:
	case <-listener.closed:
		return nil, net.ErrClosed
	}
	node.forwardBytes(listener.node, dialedLink, acceptedLink)
	listener.node.forwardBytes(node, acceptedLink, dialedLink)
	return dialed, nil
}

func (node *testNode) forwardBytes(receiver *testNode, source, destination net.Conn) {
	host, packets := node.host, make(chan []byte, 1024)
	host.tasks.Go(func() {
		defer close(packets)
		buffer := make([]byte, 64<<10)
		for byteCount, err := source.Read(buffer); err == nil; byteCount, err = source.Read(buffer) {
			packets <- slices.Clone(buffer[:byteCount])
		}
	})
	host.tasks.Go(func() {
		defer destination.Close()
		for packet := range packets {
			switch host.remote {
			case node:
				host.byteCounts[rpc.Received].Add(int64(len(packet)))
			case receiver:
				host.byteCounts[rpc.Sent].Add(int64(len(packet)))
			default:
				time.Sleep(time.Until(time.Unix(0, max(node.resumeTime.Load(), receiver.resumeTime.Load()))))
			}
			_, _ = destination.Write(packet)
		}
	})
}
