package recoveryadmin

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"sync"

	"restripe/internal/admin/adminconn"
	"restripe/internal/base/errkind"
	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/cluster/audit"
	"restripe/internal/control/coordinator/clusterstate"
	"restripe/internal/metadata"
	"restripe/internal/rpc"
	"restripe/internal/tablet"
)

// LossReport describes a declaration after which every tablet has a leader.
type LossReport struct {
	// ReachedServers and UnreachedServers are the addresses of the metadata servers that were not declared lost.
	ReachedServers   []string `json:"reached_servers"`
	UnreachedServers []string `json:"unreached_servers"`
	// RecoveringTablets had a replica that was waiting for one of the lost servers.
	RecoveringTablets []tablet.ID `json:"recovering_tablets"`
}

// lossBroadcast sends one declaration to each metadata server that it learns of.
type lossBroadcast struct {
	client      *rpc.Client
	declaration tablet.LossDeclaration
	calls       sync.WaitGroup

	mutex sync.Mutex
	// isKnown holds every address that has been passed to sendTo, the lost ones included.
	isKnown  map[string]bool
	report   LossReport
	failures []error
	// refusal is the error of a server that knows no node with a declared address. It is void if isConfirmed, which
	// means that a recovering replica of the root, with a newer map, has accepted the declaration.
	refusal     error
	isConfirmed bool
}

// DeclareLost lets the recoveries that are running go ahead without the lost servers, and returns once every tablet has
// a leader. It needs none before: it calls the seeds and the members that they name, and then the other servers of the
// map.
func (client *Client) DeclareLost(ctx context.Context, declaration tablet.LossDeclaration) (*LossReport, error) {
	for _, address := range declaration.Addresses {
		if _, _, err := net.SplitHostPort(address); err != nil {
			return nil, errkind.Invalid.Errorf("%q is not a server's HOST:PORT address: names cannot be resolved "+
				"without a leader", address)
		}
	}
	broadcast := &lossBroadcast{
		client: client.Cluster.RPC, declaration: declaration, isKnown: map[string]bool{},
		report: LossReport{ReachedServers: []string{}, UnreachedServers: []string{}, RecoveringTablets: []tablet.ID{}},
	}
	if err := broadcast.sendAndWait(ctx, client.Seeds); err != nil {
		return nil, err
	}
	clusterMap, err := client.Cluster.SyncMap(ctx)
	if err != nil {
		return nil, broadcast.explainOutage(err)
	}
	var addresses []string
	for _, node := range clusterMap.ListMetadataNodes() {
		addresses = append(addresses, node.Address)
	}
	if err := broadcast.sendAndWait(ctx, addresses); err != nil {
		return nil, err
	}
	// The declaration precedes the root's first leader, so no transaction can hold both it and its event.
	if _, err := adminconn.CallRoot(ctx, client.Conn, audit.RecordLossDeclaration, declaration); err != nil {
		return nil, broadcast.explainOutage(err)
	}
	for _, address := range declaration.Addresses {
		hasAddress := func(node cluster.Node) bool { return node.Address == address }
		if !broadcast.isKnown[address] && len(clusterMap.ListNodes(hasAddress)) == 0 {
			return nil, errkind.NotFound.Errorf("no node has the address %s", address)
		}
	}
	if _, err := adminconn.CallRoot(ctx, client.Conn, clusterstate.GetReport, 0); err != nil {
		return nil, broadcast.explainOutage(err)
	}
	return &broadcast.report, nil
}

func (broadcast *lossBroadcast) sendAndWait(ctx context.Context, addresses []string) error {
	broadcast.mutex.Lock()
	for _, address := range addresses {
		broadcast.sendTo(ctx, address)
	}
	broadcast.mutex.Unlock()
	broadcast.calls.Wait()
	report := &broadcast.report
	slices.Sort(report.ReachedServers)
	slices.Sort(report.UnreachedServers)
	report.RecoveringTablets = slices.Compact(slices.Sorted(slices.Values(report.RecoveringTablets)))
	if len(broadcast.failures) > 0 {
		return broadcast.failures[0]
	}
	if !broadcast.isConfirmed {
		return broadcast.refusal
	}
	return nil
}

// sendTo requires the mutex.
func (broadcast *lossBroadcast) sendTo(ctx context.Context, address string) {
	wasKnown := broadcast.isKnown[address]
	broadcast.isKnown[address] = true
	if wasKnown || slices.Contains(broadcast.declaration.Addresses, address) {
		return
	}
	broadcast.calls.Go(func() {
		callCtx, cancel := context.WithTimeout(ctx, adminconn.ProbeTimeout)
		defer cancel()
		recoveries, err := tablet.DeclareLost(callCtx, broadcast.client, topology.Peer{Address: address},
			broadcast.declaration)
		broadcast.mutex.Lock()
		defer broadcast.mutex.Unlock()
		switch report := &broadcast.report; {
		case err == nil:
			report.ReachedServers = append(report.ReachedServers, address)
		case errors.Is(err, errkind.NotFound):
			report.UnreachedServers, broadcast.refusal = append(report.UnreachedServers, address), err
		case errors.Is(err, errkind.Unavailable) || callCtx.Err() != nil:
			report.UnreachedServers = append(report.UnreachedServers, address)
		default:
			broadcast.failures = append(broadcast.failures, fmt.Errorf("server %s: %w", address, err))
		}
		for _, recovery := range recoveries {
			broadcast.addRecovery(ctx, recovery)
		}
	})
}

// addRecovery requires the mutex.
func (broadcast *lossBroadcast) addRecovery(ctx context.Context, recovery tablet.PendingRecovery) {
	if slices.ContainsFunc(recovery.AbsentVoters, func(voter topology.Peer) bool {
		return slices.Contains(broadcast.declaration.Addresses, voter.Address)
	}) {
		broadcast.report.RecoveringTablets = append(broadcast.report.RecoveringTablets, recovery.Tablet)
	}
	broadcast.isConfirmed = broadcast.isConfirmed || recovery.Tablet == metadata.RootTablet
	for _, member := range recovery.Members {
		broadcast.sendTo(ctx, member.Address)
	}
}

func (broadcast *lossBroadcast) explainOutage(err error) error {
	return fmt.Errorf("the declaration has reached %d servers, but %w", len(broadcast.report.ReachedServers), err)
}
