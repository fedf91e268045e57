package coordinator

import (
	"context"
	"time"

	"restripe/internal/base/topology"
	"restripe/internal/cluster/mapclient"
	"restripe/internal/tablet"
	"restripe/internal/tablet/leaderterm"
)

// RepairObserver knows which failures still await the record of their repair.
type RepairObserver interface {
	// ListUnrepairedNodes records the current outages, and returns the nodes whose repair has not ended.
	ListUnrepairedNodes(ctx context.Context) (map[topology.NodeID]bool, error)
}

// registrar admits and purges nodes, and places tablets, during one term.
type registrar struct {
	root    rootTerm
	monitor *monitor
	repairs RepairObserver
	// balancedVersion belongs to balanceReplicas, and bootstrappedAt to createTablets.
	balancedVersion uint64
	bootstrappedAt  map[tablet.ID]time.Time
}

// newRegistrar returns the registrar of root's term.
func newRegistrar(root rootTerm, monitor *monitor, repairs RepairObserver) *registrar {
	return &registrar{root: root, monitor: monitor, repairs: repairs, bootstrappedAt: map[tablet.ID]time.Time{}}
}

// registerMembershipHandlers makes host serve the package's methods of the root tablet.
func registerMembershipHandlers(host *tablet.Host, store *mapStore, lookup leaderterm.Lookup[registrar]) {
	Initialize.Handle(host, initializeCluster)
	FinishRestore.Handle(host, finishRestore)
	handleMapUpdate(store, host, ReleaseQuarantine, releaseQuarantine)
	handleMapUpdate(store, host, mapclient.PublishTablets, publishTablets)
	handleMapUpdate(store, host, ConfirmLabels, confirmLabels)
	handleMapUpdate(store, host, SetIntents, setIntents)
	registerCertificateHandlers(host, store)
	leaderterm.Handle(lookup, host, registerNodesMethod, (*registrar).registerNodes)
}

// ListTasks returns the periodic work of the registrar.
func (r *registrar) ListTasks() []Task {
	return []Task{
		{Description: "create tablets", Interval: tabletCheckInterval, Run: r.createTablets},
		{Description: "balance tablet replicas", Interval: balanceCheckInterval, Run: r.balanceReplicas},
		{Description: "expire maintenance", Interval: intentCheckInterval, Run: r.expireMaintenance},
		{Description: "purge replaced nodes", Interval: purgeInterval, Run: r.purgeReplacedNodes},
	}
}
