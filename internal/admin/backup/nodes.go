package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"restripe/internal/base/clock"
	"restripe/internal/base/errkind"
	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/config"
	"restripe/internal/control/coordinator/membership"
	"restripe/internal/metadata"
	"restripe/internal/metadata/volumemeta"
	"restripe/internal/rpc"
)

const (
	nodeCallTimeout = 10 * time.Second
	nodeConcurrency = 256
)

// nodeSet holds the nodes that have answered a restore.
type nodeSet map[topology.NodeID]membership.RestoreState

// runOnNodes returns the first error of task.
func runOnNodes[Node any](ctx context.Context, nodes []Node, task func(context.Context, Node) error) error {
	var calls errgroup.Group
	calls.SetLimit(nodeConcurrency)
	for _, node := range nodes {
		calls.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, nodeCallTimeout)
			defer cancel()
			return task(ctx, node)
		})
	}
	return calls.Wait()
}

// inspectNodes adds the nodes at addresses to nodes. It returns the error of addNode, or else that of a node that has
// not answered.
func inspectNodes(ctx context.Context, client *rpc.Client, addresses []string, nodes nodeSet) error {
	var mutex sync.Mutex
	var duplicateErr error
	err := runOnNodes(ctx, slices.Compact(slices.Sorted(slices.Values(addresses))), func(
		ctx context.Context, address string,
	) error {
		state, err := membership.InspectNode.Call(ctx, client, topology.Peer{Address: address}, metadata.Empty{})
		if err != nil {
			return fmt.Errorf("node %s: %w", address, err)
		}
		mutex.Lock()
		defer mutex.Unlock()
		duplicateErr = cmp.Or(duplicateErr, nodes.addNode(state))
		return nil
	})
	return cmp.Or(duplicateErr, err)
}

// addNode fails with membership.ErrDuplicateNode if the set has the node's ID at another address, since either disk may
// be the older one. The node announces its successors, which the backup may lack too.
func (nodes nodeSet) addNode(state membership.RestoreState) error {
	if other, exists := nodes[state.Info.ID]; exists && other.Info.Address != state.Info.Address {
		return membership.ErrDuplicateNode.Errorf("the servers at %s and %s have the same node ID: stop the one "+
			"with the older directory", other.Info.Address, state.Info.Address)
	}
	state.AnnouncedNodes = slices.Concat(state.AnnouncedNodes, []topology.Peer(state.Protection.Successors))
	nodes[state.Info.ID] = state
	return nil
}

// inspectSeeds returns once the storage nodes that were running at the call have had the time to announce themselves.
func inspectSeeds(ctx context.Context, client *rpc.Client, addresses []string) (nodeSet, error) {
	for startedAt := time.Now(); ; {
		seeds, elapsed := nodeSet{}, time.Since(startedAt)
		if err := inspectNodes(ctx, client, addresses, seeds); err != nil {
			return nil, fmt.Errorf("a restore needs every seed: %w", err)
		}
		var delay time.Duration
		for _, seed := range seeds {
			if !seed.Info.HasRole(config.RoleMetadata) {
				return nil, errkind.Invalid.Errorf("seed %s does not have the metadata role", seed.Info.Address)
			}
			delay = max(delay, membership.AnnouncementPeriod-min(elapsed, seed.Uptime))
		}
		if err := seeds.requireUnusedServers(); err != nil || delay <= 0 {
			return seeds, err
		}
		if err := clock.Sleep(ctx, delay); err != nil {
			return nil, err
		}
	}
}

// findJoinedAddresses returns those of addresses at which a node answers that has joined a cluster.
func findJoinedAddresses(ctx context.Context, client *rpc.Client, addresses []string) (joined []string) {
	nodes := nodeSet{}
	// A deployed node need not run. findNodes reports a duplicate.
	_ = inspectNodes(ctx, client, addresses, nodes)
	for _, node := range nodes {
		if node.Disk.HasJoined {
			joined = append(joined, node.Info.Address)
		}
	}
	return joined
}

// findNodes returns the seeds, and those nodes of the backup, the announcements and deployedAddresses that answer.
// A running node announces itself only to the seeds of its start, all of which may be gone, and a release without level 5
// stores no successors.
func findNodes(
	ctx context.Context, client *rpc.Client, seeds nodeSet, backupNodes []cluster.Node, deployedAddresses []string,
) (nodeSet, error) {
	var addresses []string
	for _, node := range backupNodes {
		if node.State != cluster.NodeReplaced {
			addresses = append(addresses, node.Address)
		}
	}
	isListed := func(address string) bool { return slices.Contains(addresses, address) }
	laterAddresses := findJoinedAddresses(ctx, client, slices.DeleteFunc(slices.Clone(deployedAddresses), isListed))
	addresses = append(addresses, laterAddresses...)
	nodes, isInspected := maps.Clone(seeds), map[string]bool{}
	// A node may have announced itself only to a metadata server that is not among seeds.
	for {
		for peer := range nodes.listAnnouncedNodes() {
			addresses = append(addresses, peer.Address)
		}
		addresses = slices.DeleteFunc(addresses, func(address string) bool { return isInspected[address] })
		if len(addresses) == 0 {
			return nodes, cmp.Or(ctx.Err(), nodes.requireUnusedServers())
		}
		if err := inspectNodes(ctx, client, addresses, nodes); errors.Is(err, membership.ErrDuplicateNode) {
			return nil, err
		}
		for _, address := range addresses {
			isInspected[address] = true
		}
	}
}

// excludeRemovedNodes deletes removedIDs and their announcements from nodes, and fails if one is among seeds.
// The restored cluster refuses those nodes, so it can use neither their shard files nor their replicas.
func (nodes nodeSet) excludeRemovedNodes(removedIDs []topology.NodeID, seeds nodeSet) error {
	isRemoved := map[topology.NodeID]bool{}
	for _, id := range removedIDs {
		if seed, isSeed := seeds[id]; isSeed {
			return errkind.Invalid.Errorf("seed %s was removed from the cluster before the backup: empty its whole "+
				"directory, or omit it from the seeds", seed.Info.Address)
		}
		isRemoved[id] = true
	}
	nodes.deleteNodes(isRemoved)
	return nil
}

// excludeForeignDisks deletes the nodes whose directories are no evidence about the backup, and fails if one is among
// seeds. The node that the backup lists under such a name then counts as missing.
func (nodes nodeSet) excludeForeignDisks(backupMap cluster.Delta, seeds nodeSet) error {
	holders, isListed := map[string]cluster.NodeInfo{}, map[topology.NodeID]bool{}
	for _, node := range backupMap.Nodes {
		isListed[node.ID] = true
		if node.State != cluster.NodeReplaced {
			holders[node.Name] = node.NodeInfo
		}
	}
	isForeign := map[topology.NodeID]bool{}
	for id, node := range nodes {
		var err error
		origin := node.Disk.InitializationID
		if node.HasShardBytes && origin != 0 && origin != backupMap.Config.InitializationID {
			err = errkind.Conflict.Errorf("its shard files belong to another init than the backup: empty its directory")
		} else if !isListed[id] {
			err = membership.ValidateReplacement(node.Disk, holders[node.Info.Name])
		}
		if err == nil {
			err = membership.ValidateUncheckedMounts(node.Disk, holders[node.Info.Name])
		}
		if _, isSeed := seeds[id]; isSeed && err != nil {
			return fmt.Errorf("seed %s: %w", node.Info.Address, err)
		}
		isForeign[id] = err != nil
	}
	nodes.deleteNodes(isForeign)
	return nil
}

// deleteNodes deletes the selected nodes and their announcements.
func (nodes nodeSet) deleteNodes(isSelected map[topology.NodeID]bool) {
	maps.DeleteFunc(nodes, func(id topology.NodeID, _ membership.RestoreState) bool { return isSelected[id] })
	for id, node := range nodes {
		node.AnnouncedNodes = slices.DeleteFunc(slices.Clone(node.AnnouncedNodes), func(peer topology.Peer) bool {
			return isSelected[peer.ID]
		})
		nodes[id] = node
	}
}

func (nodes nodeSet) listAnnouncedNodes() map[topology.Peer]bool {
	peers := map[topology.Peer]bool{}
	for _, node := range nodes {
		for _, peer := range node.AnnouncedNodes {
			peers[peer] = true
		}
	}
	return peers
}

func (nodes nodeSet) listProtectionRecords() (records []cluster.ProtectionRecord) {
	for _, node := range nodes {
		records = append(records, node.Protection)
	}
	return records
}

func (nodes nodeSet) listRevokedSerials() map[rpc.SerialNumber]bool {
	isVisited, isRevoked := map[cluster.SerialSet]bool{}, map[rpc.SerialNumber]bool{}
	for _, record := range nodes.listProtectionRecords() {
		if !isVisited[record.RevokedSerials] {
			isVisited[record.RevokedSerials] = true
			for _, serial := range record.RevokedSerials.ListSerials() {
				isRevoked[serial] = true
			}
		}
	}
	return isRevoked
}

func (nodes nodeSet) listInfos() (infos []cluster.NodeInfo) {
	for _, node := range nodes {
		infos = append(infos, node.Info)
	}
	slices.SortFunc(infos, func(a, b cluster.NodeInfo) int { return cmp.Compare(a.Name, b.Name) })
	return infos
}

func (nodes nodeSet) requireUnusedServers() error {
	for _, info := range nodes.listInfos() {
		if err := nodes[info.ID].Refusal.DecodeError(); err != nil {
			return errkind.Conflict.Errorf("a restore needs empty metadata servers, and node %s is not one: %v, "+
				"unless another restore is running or has just succeeded", info.Name, err)
		}
	}
	return nil
}

// requireDistinctNames fails if two nodes have one name, because membership.FinishRestore could register only one of
// them.
func (nodes nodeSet) requireDistinctNames() error {
	infos := nodes.listInfos()
	for index := 1; index < len(infos); index++ {
		if previous, info := infos[index-1], infos[index]; previous.Name == info.Name {
			return errkind.Conflict.Errorf("the servers at %s and %s have the same name %q: stop the one that was "+
				"replaced, or rename one, and repeat the command",
				previous.Address, info.Address, info.Name)
		}
	}
	return nil
}

// hasLeftCluster reports whether the storage node id has been removed or replaced: it is in the range of some node's
// successors, which omit it, and all records that list it are older. Their nodes were down at the removal.
func (nodes nodeSet) hasLeftCluster(id topology.NodeID) bool {
	var listingVersions, omittingVersions []cluster.ProtectionVersion
	for ownerID, owner := range nodes {
		record := owner.Protection
		if slices.ContainsFunc(record.Successors, func(peer topology.Peer) bool { return peer.ID == id }) {
			listingVersions = append(listingVersions, record.Version)
		} else if record.Successors.IsInRange(ownerID, id) {
			omittingVersions = append(omittingVersions, record.Version)
		}
	}
	return slices.ContainsFunc(omittingVersions, func(omitting cluster.ProtectionVersion) bool {
		return !slices.ContainsFunc(listingVersions, func(listing cluster.ProtectionVersion) bool {
			return !omitting.IsAfter(listing)
		})
	})
}

// listMissingNodes returns the names of the backup's storage nodes whose disks have not answered, and the addresses of
// such announced nodes. It fails if they are more than maxMissingCount, or no minority of the backup's: some node must
// have seen the epoch of every earlier restore. Those that have left the cluster or have a revoked certificate cannot
// answer, and do not count for that majority. A node that stores either fact also stores the epoch of that time.
func (nodes nodeSet) listMissingNodes(backupNodes []cluster.Node, maxMissingCount int) (names []string, err error) {
	storageCount, laterAddresses := 0, map[topology.NodeID]string{}
	for peer := range nodes.listAnnouncedNodes() {
		if _, hasAnswered := nodes[peer.ID]; !hasAnswered {
			laterAddresses[peer.ID] = peer.Address
		}
	}
	departedCount, revokedSerials := 0, nodes.listRevokedSerials()
	for _, node := range backupNodes {
		delete(laterAddresses, node.ID)
		if node.State.NeedsRebuild() || !node.HasRole(config.RoleStorage) {
			continue
		}
		if storageCount++; nodes[node.ID].Info.ID == 0 {
			names = append(names, node.Name)
			if revokedSerials[node.CertificateSerial] || nodes.hasLeftCluster(node.ID) {
				departedCount++
			}
		}
	}
	slices.Sort(names)
	description := fmt.Sprintf("%d of the backup's %d storage nodes are unreachable or have a new or failed disk (%s)",
		len(names), storageCount, strings.Join(names, ", "))
	if silentCount := len(names) - departedCount; silentCount > 0 && 2*silentCount >= storageCount-departedCount {
		return names, errkind.Unavailable.Errorf("%s, and a restore needs a majority", description)
	}
	if addresses := slices.Sorted(maps.Values(laterAddresses)); len(addresses) > 0 {
		laterDescription := "storage nodes that joined after the backup are unreachable (" +
			strings.Join(addresses, ", ") + ")"
		if len(names) > 0 {
			laterDescription = description + ", and " + laterDescription
		}
		names, description = append(names, addresses...), laterDescription
	}
	if len(names) > maxMissingCount {
		err = errkind.Unavailable.Errorf("%s: start them, or pass --max-missing-nodes %d", description, len(names))
	}
	return names, err
}

// selectEpoch returns the epoch that follows backupEpoch and all that the nodes have seen.
func (nodes nodeSet) selectEpoch(backupEpoch volumemeta.RestoreEpoch) (volumemeta.RestoreEpoch, error) {
	epoch := backupEpoch + 1
	for _, node := range nodes {
		epoch = max(epoch, node.Epoch+1, node.Protection.Version.RestoreEpoch+1)
	}
	if epoch > volumemeta.MaxRestoreEpoch {
		return 0, errkind.Invalid.Errorf("the cluster has had the maximum of %d restores", volumemeta.MaxRestoreEpoch)
	}
	return epoch, nil
}

// beginEpoch records epoch on the nodes with the metadata role, or on all others.
func (nodes nodeSet) beginEpoch(
	ctx context.Context, client *rpc.Client, epoch volumemeta.RestoreEpoch, hasMetadataRole bool,
) error {
	infos := slices.DeleteFunc(nodes.listInfos(), func(info cluster.NodeInfo) bool {
		return info.HasRole(config.RoleMetadata) != hasMetadataRole
	})
	var unconfirmedCount atomic.Int64
	return runOnNodes(ctx, infos, func(callCtx context.Context, info cluster.NodeInfo) (err error) {
		mayBeApplied := false
		sendEpoch := func(ctx context.Context) (metadata.Empty, error) {
			reply, err := membership.BeginRestore.Call(ctx, client, info.GetPeer(), epoch)
			mayBeApplied = mayBeApplied || errors.Is(err, errkind.Unavailable) && !errors.Is(err, rpc.ErrNotDelivered)
			return reply, err
		}
		if hasMetadataRole {
			_, err = retryNodeCall(ctx, sendEpoch)
		} else {
			_, err = sendEpoch(callCtx)
		}
		// A claim whose reply was lost may be that of a concurrent restore. Only one of them has the replies of most
		// nodes.
		if mayBeApplied && errors.Is(err, membership.ErrEpochBegun) && 2*int(unconfirmedCount.Add(1)) < len(nodes) {
			return nil
		}
		if err != nil {
			return fmt.Errorf("node %s: %w", info.Name, err)
		}
		return nil
	})
}
