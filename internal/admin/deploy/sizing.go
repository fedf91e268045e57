package deploy

import (
	"fmt"
	"slices"

	"restripe/internal/admin/configadmin"
	"restripe/internal/cluster"
	"restripe/internal/config"
	"restripe/internal/metadata"
)

// The sizing rules of docs/reference/scaling.md.
const (
	storageNodesPerServer  = 120
	storageNodesPerGateway = 400
	minGatewayCount        = 2
	minTabletsPerServer    = 2
)

// ListSizingWarnings compares the roles of nodes, and the tablets that `restripe init` would create, with the sizing
// rules.
func ListSizingWarnings(nodes []config.Server) (warnings []string) {
	addWarning := func(format string, arguments ...any) {
		warnings = append(warnings, fmt.Sprintf(format, arguments...))
	}
	defaults := cluster.Config{Settings: metadata.NewDefaultSettings()}
	counts, serverCountsByRack := map[config.Role]int{}, map[string]int{}
	var servers []cluster.NodeInfo
	spreadCount, sharedCount := 0, 0
	for _, node := range nodes {
		for _, role := range node.Roles {
			counts[role]++
		}
		if !slices.Contains(node.Roles, config.RoleMetadata) {
			continue
		}
		servers = append(servers, cluster.NodeInfo{Roles: node.Roles})
		serverCountsByRack[node.Rack]++
		if serverCountsByRack[node.Rack] <= defaults.GetVoterRackLimit() {
			spreadCount++
		}
		if slices.Contains(node.Roles, config.RoleStorage) {
			sharedCount++
		}
	}
	storageCount, voterCount := counts[config.RoleStorage], defaults.GetFullVoterCount()
	switch minCount := max(voterCount, storageCount/storageNodesPerServer); {
	case len(servers) < minCount:
		addWarning("the cluster needs %d metadata servers, and has %d: add hosts, or raise --metadata-hosts", minCount,
			len(servers))
	case spreadCount < voterCount:
		addWarning("a tablet needs %d metadata servers with at most %d in a rack, and can have %d: spread them over "+
			"more racks",
			voterCount, defaults.GetVoterRackLimit(), spreadCount)
	}
	if minCount := max(minGatewayCount, storageCount/storageNodesPerGateway); counts[config.RoleGateway] < minCount {
		addWarning("the cluster needs %d gateways, and has %d: raise --gateways", minCount, counts[config.RoleGateway])
	}
	// The remaining rules concern a load that a smaller cluster does not have.
	if storageCount <= storageNodesPerServer {
		return warnings
	}
	if sharedCount > 0 {
		addWarning("%d of the metadata servers share a disk with shards: give each an SSD, with metadata_disk= or "+
			"--metadata-disk", sharedCount)
	}
	if count, minCount := configadmin.SelectTabletCount(defaults, servers),
		minTabletsPerServer*len(servers); count < minCount {
		addWarning("the cluster needs %d tablets, and `restripe init` creates %d: pass --tablets %[1]d to `init` or "+
			"`settings`", minCount, count)
	}
	return warnings
}
