package simulation

import (
	"context"
	"fmt"
	"net"
	"os"
	"sync"
	"syscall"
	"time"
)

// dialTimeout is that of the operating system's network in package rpc.
const dialTimeout = 5 * time.Second

// process is one run of a node or a client on a machine. It implements rpc.Network.
//
// Goroutines cannot be suspended from outside. So a stopped process blocks at each use of its network and disks,
// while its timers still expire. A killed process stays stopped forever.
type process struct {
	*machine
	isStopped bool
	resumed   sync.Cond
	endpoints map[*endpoint]struct{}
}

func (machine *machine) newProcess() *process {
	return &process{machine: machine, resumed: sync.Cond{L: &machine.world.mutex}, endpoints: map[*endpoint]struct{}{}}
}

func (process *process) setStopped(isStopped bool) {
	process.isStopped = isStopped
	process.resumed.Broadcast()
}

func (process *process) waitUntilRunning() {
	for process.isStopped {
		process.resumed.Wait()
	}
}

// killProcess closes the sockets of the process, as the kernel would.
func (process *process) killProcess() {
	process.isStopped = true
	for address, open := range process.world.listeners {
		if open.process == process {
			delete(process.world.listeners, address)
		}
	}
	for open := range process.endpoints {
		open.closeEndpoint()
	}
}

// DialContext implements rpc.Dialer.
func (process *process) DialContext(ctx context.Context, _, address string) (net.Conn, error) {
	world := process.world
	world.mutex.Lock()
	defer world.mutex.Unlock()
	process.waitUntilRunning()
	host, _, _ := net.SplitHostPort(address)
	if world.machines[host] == nil {
		return nil, &net.OpError{Op: "dial", Net: "tcp", Err: syscall.EHOSTUNREACH}
	}
	client, server := newEndpoint(process.machine, process.host+":0"), newEndpoint(world.machines[host], address)
	client.peer, server.peer = server, client
	client.attachProcess(process)
	client.sendPacket(packet{kind: packetOpen})
	defer context.AfterFunc(ctx, func() { world.runLocked(client.changed.Broadcast) })()
	deadline := time.Now().Add(dialTimeout)
	err := client.waitUntil(&deadline, func() bool {
		return client.isEstablished || client.failure != nil || ctx.Err() != nil
	})
	switch {
	case err != nil:
	case client.isEstablished:
		return client, nil
	case client.failure != nil:
		err = os.NewSyscallError("connect", syscall.ECONNREFUSED)
	default:
		err = ctx.Err()
	}
	client.failEndpoint(err)
	client.closeEndpoint()
	return nil, client.wrapError("dial", err)
}

// Listen implements rpc.Network.
func (process *process) Listen(address string) (net.Listener, error) {
	world := process.world
	world.mutex.Lock()
	defer world.mutex.Unlock()
	process.waitUntilRunning()
	if world.listeners[address] != nil {
		return nil, fmt.Errorf("listen on %s: %w", address, syscall.EADDRINUSE)
	}
	world.listeners[address] = &listener{process: process, address: address, changed: sync.Cond{L: &world.mutex}}
	return world.listeners[address], nil
}

type listener struct {
	process  *process
	address  string
	backlog  []*endpoint
	isClosed bool
	changed  sync.Cond
}

func (listener *listener) Accept() (net.Conn, error) {
	listener.changed.L.Lock()
	defer listener.changed.L.Unlock()
	for {
		listener.process.waitUntilRunning()
		if listener.isClosed {
			return nil, net.ErrClosed
		}
		if len(listener.backlog) > 0 {
			accepted := listener.backlog[0]
			listener.backlog = listener.backlog[1:]
			return accepted, nil
		}
		listener.changed.Wait()
	}
}

func (listener *listener) Close() error {
	listener.changed.L.Lock()
	defer listener.changed.L.Unlock()
	listener.process.waitUntilRunning()
	if !listener.isClosed {
		delete(listener.process.world.listeners, listener.address)
	}
	for _, unaccepted := range listener.backlog {
		unaccepted.closeEndpoint()
	}
	listener.isClosed, listener.backlog = true, nil
	listener.changed.Broadcast()
	return nil
}

func (listener *listener) Addr() net.Addr { return socketAddress(listener.address) }

type socketAddress string

func (socketAddress) Network() string { return "tcp" }

func (address socketAddress) String() string { return string(address) }
