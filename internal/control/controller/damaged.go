package controller

import (
	"context"
	"errors"
	"math"
	"slices"

	"restripe/internal/base/errkind"
	"restripe/internal/base/qos"
	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/control/controller/statemachine"
	"restripe/internal/metadata"
	"restripe/internal/shard"
	"restripe/internal/storage"
	"restripe/internal/tablet"
)

// maxScannedRecords bounds the versions and extents after which one call of ListDamagedObjects starts no other version.
const maxScannedRecords = 1 << 15

// maxProbedObjects bounds the versions of which one call reads extents.
const maxProbedObjects = 8

// ListDamagedObjects returns a page, which may be empty, of the versions that are below full redundancy. No index leads
// from a volume to its objects, so it scans them, but only in a tablet that has a damaged volume.
const ListDamagedObjects tablet.Method[DamageQuery, DamagePage] = "controller.ListDamagedObjects"

// DamageQuery selects up to Limit versions whose condition is MinCondition or worse.
type DamageQuery struct {
	MapVersion uint64
	// SilentNodes count as down.
	SilentNodes  []topology.NodeID
	MinCondition cluster.Condition
	Cursor       []byte
	Limit        int
}

// DamagePage has a nil Cursor at the end of the tablet.
type DamagePage struct {
	Objects []DamagedObject
	Cursor  []byte
}

// DamagedObject is a version or an unfinished upload, with the health of its worst row.
type DamagedObject struct {
	Address   metadata.ObjectAddress
	VersionID metadata.VersionID
	UploadID  string
	Size      int64
	Health    cluster.Health
}

func (c *controller) listDamagedObjects(ctx context.Context, query DamageQuery) (DamagePage, error) {
	var clusterMap *cluster.Map
	volumes := map[shard.VolumeID]*metadata.Volume{}
	silent := newNodeSet(query.SilentNodes...)
	isSilent := func(entry metadata.Shard) bool { return silent[entry.Node] }
	err := c.visitVolumes(ctx, query.MapVersion, func(entry *indexEntry, environment statemachine.Environment) {
		maxTolerance := entry.state.Profile.ParityCount - 1
		if query.MinCondition > cluster.Degraded {
			maxTolerance = -1
		}
		hasLostBlocks := entry.state.HasLostRows || len(entry.state.UndecodableBlocks) > 0
		if clusterMap = environment.Map; (entry.layout.faultTolerance <= maxTolerance || hasLostBlocks || entry.state.ContainsShard(isSilent)) && entry.state.Usage.LogicalBytes > 0 {
			volumes[entry.state.ID] = new(entry.state.Volume)
		}
	})
	if err != nil || len(volumes) == 0 {
		return DamagePage{}, err
	}
	clusterMap = clusterMap.PreviewSilentNodes(query.SilentNodes)
	scan, err := tablet.View(ctx, c.leader, func(reader tablet.Reader) (damageScan, error) { return scanDamage(reader, query, clusterMap, volumes) })
	if err != nil {
		return DamagePage{}, err
	}
	for index, extents := range scan.doubtfulExtents {
		health := &scan.Objects[index].Health
		for _, extent := range extents {
			if health.Condition == cluster.Unreadable {
				break
			}
			extentHealth := c.probeExtent(ctx, clusterMap, volumes[extent.Volume], extent)
			// Each further read could wait for the same node.
			if *health = cluster.CombineHealth(*health, extentHealth); extentHealth.Condition == cluster.Unverified {
				break
			}
		}
	}
	scan.Objects = slices.DeleteFunc(scan.Objects, func(object DamagedObject) bool { return object.Health.Condition < query.MinCondition })
	return scan.DamagePage, ctx.Err()
}

// damageScan is a page whose objects' health omits doubtfulExtents.
type damageScan struct {
	DamagePage
	// doubtfulExtents holds, by the index in Objects, the extents that touch an undecodable block. They are readable if their
	// own chunks of that block are intact, which only a read can tell.
	doubtfulExtents map[int][]metadata.Extent
}

func scanDamage(reader tablet.Reader, query DamageQuery, clusterMap *cluster.Map, volumes map[shard.VolumeID]*metadata.Volume) (scan damageScan, err error) {
	recordCount := 0
	scan.doubtfulExtents = map[int][]metadata.Extent{}
	scan.Cursor, err = metadata.ScanContents(reader, query.Cursor, func(content metadata.ScannedContent) (bool, error) {
		health, index := cluster.Health{FaultTolerance: math.MaxInt}, len(scan.Objects)
		err := content.VisitPieces(func(piece metadata.Piece) error {
			volume := volumes[piece.Extent.Volume]
			if recordCount++; volume == nil {
				return nil
			}
			isLost, err := metadata.IsExtentLost(reader, piece.Extent)
			if isLost {
				health = cluster.CombineHealth(health, cluster.LostRowHealth)
			}
			if volume.HasUndecodableBlock(piece.Extent) {
				scan.doubtfulExtents[index] = append(scan.doubtfulExtents[index], piece.Extent)
			} else {
				health = cluster.CombineHealth(health, clusterMap.GetRowHealth(volume, piece.Extent))
			}
			return err
		})
		if recordCount++; health.Condition >= max(query.MinCondition, cluster.Degraded) || scan.doubtfulExtents[index] != nil {
			scan.Objects = append(scan.Objects, DamagedObject{content.Address, content.VersionID, content.UploadID, content.Size, health})
		}
		return recordCount < maxScannedRecords && len(scan.Objects) < query.Limit && len(scan.doubtfulExtents) < maxProbedObjects, err
	})
	return scan, err
}

// probeExtent reads an extent that touches an undecodable block from the nodes that are up or excluded. If one of
// those does not answer this leader, a failure is only cluster.Unverified, because a gateway may reach that node.
func (service *Service) probeExtent(ctx context.Context, clusterMap *cluster.Map, volume *metadata.Volume, extent metadata.Extent) cluster.Health {
	data, err := service.storage.ReadExtent(qos.WithClass(ctx, qos.ClassClient), storage.ExtentRequest{
		Extent: extent, End: extent.Length, DataSlots: volume.Code.DataSlots, ReportCorrupt: func(shard.ID) {},
		Sources: slices.DeleteFunc(clusterMap.LocateSources(volume), func(source storage.Location) bool { return !clusterMap.Nodes[source.Peer.ID].MayAnswerReads() }),
	})
	if errors.Is(err, errkind.Unavailable) {
		return cluster.Health{Condition: cluster.Unverified, FaultTolerance: -1}
	} else if err != nil {
		return cluster.Health{Condition: cluster.Unreadable, FaultTolerance: -1}
	}
	data.ReleaseBuffers()
	return cluster.Health{Condition: cluster.Degraded}
}
