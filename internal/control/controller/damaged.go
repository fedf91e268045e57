package controller

import (
	"context"
	"math"

	"restripe/internal/cluster"
	"restripe/internal/control/controller/statemachine"
	"restripe/internal/metadata"
	"restripe/internal/shard"
	"restripe/internal/tablet"
)

// maxScannedRecords bounds the versions and extents after which one call of ListDamagedObjects starts no other version.
const maxScannedRecords = 1 << 15

// ListDamagedObjects returns a page, which may be empty, of the versions that are below full redundancy. No index leads
// from a volume to its objects, so it scans them, but only in a tablet that has a damaged volume.
const ListDamagedObjects tablet.Method[DamageQuery, DamagePage] = "controller.ListDamagedObjects"

// DamageQuery selects up to Limit versions whose condition is MinCondition or worse.
type DamageQuery struct {
	MapVersion   uint64
	MinCondition cluster.Condition
	Cursor       []byte
	Limit        int
}

// DamagePage has a nil Cursor at the end of the tablet.
type DamagePage struct {
	Objects []DamagedObject
	Cursor  []byte
}

// DamagedObject is a version with the health of its worst row.
type DamagedObject struct {
	Address   metadata.ObjectAddress
	VersionID metadata.VersionID
	Size      int64
	Health    cluster.Health
}

func (c *controller) listDamagedObjects(ctx context.Context, query DamageQuery) (DamagePage, error) {
	var clusterMap *cluster.Map
	volumes := map[shard.VolumeID]*metadata.Volume{}
	err := c.visitVolumes(ctx, query.MapVersion, func(entry *indexEntry, environment statemachine.Environment) {
		maxTolerance := entry.state.Profile.ParityCount - 1
		if query.MinCondition > cluster.Degraded {
			maxTolerance = -1
		}
		if clusterMap = environment.Map; (entry.layout.faultTolerance <= maxTolerance || entry.state.HasLostRows) && entry.state.Usage.LogicalBytes > 0 {
			volumes[entry.state.ID] = new(entry.state.Volume)
		}
	})
	if err != nil || len(volumes) == 0 {
		return DamagePage{}, err
	}
	return tablet.View(ctx, c.leader, func(reader tablet.Reader) (page DamagePage, err error) {
		recordCount := 0
		page.Cursor, err = metadata.ScanVersions(reader, query.Cursor, func(address metadata.ObjectAddress, version metadata.Object) (bool, error) {
			health := cluster.Health{FaultTolerance: math.MaxInt}
			err := metadata.VisitLocalPieces(reader, version, func(piece metadata.Piece) error {
				if recordCount++; volumes[piece.Extent.Volume] == nil {
					return nil
				}
				isLost, err := metadata.IsExtentLost(reader, piece.Extent)
				health = cluster.CombineHealth(health, clusterMap.GetRowHealth(volumes[piece.Extent.Volume], piece.Extent))
				if isLost {
					health = cluster.CombineHealth(health, cluster.LostRowHealth)
				}
				return err
			})
			if recordCount++; health.Condition >= max(query.MinCondition, cluster.Degraded) {
				page.Objects = append(page.Objects, DamagedObject{address, version.GetVersionID(), version.Size, health})
			}
			return recordCount < maxScannedRecords && len(page.Objects) < query.Limit, err
		})
		return page, err
	})
}
