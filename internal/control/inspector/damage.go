package inspector

import (
	"context"
	"errors"
	"math"
	"slices"
	"time"

	"restripe/internal/base/errkind"
	"restripe/internal/base/qos"
	"restripe/internal/cluster"
	"restripe/internal/cluster/redundancy"
	"restripe/internal/control/planner"
	"restripe/internal/control/reporting"
	"restripe/internal/control/volumeindex"
	"restripe/internal/metadata"
	"restripe/internal/metadata/volumemeta"
	"restripe/internal/shard"
	"restripe/internal/storage"
	"restripe/internal/storage/shardclient"
	"restripe/internal/tablet"
	"restripe/internal/tablet/routing"
)

// maxScannedRecords bounds the versions and extents after which one call of ListDamagedObjects starts no other version.
const maxScannedRecords = 1 << 15

// maxProbedObjects bounds the versions of which one call reads extents.
const maxProbedObjects = 8

// maxForeignContentCount bounds the contents about which one call asks their homes.
const maxForeignContentCount = 4096

// CheckDamage serves reporting.CheckDamage.
func (inspector *Inspector) CheckDamage(
	ctx context.Context, filter reporting.DamageFilter,
) (reporting.DamagedTablet, error) {
	scan, err := inspector.newDamageScan(ctx, filter)
	if err != nil || len(scan.volumes) == 0 {
		return reporting.DamagedTablet{}, err
	}
	isHome, err := tablet.View(ctx, inspector.Leader, metadata.HasExportedKeys)
	return reporting.DamagedTablet{ID: inspector.Leader.GetID(), IsHome: isHome}, err
}

// ListDamagedObjects serves reporting.ListDamagedObjects.
func (inspector *Inspector) ListDamagedObjects(
	ctx context.Context, query reporting.DamageQuery,
) (reporting.DamagePage, error) {
	scan, err := inspector.newDamageScan(ctx, query.DamageFilter)
	if err != nil {
		return reporting.DamagePage{}, err
	}
	next, err := tablet.View(ctx, inspector.Leader, func(reader tablet.Reader) (*metadata.ContentPosition, error) {
		return scan.scanKeys(reader, query)
	})
	if err != nil {
		return reporting.DamagePage{}, err
	}
	scan.probeContents(ctx, inspector.Storage)
	if err := scan.assessForeignContents(ctx, inspector.Cluster.Router); err != nil {
		return reporting.DamagePage{}, err
	}
	page := reporting.DamagePage{Next: next}
	for _, content := range scan.contents {
		if content.health.Condition < max(query.MinCondition, redundancy.Degraded) {
			continue
		}
		if len(page.Objects) == query.Limit {
			page.Next = &content.Position
			break
		}
		page.Objects = append(page.Objects, content.describeDamage())
	}
	return page, ctx.Err()
}

// AssessContents serves reporting.AssessContents.
func (inspector *Inspector) AssessContents(
	ctx context.Context, request reporting.AssessmentRequest,
) ([]reporting.DamagedObject, error) {
	scan, err := inspector.newDamageScan(ctx, request.DamageFilter)
	if err != nil {
		return nil, err
	}
	_, err = tablet.View(ctx, inspector.Leader, func(reader tablet.Reader) (metadata.Empty, error) {
		for _, reference := range request.Contents {
			content, err := scan.assessContent(reader, metadata.ScannedContent{ContentReference: reference})
			if errors.Is(err, errkind.Conflict) {
				content = &assessedContent{}
			} else if err != nil {
				return metadata.Empty{}, err
			}
			scan.contents = append(scan.contents, content)
			if scan.isFull() {
				break
			}
		}
		return metadata.Empty{}, nil
	})
	if err != nil {
		return nil, err
	}
	scan.probeContents(ctx, inspector.Storage)
	results := make([]reporting.DamagedObject, len(scan.contents))
	for index, content := range scan.contents {
		results[index] = content.describeDamage()
	}
	return results, ctx.Err()
}

// damageScan judges the contents of one call.
type damageScan struct {
	filter     reporting.DamageFilter
	clusterMap *cluster.Map
	// volumes holds those that the filter may select.
	volumes                    map[shard.VolumeID]*volumemeta.Volume
	contents                   []*assessedContent
	recordCount, unprobedCount int
}

type assessedContent struct {
	metadata.ScannedContent
	// health omits unprobedExtents until probeContents, and is zero for a foreign content until assessForeignContents.
	health redundancy.Health
	// unprobedExtents touch an undecodable block. They are readable if their own chunks of that block are intact,
	// which only a read can tell.
	unprobedExtents []shard.Extent
}

func (content *assessedContent) describeDamage() reporting.DamagedObject {
	return reporting.DamagedObject{
		Position: content.Position, VersionID: content.VersionID, UploadID: content.UploadID,
		Size: content.Size, Health: content.health,
	}
}

func (inspector *Inspector) newDamageScan(ctx context.Context, filter reporting.DamageFilter) (*damageScan, error) {
	scan := &damageScan{filter: filter, volumes: map[shard.VolumeID]*volumemeta.Volume{}}
	unresponsive := newNodeSet(filter.SilentNodes...)
	isUnresponsive := func(entry volumemeta.Shard) bool { return unresponsive[entry.Node] }
	err := inspector.Index.VisitVolumes(ctx, filter.MapVersion,
		func(entry *volumeindex.Entry, environment planner.Environment) {
			scan.clusterMap = environment.Map
			maxTolerance := entry.State.Profile.ParityCount - 1
			if filter.MinCondition > redundancy.Degraded {
				maxTolerance = -1
			}
			hasLostBlocks := entry.State.HasLostRows || len(entry.State.UndecodableBlocks) > 0
			isDamaged := entry.GetFaultTolerance() <= maxTolerance || hasLostBlocks ||
				entry.State.ContainsShard(isUnresponsive)
			if isDamaged && entry.State.Usage.LogicalBytes > 0 {
				scan.volumes[entry.State.ID] = new(entry.State.Volume)
			}
		})
	if len(scan.volumes) > 0 {
		scan.clusterMap = scan.clusterMap.PreviewUnresponsiveNodes(filter.SilentNodes)
	}
	return scan, err
}

func (scan *damageScan) isFull() bool {
	return scan.recordCount >= maxScannedRecords || scan.unprobedCount >= maxProbedObjects
}

// scanKeys adds the local contents that may be damaged, and those of damaged homes. It returns the next position.
func (scan *damageScan) scanKeys(reader tablet.Reader, query reporting.DamageQuery) (*metadata.ContentPosition, error) {
	localCount, foreignCount := 0, 0
	return metadata.ScanContents(reader, query.ContentSpan, func(scanned metadata.ScannedContent) (bool, error) {
		scan.recordCount++
		if _, hasDamagedHome := slices.BinarySearch(query.DamagedHomes, scanned.Home); hasDamagedHome {
			scan.contents = append(scan.contents, &assessedContent{ScannedContent: scanned})
			foreignCount++
		} else if scanned.Home == 0 && len(scan.volumes) > 0 {
			content, err := scan.assessContent(reader, scanned)
			if err != nil {
				return false, err
			}
			if content.health.Condition >= max(query.MinCondition, redundancy.Degraded) ||
				content.unprobedExtents != nil {
				scan.contents = append(scan.contents, content)
				localCount++
			}
		}
		return !scan.isFull() && localCount < query.Limit && foreignCount < maxForeignContentCount, nil
	})
}

// assessContent takes a content of this tablet.
func (scan *damageScan) assessContent(
	reader tablet.Reader, scanned metadata.ScannedContent,
) (_ *assessedContent, err error) {
	content := &assessedContent{ScannedContent: scanned, health: redundancy.Health{FaultTolerance: math.MaxInt}}
	content.Size, err = scanned.VisitPieces(reader, func(piece metadata.Piece) error {
		scan.recordCount++
		volume := scan.volumes[piece.Extent.Volume]
		if volume == nil {
			return nil
		}
		isLost, err := volumemeta.IsExtentLost(reader, piece.Extent)
		if isLost {
			content.health = redundancy.CombineHealth(content.health, redundancy.LostRowHealth)
		}
		if volume.HasUndecodableBlock(piece.Extent) {
			content.unprobedExtents = append(content.unprobedExtents, piece.Extent)
		} else {
			content.health = redundancy.CombineHealth(content.health,
				redundancy.GetRowHealth(scan.clusterMap, volume, piece.Extent))
		}
		return err
	})
	if content.unprobedExtents != nil {
		scan.unprobedCount++
	}
	return content, err
}

func (scan *damageScan) probeContents(ctx context.Context, client *shardclient.Client) {
	for _, content := range scan.contents {
		for _, extent := range content.unprobedExtents {
			if content.health.Condition == redundancy.Unreadable {
				break
			}
			extentHealth := probeExtent(ctx, client, scan.clusterMap, scan.volumes[extent.Volume], extent)
			content.health = redundancy.CombineHealth(content.health, extentHealth)
			// Each further read could wait for the same node.
			if extentHealth.Condition == redundancy.Unverified {
				break
			}
		}
	}
}

func (scan *damageScan) assessForeignContents(ctx context.Context, router *routing.Router) error {
	contentsByHome := map[tablet.ID][]*assessedContent{}
	for _, content := range scan.contents {
		if content.Home != 0 {
			contentsByHome[content.Home] = append(contentsByHome[content.Home], content)
		}
	}
	for home, contents := range contentsByHome {
		for len(contents) > 0 {
			request := reporting.AssessmentRequest{DamageFilter: scan.filter}
			for _, content := range contents {
				request.Contents = append(request.Contents, content.ContentReference)
			}
			results, err := reporting.AssessContents.Call(ctx, router, home, request)
			if err != nil {
				return err
			}
			for index, result := range results {
				contents[index].Size, contents[index].health = result.Size, result.Health
			}
			contents = contents[len(results):]
		}
	}
	return nil
}

// probeExtent reads an extent that touches an undecodable block from the nodes that are up or excluded. If one of
// those does not answer this leader, a failure is only redundancy.Unverified, because a gateway may reach that node.
func probeExtent(
	ctx context.Context, client *shardclient.Client, clusterMap *cluster.Map, volume *volumemeta.Volume,
	extent shard.Extent,
) redundancy.Health {
	isSkipped := func(source storage.Location) bool { return !clusterMap.Nodes[source.Peer.ID].MayAnswerReads() }
	data, err := client.ReadExtent(qos.WithClass(ctx, qos.ClassClient), shardclient.ExtentRequest{
		Extent: extent, End: extent.Length, DataSlots: volume.Code.DataSlots, ReportCorrupt: func(shard.ID) {},
		Sources: slices.DeleteFunc(clusterMap.LocateSources(volume), isSkipped),
	})
	if errors.Is(err, errkind.Unavailable) {
		return redundancy.Health{Condition: redundancy.Unverified, FaultTolerance: -1}
	} else if err != nil {
		return redundancy.Health{Condition: redundancy.Unreadable, FaultTolerance: -1}
	}
	data.ReleaseBuffers()
	return redundancy.Health{Condition: redundancy.Degraded}
}

// memberProbeTimeout bounds the wait of a client's request for the read of one packed extent.
const memberProbeTimeout = 2 * time.Second

// CheckExtentLoss is the metadata.UnreadableExtentCheck of clusterMap. The record does not say which chunks of an
// undecodable block are intact, so it reads a packed extent that touches one before it reports a final loss.
func CheckExtentLoss(
	client *shardclient.Client, clusterMap *cluster.Map, volume *volumemeta.Volume, extent shard.Extent,
) (isLost, mayRecover bool) {
	isLost, mayRecover = redundancy.IsExtentLost(clusterMap, volume, extent)
	if isLost || !extent.IsPacked() || !volume.HasUndecodableBlock(extent) {
		return isLost, mayRecover
	}
	if mayRecover {
		return true, true
	}
	ctx, cancel := context.WithTimeout(context.Background(), memberProbeTimeout)
	defer cancel()
	condition := probeExtent(ctx, client, clusterMap, volume, extent).Condition
	return condition >= redundancy.Unverified, condition == redundancy.Unverified || ctx.Err() != nil
}
