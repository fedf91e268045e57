package backup

import (
	"slices"
	"strings"

	"restripe/internal/base/errkind"
	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/config"
	"restripe/internal/tablet"
)

// formerCluster is the part of a cluster that a restore has not reached. A node that it reaches is fenced: a metadata
// server must be empty and joins the new epoch, and a gateway that has seen that epoch calls no earlier tablet.
type formerCluster struct {
	backupMap *cluster.Map
	reached   nodeSet
	// reachedAddresses also covers the nodes that have been given a new disk, and thereby a new ID.
	reachedAddresses map[string]bool
}

func newFormerCluster(backupMap cluster.Delta, reached nodeSet) formerCluster {
	former := formerCluster{new(cluster.Map).ApplyDelta(backupMap), reached, map[string]bool{}}
	for _, node := range reached {
		former.reachedAddresses[node.Info.Address] = true
	}
	return former
}

func (former formerCluster) hasNode(peer topology.Peer) bool {
	_, isReached := former.reached[peer.ID]
	return !isReached && !former.reachedAddresses[peer.Address]
}

// checkFenced fails if the former cluster could acknowledge writes beside the restored one. That takes a quorum of a
// tablet, and a gateway. One that the backup does not list is assumed wherever enough storage nodes could admit it.
func (former formerCluster) checkFenced(missingStorageCount int) error {
	servers, gateways := former.findQuorum(), former.listGateways()
	if len(servers) == 0 || len(gateways) == 0 && missingStorageCount < cluster.MinEpochAnswerCount {
		return nil
	}
	addresses := slices.Compact(slices.Sorted(slices.Values(slices.Concat(servers, gateways))))
	return errkind.Conflict.Errorf(
		"the nodes at %s do not answer, and could keep acknowledging writes that the restored cluster would lack: "+
			"start them with an empty metadata directory, or make sure that they stay off and pass "+
			"--risk-losing-writes",
		strings.Join(addresses, ", "))
}

func (former formerCluster) listGateways() (addresses []string) {
	for _, node := range former.backupMap.Nodes {
		if node.HasRole(config.RoleGateway) && node.State != cluster.NodeReplaced && former.hasNode(node.GetPeer()) {
			addresses = append(addresses, node.Address)
		}
	}
	return addresses
}

// findQuorum returns the addresses of the former members of some tablet of which they are a quorum, or nil.
func (former formerCluster) findQuorum() []string {
	for _, membership := range former.listMemberships() {
		var addresses []string
		isFormer := map[topology.NodeID]bool{}
		for _, peer := range membership.Peers {
			if node, exists := former.backupMap.Nodes[peer.ID]; exists {
				peer = node.GetPeer()
			}
			if former.hasNode(peer) {
				isFormer[peer.ID] = true
				addresses = append(addresses, peer.Address)
			}
		}
		if membership.HasQuorum(func(id topology.NodeID) bool { return isFormer[id] }) {
			return addresses
		}
	}
	return nil
}

// listMemberships includes the root's as the reached nodes know it, because it may have changed since the backup.
func (former formerCluster) listMemberships() (memberships []tablet.Membership) {
	for _, node := range former.reached {
		memberships = append(memberships, node.RootMembership)
	}
	for _, entry := range former.backupMap.Tablets {
		// A record that no leader has published yet has the first members.
		entry.MembershipIndex = max(entry.MembershipIndex, 1)
		memberships = append(memberships, entry.GetMembership())
	}
	return memberships
}
