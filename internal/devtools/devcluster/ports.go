package devcluster

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"syscall"
	"time"

	"restripe/internal/config"
)

const (
	firstBlockPort = 12288
	portBlockSize  = 256

	// portReleaseTimeout is how long a busy port may still belong to a process that is exiting.
	portReleaseTimeout = 2 * time.Second
	pollInterval       = 20 * time.Millisecond
)

// PortBlock is a range of free loopback ports that no other caller of ReservePorts, in any process, receives.
type PortBlock struct {
	BasePort int
	// lease listens on the port below BasePort. The kernel releases it if the process dies.
	lease net.Listener
}

// ReservePorts returns a block of portCount ports.
func ReservePorts(portCount int) (*PortBlock, error) {
	if portCount >= portBlockSize {
		return nil, fmt.Errorf("port count %d exceeds the %d ports of a block", portCount, portBlockSize-1)
	}
	var err error
	leasePorts := listLeasePorts(readEphemeralPortRange())
	for _, blockIndex := range rand.Perm(len(leasePorts)) {
		block := &PortBlock{BasePort: leasePorts[blockIndex] + 1}
		if block.lease, err = net.Listen("tcp", formatAddress(block.BasePort-1)); err != nil {
			continue
		}
		for offset := 0; offset < portCount && err == nil; offset++ {
			err = checkAddressFree(formatAddress(block.BasePort + offset))
		}
		if err == nil {
			return block, nil
		}
		block.Close()
	}
	return nil, fmt.Errorf("no block of %d loopback ports is free: %w", portCount, err)
}

// readEphemeralPortRange returns Linux's default if the setting is unreadable.
func readEphemeralPortRange() (firstPort, lastPort int) {
	setting, _ := os.ReadFile("/proc/sys/net/ipv4/ip_local_port_range")
	if _, err := fmt.Sscan(string(setting), &firstPort, &lastPort); err != nil {
		return 32768, 60999
	}
	return firstPort, lastPort
}

// listLeasePorts returns the first port of each block outside the ephemeral range, in which an outgoing connection
// can take the port of a stopped node. If there is no such block, it returns all blocks.
func listLeasePorts(firstEphemeralPort, lastEphemeralPort int) []int {
	var allPorts, outsidePorts []int
	for port := firstBlockPort; port+portBlockSize-1 <= maxPort; port += portBlockSize {
		allPorts = append(allPorts, port)
		if port+portBlockSize <= firstEphemeralPort || port > lastEphemeralPort {
			outsidePorts = append(outsidePorts, port)
		}
	}
	if len(outsidePorts) == 0 {
		return allPorts
	}
	return outsidePorts
}

// Close ends the reservation.
func (block *PortBlock) Close() {
	block.lease.Close()
}

func formatAddress(port int) string {
	return fmt.Sprintf("127.0.0.1:%d", port)
}

// checkAddressFree binds address. It excludes forks meanwhile, because a child would hold the socket until its exec.
func checkAddressFree(address string) error {
	syscall.ForkLock.RLock()
	defer syscall.ForkLock.RUnlock()
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return err
	}
	return listener.Close()
}

// listAddresses returns the addresses that the node binds. Its config file may have been edited, or may not exist yet.
func (node *Node) listAddresses() []string {
	addresses := []string{node.Address}
	if server, err := config.LoadServer(node.ConfigFile); err == nil && server.Address == node.Address {
		addresses[0] = server.ListenAddress
	}
	if node.S3Address != "" {
		addresses = append(addresses, node.S3Address)
	}
	return addresses
}

func (node *Node) waitUntilPortsFree(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, portReleaseTimeout)
	defer cancel()
	for _, address := range node.listAddresses() {
		for err := checkAddressFree(address); err != nil; err = checkAddressFree(address) {
			if !errors.Is(err, syscall.EADDRINUSE) || !waitForNextPoll(ctx) {
				return fmt.Errorf("node %s cannot use its port: %w", node.Name, err)
			}
		}
	}
	return nil
}

func (node *Node) waitUntilListening(ctx context.Context) error {
	var dialer net.Dialer
	for _, address := range node.listAddresses() {
		for {
			if connection, err := dialer.DialContext(ctx, "tcp", address); err == nil {
				connection.Close()
				break
			}
			if !waitForNextPoll(ctx) {
				return fmt.Errorf("node %s does not listen on %s (see %s): %w", node.Name, address,
					node.LogFile, ctx.Err())
			}
		}
	}
	return nil
}

// waitForNextPoll returns false if ctx ends first.
func waitForNextPoll(ctx context.Context) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(pollInterval):
		return true
	}
}
