package test

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"restripe/internal/config"
	"restripe/internal/devtools/devcluster"
)

// proxyConnectTimeout ends a connection that was opened across a cut. It stands in for the dial timeout of the node,
// whose TCP handshake with the proxy always succeeds.
const proxyConnectTimeout = 5 * time.Second

// proxySemaphore bounds the file descriptors of this process: the proxies of one cluster hold about 6,000.
var proxySemaphore = make(chan struct{}, 2)

// flow is one direction of the connections that the node named dialer opens to the node named listener.
type flow struct {
	dialer, listener string
	isReply          bool
}

// proxyNetwork forwards the connections between nodes. A blocked flow behaves like one whose packets are dropped:
// neither bytes nor a close arrive, and what TCP would retransmit arrives late, when the flow is unblocked.
// Admin commands and S3 clients are never blocked.
type proxyNetwork struct {
	t *testing.T
	// nodeNames maps the IP address that a node binds and dials from to its name.
	nodeNames       map[netip.Addr]string
	listenAddresses map[string]string
	listeners       map[string]net.Listener

	mutex        sync.Mutex
	blockedFlows map[flow]bool
	// changed is closed when blockedFlows is replaced.
	changed chan struct{}
	// smallPacketNode, unless it is empty, names a node whose connections stall once it sends over maxPacketBytes at
	// once.
	smallPacketNode string
}

// startProxies restarts the cluster with each node on a loopback address of its own, and a proxy at its advertised
// address.
func (run *faultRun) startProxies() {
	proxySemaphore <- struct{}{}
	run.t.Cleanup(func() { <-proxySemaphore })
	nodes := run.readManifest().Nodes
	network := &proxyNetwork{
		t: run.t, nodeNames: map[netip.Addr]string{}, listenAddresses: map[string]string{},
		listeners: map[string]net.Listener{}, changed: make(chan struct{}),
	}
	run.killNodes(nodes)
	for index, node := range nodes {
		server, err := config.LoadServer(node.ConfigFile)
		require.NoError(run.t, err)
		nodeIP := netip.AddrFrom4([4]byte{127, 0, 1, byte(index + 1)})
		server.SourceAddress = nodeIP.String()
		server.ListenAddress = netip.AddrPortFrom(nodeIP, netip.MustParseAddrPort(node.Address).Port()).String()
		require.NoError(run.t, config.WriteFile(node.ConfigFile, server))
		network.nodeNames[nodeIP], network.listenAddresses[node.Name] = node.Name, server.ListenAddress
	}
	run.t.Cleanup(func() { network.closeListeners(nodes) })
	run.network = network
	run.recoverNodes(nodes, time.Now())
	run.waitUntilHealthy()
}

func (network *proxyNetwork) openListeners(nodes []devcluster.Node) {
	for _, node := range nodes {
		if network.listeners[node.Name] != nil {
			continue
		}
		listener, err := net.Listen("tcp", node.Address)
		require.NoError(network.t, err)
		network.listeners[node.Name] = listener
		go func() {
			for connection, err := listener.Accept(); !errors.Is(err,
				net.ErrClosed); connection, err = listener.Accept() {
				// A proxy that stopped here, as after EMFILE, would cut its node off for the rest of the run.
				if err != nil {
					fmt.Fprintf(os.Stderr, "the proxy of %s failed to accept a connection: %v\n", node.Name, err)
					time.Sleep(pollInterval)
					continue
				}
				go network.forwardConnection(connection, node.Name)
			}
		}()
	}
}

func (network *proxyNetwork) closeListeners(nodes []devcluster.Node) {
	for _, node := range nodes {
		if listener := network.listeners[node.Name]; listener != nil {
			listener.Close()
			delete(network.listeners, node.Name)
		}
	}
}

// setBlockedFlows blocks flows and unblocks all others.
func (network *proxyNetwork) setBlockedFlows(flows []flow) {
	network.mutex.Lock()
	defer network.mutex.Unlock()
	network.blockedFlows = map[flow]bool{}
	for _, blocked := range flows {
		network.blockedFlows[blocked] = true
	}
	close(network.changed)
	network.changed = make(chan struct{})
}

const maxPacketBytes = 9000

func (network *proxyNetwork) dropLargePacketsFrom(name string) {
	network.mutex.Lock()
	defer network.mutex.Unlock()
	network.smallPacketNode = name
}

func (network *proxyNetwork) isPacketDropped(direction flow, byteCount int) bool {
	if byteCount <= maxPacketBytes {
		return false
	}
	network.mutex.Lock()
	defer network.mutex.Unlock()
	sender := direction.dialer
	if direction.isReply {
		sender = direction.listener
	}
	return sender != "" && sender == network.smallPacketNode
}

// waitUntilUnblocked returns false if ctx ends first.
func (network *proxyNetwork) waitUntilUnblocked(ctx context.Context, direction flow) bool {
	for {
		network.mutex.Lock()
		isBlocked, changed := network.blockedFlows[direction], network.changed
		network.mutex.Unlock()
		if !isBlocked {
			return true
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return false
		}
	}
}

func (network *proxyNetwork) forwardConnection(dialerConnection net.Conn, listenerName string) {
	defer dialerConnection.Close()
	dialerName := network.nodeNames[dialerConnection.RemoteAddr().(*net.TCPAddr).AddrPort().Addr().Unmap()]
	requests, replies := flow{dialerName, listenerName, false}, flow{dialerName, listenerName, true}
	ctx, cancel := context.WithTimeout(network.t.Context(), proxyConnectTimeout)
	defer cancel()
	if !network.waitUntilUnblocked(ctx, requests) || !network.waitUntilUnblocked(ctx, replies) {
		return
	}
	listenerConnection, err := new(net.Dialer).DialContext(ctx, "tcp", network.listenAddresses[listenerName])
	if err != nil {
		return
	}
	go network.forwardBytes(requests, dialerConnection, listenerConnection)
	network.forwardBytes(replies, listenerConnection, dialerConnection)
}

// forwardBytes closes destination when source has ended.
func (network *proxyNetwork) forwardBytes(direction flow, source, destination net.Conn) {
	defer destination.Close()
	buffer := make([]byte, 32*kibibyte)
	for {
		byteCount, readErr := source.Read(buffer)
		if network.isPacketDropped(direction, byteCount) {
			<-network.t.Context().Done()
			return
		}
		if !network.waitUntilUnblocked(network.t.Context(), direction) {
			return
		}
		if _, err := destination.Write(buffer[:byteCount]); err != nil || readErr != nil {
			return
		}
	}
}
