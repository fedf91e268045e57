package configadmin

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"restripe/internal/admin/adminconn"
	"restripe/internal/base/release"
	"restripe/internal/cluster"
	"restripe/internal/cluster/reconfig"
	"restripe/internal/control/coordinator/liveness"
	"restripe/internal/control/coordinator/protection"
	"restripe/internal/metadata"
)

// UpgradeState summarizes the releases of a cluster.
type UpgradeState string

// The states of an upgrade.
const (
	// UpgradeFinalized means that no node supports a later level than the active one.
	UpgradeFinalized UpgradeState = "finalized"
	// UpgradeMixed means that only some nodes do.
	UpgradeMixed UpgradeState = "mixed"
	// UpgradeReady means that all nodes do.
	UpgradeReady UpgradeState = "ready"
	// UpgradeFinalizing means that the nodes are storing the required level, which then becomes active.
	UpgradeFinalizing UpgradeState = "finalizing"
)

// UpgradeStatus describes the releases and format levels of a cluster.
type UpgradeStatus struct {
	State       UpgradeState  `json:"state"`
	ActiveLevel release.Level `json:"active_level"`
	// RequiredLevel is the level that a binary must support to join.
	RequiredLevel release.Level `json:"required_level"`
	// AvailableLevel is the level that a finalization would activate now.
	AvailableLevel release.Level `json:"available_level"`
	// Releases has every node that is not replaced, by the release with which it has last run.
	Releases     []ReleaseGroup `json:"releases"`
	RefusedNodes []RefusedNode  `json:"refused_nodes"`
}

// ReleaseGroup holds the nodes of one release.
type ReleaseGroup struct {
	release.Info
	NodeCount int `json:"node_count"`
	// Nodes is omitted from Status, whose nodes have their versions.
	Nodes []string `json:"nodes,omitempty"`
}

// RefusedNode has tried to join with an incompatible release.
type RefusedNode struct {
	Name string `json:"name"`
	release.Info
	Time   time.Time `json:"time"`
	Reason string    `json:"reason"`
}

// NewUpgradeStatus groups the nodes of clusterMap by their release.
func NewUpgradeStatus(clusterMap *cluster.Map, refusals []protection.Refusal) *UpgradeStatus {
	levels := clusterMap.GetLevels()
	availableLevel, outdatedNodes := reconfig.PlanFinalization(clusterMap)
	status := &UpgradeStatus{
		State: UpgradeFinalized, ActiveLevel: levels.Active, RequiredLevel: levels.Required,
		AvailableLevel: availableLevel, RefusedNodes: []RefusedNode{},
	}
	switch {
	case levels.Required > levels.Active:
		status.State = UpgradeFinalizing
	case availableLevel > levels.Active:
		status.State = UpgradeReady
	case len(outdatedNodes) > 0:
		status.State = UpgradeMixed
	}
	namesByRelease := map[release.Info][]string{}
	// The report of a refusal can arrive after the node has joined.
	hasJoined := map[string]bool{}
	isListed := func(node cluster.Node) bool { return node.State != cluster.NodeReplaced }
	for _, node := range clusterMap.ListNodes(isListed) {
		hasJoined[node.Name] = node.State == cluster.NodeUp && node.Release.CheckLevels(levels) == nil
		namesByRelease[node.Release] = append(namesByRelease[node.Release], node.Name)
	}
	for info, names := range namesByRelease {
		status.Releases = append(status.Releases, ReleaseGroup{Info: info, NodeCount: len(names), Nodes: names})
	}
	slices.SortFunc(status.Releases, func(a, b ReleaseGroup) int {
		return cmp.Or(cmp.Compare(a.MaxLevel, b.MaxLevel), cmp.Compare(a.Version, b.Version))
	})
	for _, refusal := range refusals {
		if err := refusal.Release.CheckLevels(levels); err != nil && !hasJoined[refusal.NodeName] {
			status.RefusedNodes = append(status.RefusedNodes, RefusedNode{
				Name: refusal.NodeName, Info: refusal.Release, Time: refusal.Time.UTC(), Reason: err.Error(),
			})
		}
	}
	return status
}

// GetUpgradeStatus probes every node first, so that it includes the latest restarts.
func (client *Client) GetUpgradeStatus(ctx context.Context) (*UpgradeStatus, error) {
	if _, err := adminconn.CallRoot(ctx, client.Conn, liveness.CheckNodes, 0); err != nil {
		return nil, err
	}
	refusals, err := adminconn.CallRoot(ctx, client.Conn, protection.ListRefusals, metadata.Empty{})
	if err != nil {
		return nil, err
	}
	clusterMap, err := client.Cluster.SyncMap(ctx)
	if err != nil {
		return nil, err
	}
	return NewUpgradeStatus(clusterMap, refusals), nil
}

// FinalizeUpgrade returns once every node that is up uses the highest level that all support. It can be repeated.
func (client *Client) FinalizeUpgrade(ctx context.Context) (*UpgradeStatus, error) {
	status, err := client.GetUpgradeStatus(ctx)
	if err != nil {
		return nil, err
	}
	if status.State == UpgradeReady || status.State == UpgradeMixed {
		// This command could not confirm a level that it lacks.
		if err := release.GetInfo().CheckLevels(release.Levels{Required: status.AvailableLevel}); err != nil {
			return nil, release.ErrIncompatible.Errorf(
				"this binary does not support format level %d: run the command with the new release",
				status.AvailableLevel)
		}
		if _, err := adminconn.CallRoot(ctx, client.Conn, protection.FinalizeUpgrade, metadata.Empty{}); err != nil {
			return nil, err
		}
	}
	if err := client.WaitUntil(ctx, func() (string, error) { return client.describePendingLevel(ctx) }); err != nil {
		return nil, err
	}
	return client.GetUpgradeStatus(ctx)
}

func (client *Client) describePendingLevel(ctx context.Context) (string, error) {
	// The map comes first, because the activation makes every node pending again.
	clusterMap, err := client.Cluster.SyncMap(ctx)
	if err != nil {
		return "", err
	}
	pendingIDs, err := adminconn.CallRoot(ctx, client.Conn, protection.ListPendingNodes, metadata.Empty{})
	if err != nil {
		return "", err
	}
	levels := clusterMap.GetLevels()
	for _, id := range pendingIDs {
		if node := clusterMap.Nodes[id]; node.State == cluster.NodeUp {
			return fmt.Sprintf("node %s has yet to store format level %d", node.Name, levels.Required), nil
		}
	}
	if levels.Active < levels.Required {
		return fmt.Sprintf("format level %d is required, but not active yet", levels.Required), nil
	}
	return "", nil
}
