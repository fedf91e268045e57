// Package membership decides which nodes, tablets and certificates belong to the cluster. It also writes the first
// map of a new or a restored cluster.
//
// No two nodes that are not replaced have the same name, and a removed node ID never registers again.
package membership

import (
	"context"
	"time"

	"restripe/internal/base/coalesce"
	"restripe/internal/base/topology"
	"restripe/internal/cluster/mapclient"
	"restripe/internal/control/coordinator/liveness"
	"restripe/internal/control/coordinator/mapstore"
	"restripe/internal/tablet"
	"restripe/internal/tablet/leaderterm"
)

// RepairObserver knows which failures still await the record of their repair.
type RepairObserver interface {
	// ListUnrepairedNodes records the current outages, and returns the nodes whose repair has not ended.
	ListUnrepairedNodes(ctx context.Context) (map[topology.NodeID]bool, error)
}

// Registrar admits and purges nodes, and places tablets, during one term.
type Registrar struct {
	root       mapstore.Root
	monitor    *liveness.Monitor
	repairs    RepairObserver
	admissions coalesce.Batcher[probedApplicants, admissionErrors]
	// balancedVersion belongs to balanceReplicas, and bootstrappedAt to createTablets.
	balancedVersion uint64
	bootstrappedAt  map[tablet.ID]time.Time
}

// NewRegistrar returns the registrar of root's term.
func NewRegistrar(root mapstore.Root, monitor *liveness.Monitor, repairs RepairObserver) *Registrar {
	return &Registrar{root: root, monitor: monitor, repairs: repairs, bootstrappedAt: map[tablet.ID]time.Time{}}
}

// RegisterHandlers makes host serve the package's methods of the root tablet.
func RegisterHandlers(host *tablet.Host, store *mapstore.Store, lookup leaderterm.Lookup[Registrar]) {
	Initialize.Handle(host, initializeCluster)
	FinishRestore.Handle(host, finishRestore)
	mapstore.HandleUpdate(store, host, ReleaseQuarantine, releaseQuarantine)
	mapstore.HandleUpdate(store, host, mapclient.PublishTablets, publishTablets)
	mapstore.HandleUpdate(store, host, ConfirmLabels, confirmLabels)
	mapstore.HandleUpdate(store, host, SetIntents, ApplyIntents)
	registerCertificateHandlers(host, store)
	leaderterm.Handle(lookup, host, registerNodesMethod, (*Registrar).registerNodes)
}

// ListTasks returns the periodic work of the registrar.
func (r *Registrar) ListTasks() []mapstore.Task {
	return []mapstore.Task{
		{Description: "create tablets", Interval: tabletCheckInterval, Run: r.createTablets},
		{Description: "balance tablet replicas", Interval: balanceCheckInterval, Run: r.balanceReplicas},
		{Description: "expire maintenance", Interval: intentCheckInterval, Run: r.expireMaintenance},
		{Description: "purge replaced nodes", Interval: purgeInterval, Run: r.purgeReplacedNodes},
	}
}
