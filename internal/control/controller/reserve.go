package controller

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"

	"restripe/internal/base/errkind"
	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/erasure"
	"restripe/internal/metadata"
	"restripe/internal/placement"
	"restripe/internal/shard"
	"restripe/internal/tablet"
)

const (
	// OpenVolumeTarget is the number of volumes of each kind over which a tablet spreads the rows of gateways.
	OpenVolumeTarget = 4
	// clusterOpenVolumeTarget is the number of open volumes of each kind that have a slot on each of about 4,000 nodes.
	clusterOpenVolumeTarget = 256
	// maxOpenVolumes bounds the volumes of one kind that are opened for gateways that each avoid different nodes.
	maxOpenVolumes = 32
	// capacityFraction keeps a shard below this share of its node's capacity, so that the two shards of a 6+3
	// parity slot fit in the 1% that a full node keeps for repair by default.
	capacityFraction  = 256
	allocationLockKey = "allocation"
)

// ReserveBlocks hands a gateway an unused range of an open volume.
const ReserveBlocks tablet.Method[ReservationRequest, Reservation] = "controller.ReserveBlocks"

// ReservationRequest asks for BlockCount blocks in a volume of Kind that has no shard on the Avoided nodes.
type ReservationRequest struct {
	BlockCount int64
	Avoided    []topology.NodeID
	Kind       metadata.VolumeKind
}

// Reservation is a range of blocks that only its holder may write, once.
type Reservation struct {
	Volume metadata.Volume
	Blocks shard.Range
}

// errNeedsFreshMap restarts a reservation that would open a volume, so that placement sees the newest nodes and policy.
var errNeedsFreshMap = errors.New("the cached cluster map may be stale")

func (c *controller) reserveBlocks(ctx context.Context, request ReservationRequest) (Reservation, error) {
	if request.BlockCount < 1 {
		return Reservation{}, errkind.Invalid.Errorf("cannot reserve %d blocks", request.BlockCount)
	}
	if request.Kind != metadata.GeneralVolume && request.Kind != metadata.StagingVolume {
		return Reservation{}, errkind.Invalid.Errorf("a gateway cannot reserve blocks in a volume of kind %d", request.Kind)
	}
	openTarget := getOpenVolumeTarget(c.cluster.GetMap().Settings.TabletCount)
	if len(request.Avoided) > 0 {
		openTarget = 1
	}
	return c.allocateBlocks(ctx, allocationRequest{request, openTarget, shard.ClientUse})
}

// getOpenVolumeTarget lowers OpenVolumeTarget if the tablets are so many that they spread the rows by themselves.
func getOpenVolumeTarget(tabletCount int) int {
	return min(OpenVolumeTarget, (clusterOpenVolumeTarget+tabletCount-1)/tabletCount)
}

// allocationRequest adds what the controller chooses for a gateway or a move.
type allocationRequest struct {
	ReservationRequest
	// openTarget is the number of usable volumes below which a new one is opened.
	openTarget int
	// Only nodes that have free space for use are written to.
	use shard.SpaceUse
}

func (c *controller) allocateBlocks(ctx context.Context, request allocationRequest) (Reservation, error) {
	reserve := func(mayCreate bool) (Reservation, error) {
		return tablet.Update(ctx, c.leader, tablet.RequestID{}, allocationLockKey, func(transaction *tablet.Transaction) (Reservation, error) {
			return (&allocator{c.leader.GetID(), transaction, c.cluster.GetMap(), &c.reservationCounts[request.Kind], request}).reserveBlocks(mayCreate)
		})
	}
	reservation, err := reserve(false)
	if errors.Is(err, errNeedsFreshMap) {
		c.cluster.TrySyncMap(ctx)
		return reserve(true)
	}
	return reservation, err
}

// allocator serves one reservation within one transaction.
type allocator struct {
	tabletID         tablet.ID
	transaction      *tablet.Transaction
	clusterMap       *cluster.Map
	reservationCount *int
	allocationRequest
}

// hasRoomForRow requires room for the node's share of a full row in a parity slot, with checksum pages. A node refuses
// a row while it still has a few bytes, and each refusal would otherwise open a volume around it.
func hasRoomForRow(clusterMap *cluster.Map, node cluster.Node, use shard.SpaceUse) bool {
	settings := &clusterMap.Settings
	stripeCount := settings.Code.DataSlots / clusterMap.GetPolicy(node.Cohort).Profile.DataCount
	return node.GetFreeBytes(use) >= int64(stripeCount)*(settings.ChunkSize+2*shard.BlockSize)
}

func acceptsRows(clusterMap *cluster.Map, node cluster.Node, use shard.SpaceUse) bool {
	return node.IsUpStorage() && node.IsInService() && hasRoomForRow(clusterMap, node, use)
}

func (a *allocator) getPlacementNode(node cluster.Node) placement.Node {
	placed := node.GetPlacementNode()
	placed.FreeBytes = node.GetFreeBytes(a.use)
	return placed
}

func (a *allocator) isWritable(node cluster.Node) bool {
	return acceptsRows(a.clusterMap, node, a.use) && !slices.Contains(a.Avoided, node.ID)
}

func (a *allocator) reserveBlocks(mayCreate bool) (reservation Reservation, err error) {
	open, err := metadata.ListWritableVolumes(a.transaction)
	if err != nil {
		return reservation, err
	}
	open = slices.DeleteFunc(open, func(volume metadata.Volume) bool { return volume.Kind != a.Kind })
	usable := a.selectUsableVolumes(open)
	var allocation metadata.Allocation
	switch {
	case len(usable) >= a.openTarget:
		reservation.Volume = usable[*a.reservationCount%len(usable)]
		*a.reservationCount++
		allocation, err = metadata.GetAllocation(a.transaction, reservation.Volume.ID)
	case !mayCreate:
		err = errNeedsFreshMap
	default:
		if len(open) >= maxOpenVolumes {
			_, err = sealVolume(a.transaction, open[0].ID)
		}
		if err == nil {
			reservation.Volume, allocation, err = a.createVolume()
		}
	}
	if err != nil {
		return reservation, err
	}
	reservation.Blocks = metadata.ReserveBlocks(a.transaction, reservation.Volume.ID, allocation, a.BlockCount)
	return reservation, nil
}

// selectUsableVolumes drops the volumes that cannot take a row at full redundancy, those that a wave or a
// collection has outdated, and those that share nodes between slots although a new volume would not have to.
func (a *allocator) selectUsableVolumes(open []metadata.Volume) []metadata.Volume {
	writableCount := 0
	for _, node := range a.clusterMap.Nodes {
		if a.isWritable(node) {
			writableCount++
		}
	}
	return slices.DeleteFunc(slices.Clone(open), func(volume metadata.Volume) bool {
		nodes := volume.ListSlotNodes()
		slotCount := len(nodes)
		slices.Sort(nodes)
		return len(slices.Compact(nodes)) < slotCount && writableCount >= slotCount ||
			volume.CreationCollectionEpoch < a.clusterMap.CollectionEpoch ||
			volume.CreationWave != a.clusterMap.Wave.ID && volume.Profile != a.clusterMap.GetPolicyProfile(volume.ListSlotNodes()) ||
			slices.ContainsFunc(volume.Shards, func(entry metadata.Shard) bool {
				return !a.clusterMap.IsShardHealthy(entry) || !a.isWritable(a.clusterMap.Nodes[entry.Node])
			})
	})
}

func (a *allocator) createVolume() (metadata.Volume, metadata.Allocation, error) {
	settings, now := a.clusterMap.Settings, a.transaction.GetTime()
	// Each kind has its own pass over the placement ring, which is even only for consecutive indexes.
	index, err := metadata.TakeVolumeIndex(a.transaction, a.Kind)
	if err != nil {
		return metadata.Volume{}, metadata.Allocation{}, err
	}
	// Keys are hashed over the tablets, so their indexes advance together and these have few gaps.
	profile, nodes, err := a.placeVolume(uint64(index)*uint64(settings.TabletCount) + uint64(a.tabletID) - 1)
	if err != nil {
		return metadata.Volume{}, metadata.Allocation{}, err
	}
	volume := metadata.Volume{
		Kind: a.Kind, Code: settings.Code, Profile: profile, CreatedAt: now, CreationWave: a.clusterMap.Wave.ID,
		CreationCollectionEpoch: a.clusterMap.CollectionEpoch, Verified: metadata.ScrubMark{Time: now, Epoch: a.clusterMap.ScrubEpoch},
	}
	for _, role := range settings.Code.ListRoles(profile) {
		node := a.clusterMap.Nodes[nodes[settings.Code.GetSlot(role)]]
		volume.Shards = append(volume.Shards, metadata.Shard{Number: volume.ShardCount, Role: role, Node: node.ID, AuditedEpoch: node.Epoch})
		volume.ShardCount++
	}
	volume.SortShards()
	volume.CapacityBlocks = getCapacityBlocks(a.clusterMap, &volume)
	allocation, err := metadata.CreateVolume(a.transaction, a.tabletID, a.clusterMap.Restore.Epoch, &volume, volume.CapacityBlocks)
	return volume, allocation, err
}

// getCapacityBlocks derives Volume.CapacityBlocks from the settings and the nodes if the record lacks it.
func getCapacityBlocks(clusterMap *cluster.Map, volume *metadata.Volume) int64 {
	if volume.CapacityBlocks > 0 {
		return volume.CapacityBlocks
	}
	shardBytes := clusterMap.Settings.VolumeSize / int64(volume.Code.DataSlots)
	for _, entry := range volume.Shards {
		shardBytes = min(shardBytes, clusterMap.Nodes[entry.Node].CapacityBytes/capacityFraction)
	}
	return max(1, shardBytes/shard.BlockSize)
}

// placeVolume draws a cohort by free space and places a volume with its policy, or in another cohort with that one's policy if the
// first is too small. The profile becomes stricter if the volume has to span cohorts, and
// narrower if there are too few nodes for the widest stripe.
func (a *allocator) placeVolume(volumeIndex uint64) (erasure.Profile, []topology.NodeID, error) {
	request := placement.Request{DataSlots: a.clusterMap.Settings.Code.DataSlots, Random: rand.New(rand.NewPCG(rand.Uint64(), 0))}
	var totalFreeBytes int64
	for _, node := range a.clusterMap.ListNodes(a.isWritable) {
		candidate := a.getPlacementNode(node)
		request.Candidates = append(request.Candidates, candidate)
		totalFreeBytes += candidate.FreeBytes
		if rand.Int64N(totalFreeBytes) < candidate.FreeBytes {
			request.Cohort = node.Cohort
		}
	}
	for _, id := range slices.Compact(slices.Sorted(slices.Values(a.Avoided))) {
		if node := a.clusterMap.Nodes[id]; acceptsRows(a.clusterMap, node, a.use) {
			request.Avoided = append(request.Avoided, a.getPlacementNode(node))
		}
	}
	request.Profile = a.clusterMap.GetPolicy(request.Cohort).Profile
	for mayChangeCohort := true; ; {
		slots, err := placement.PlaceVolume(request, volumeIndex)
		if err != nil {
			if request.Profile.DataCount < request.DataSlots || request.DataSlots%2 != 0 {
				return request.Profile, nil, a.describeShortage(request)
			}
			request.Profile.DataCount /= 2
			continue
		}
		if cohort := slots[0].Cohort; mayChangeCohort && cohort != request.Cohort && !placement.SpansCohorts(slots) {
			request.Cohort, request.Profile, mayChangeCohort = cohort, a.clusterMap.GetPolicy(cohort).Profile, false
			continue
		}
		nodes := make([]topology.NodeID, len(slots))
		for index, slot := range slots {
			nodes[index] = topology.NodeID(slot.ID)
		}
		required := cluster.CombineProfiles(request.Profile, a.clusterMap.GetPolicyProfile(nodes))
		if required == request.Profile {
			return required, nodes, nil
		}
		request.Profile = required
	}
}

func (a *allocator) describeShortage(request placement.Request) error {
	requiredCount := request.Profile.DataCount + request.Profile.ParityCount
	fullCount := len(a.clusterMap.ListNodes(func(node cluster.Node) bool { return node.IsUpStorage() && !hasRoomForRow(a.clusterMap, node, a.use) }))
	if len(request.Candidates)+fullCount >= requiredCount {
		return errkind.NoSpace.Errorf("a write needs %d storage nodes with free space, and %d have some", requiredCount, len(request.Candidates))
	}
	return errkind.Unavailable.Errorf("a write needs %d storage nodes, and only %d are usable", requiredCount, len(request.Candidates))
}
