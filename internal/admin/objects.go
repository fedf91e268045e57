package admin

import (
	"context"
	"encoding/hex"
	"fmt"
	"strconv"
	"strings"

	"restripe/internal/base/errkind"
	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/control/controller"
	"restripe/internal/metadata"
	"restripe/internal/shard"
	"restripe/internal/tablet"
)

// ObjectHealth is a version of a key with the health of its worst row.
type ObjectHealth struct {
	Bucket    string `json:"bucket"`
	Key       string `json:"key"`
	VersionID string `json:"version_id"`
	Size      int64  `json:"size"`
	// Condition is "healthy", "degraded", "unverified" or "unreadable".
	Condition      string `json:"condition"`
	FaultTolerance int    `json:"fault_tolerance"`
	// UploadID replaces VersionID in an unfinished multipart upload.
	UploadID string `json:"upload_id,omitempty"`
}

// ObjectLocation lists the chunks of a version.
type ObjectLocation struct {
	ObjectHealth
	// Tablet has the volumes of Rows.
	Tablet uint32        `json:"tablet"`
	Rows   []RowLocation `json:"rows"`
}

// RowLocation holds Length bytes of an object from Offset on, as one chunk from Block on in each of Chunks.
type RowLocation struct {
	Offset     int64           `json:"offset"`
	Length     int64           `json:"length"`
	Volume     string          `json:"volume"`
	Profile    string          `json:"profile"`
	Block      int64           `json:"block"`
	ChunkBytes int64           `json:"chunk_bytes"`
	Condition  string          `json:"condition"`
	Chunks     []ChunkLocation `json:"chunks"`
}

// ChunkLocation names the shard file that holds a chunk.
type ChunkLocation struct {
	Shard string `json:"shard"`
	Role  string `json:"role"`
	Node  string `json:"node"`
	Rack  string `json:"rack"`
	// Health is "healthy", "unaudited", "damaged", or "node" and the node's state.
	Health     string `json:"health"`
	IsRetiring bool   `json:"retiring,omitempty"`
}

// LocateObject returns the chunks of a version of key, or of the current one if versionID is empty.
func (client *Client) LocateObject(ctx context.Context, bucketName, key string, versionID metadata.VersionID) (*ObjectLocation, error) {
	clusterMap, _, err := client.probeAndSyncMap(ctx)
	if err != nil {
		return nil, err
	}
	bucket, err := callRoot(ctx, client, metadata.GetBucket, bucketName)
	if err != nil {
		return nil, err
	}
	router, id := client.cluster.Router, bucket.SelectTablet(key)
	response, err := metadata.GetObject.Call(ctx, router, id, metadata.GetRequest{ObjectAddress: metadata.ObjectAddress{Bucket: bucket.ID, Key: key}, VersionID: versionID})
	if err != nil {
		return nil, err
	} else if response.Object.IsDeleteMarker {
		return nil, metadata.NewMarkerError(key, versionID)
	}
	id = response.Object.GetHome(id)
	location, health := &ObjectLocation{Tablet: uint32(id), Rows: []RowLocation{}}, cluster.Health{FaultTolerance: clusterMap.Settings.Code.ParitySlots}
	volumes := map[shard.VolumeID]*metadata.Volume{}
	listPieces := func(request metadata.PieceRequest) ([]metadata.Piece, error) {
		return metadata.ListPieces.Call(ctx, router, id, request)
	}
	err = metadata.VisitPieces(response.Object, listPieces, func(piece metadata.Piece) error {
		if volumes[piece.Extent.Volume] == nil {
			record, err := metadata.GetVolume.Call(ctx, router, id, piece.Extent.Volume)
			if err != nil {
				return err
			}
			volumes[record.ID] = &record.Volume
		}
		volume := volumes[piece.Extent.Volume]
		rowHealth := clusterMap.GetRowHealth(volume, piece.Extent)
		if volume.HasLostRows {
			if isLost, err := metadata.CheckExtentLost.Call(ctx, router, id, piece.Extent); err != nil {
				return err
			} else if isLost {
				rowHealth = cluster.LostRowHealth
			}
		}
		location.Rows, health = append(location.Rows, locateRow(clusterMap, volume, piece, rowHealth)), cluster.CombineHealth(health, rowHealth)
		return nil
	})
	location.ObjectHealth = ObjectHealth{bucketName, key, string(response.Object.GetVersionID()), response.Object.Size, health.Condition.String(), health.FaultTolerance, ""}
	return location, err
}

// probeAndSyncMap returns a map that reflects a probe of every node, and has the silent ones as down.
func (client *Client) probeAndSyncMap(ctx context.Context) (clusterMap *cluster.Map, silent []topology.NodeID, err error) {
	if silent, err = client.listSilentNodes(ctx); err != nil {
		return nil, nil, err
	}
	if clusterMap, err = client.cluster.SyncMap(ctx); err != nil {
		return nil, nil, err
	}
	return clusterMap.PreviewSilentNodes(silent), silent, nil
}

func locateRow(clusterMap *cluster.Map, volume *metadata.Volume, piece metadata.Piece, health cluster.Health) RowLocation {
	shape := piece.Extent.GetShape(volume.Code.DataSlots)
	row := RowLocation{
		Offset: piece.Offset, Length: piece.Extent.Length, Volume: volume.ID.String(), Profile: volume.Profile.String(),
		Block: piece.Extent.Block, ChunkBytes: shape.ChunkBlocks * shard.BlockSize, Condition: health.Condition.String(),
	}
	for index, entry := range volume.ListCommittedShards() {
		if node := clusterMap.Nodes[entry.Node]; entry.Role.IsStored(shape.UsedSlots) {
			row.Chunks = append(row.Chunks, ChunkLocation{
				volume.GetShardID(entry).String(), entry.Role.String(), node.Name, node.Rack, clusterMap.DescribeShard(entry), index >= len(volume.Shards),
			})
		}
	}
	return row
}

// DamageRequest asks for up to Limit versions whose condition is MinCondition or worse, after the page that returned Cursor.
type DamageRequest struct {
	MinCondition cluster.Condition
	Limit        int
	Cursor       string
}

// DamageReport is a page of damaged versions. NextCursor is empty on the last page.
type DamageReport struct {
	Objects    []ObjectHealth `json:"objects"`
	NextCursor string         `json:"next_cursor,omitempty"`
}

// damageCursor is a position in the scan of one tablet.
type damageCursor struct {
	tabletID tablet.ID
	position []byte
}

func (cursor damageCursor) String() string {
	return fmt.Sprintf("%d-%x", cursor.tabletID, cursor.position)
}

func parseDamageCursor(text string) (damageCursor, error) {
	if text == "" {
		return damageCursor{}, nil
	}
	idText, positionText, hasSeparator := strings.Cut(text, "-")
	id, idErr := strconv.ParseUint(idText, 10, 32)
	position, positionErr := hex.DecodeString(positionText)
	if !hasSeparator || idErr != nil || positionErr != nil {
		return damageCursor{}, errkind.Invalid.Errorf("invalid cursor %q: expected one that an earlier page has returned", text)
	}
	return damageCursor{tablet.ID(id), position}, nil
}

// ListDamagedObjects goes through the tablets in order.
func (client *Client) ListDamagedObjects(ctx context.Context, request DamageRequest) (*DamageReport, error) {
	start, err := parseDamageCursor(request.Cursor)
	if err != nil {
		return nil, err
	}
	clusterMap, silent, err := client.probeAndSyncMap(ctx)
	if err != nil {
		return nil, err
	}
	found, next, err := client.scanTablets(ctx, clusterMap, silent, request, start)
	report := &DamageReport{Objects: []ObjectHealth{}, NextCursor: next}
	if err != nil || len(found) == 0 {
		return report, err
	}
	bucketNames, err := callRoot(ctx, client, metadata.GetBucketNames, metadata.Empty{})
	for _, entry := range found {
		report.Objects = append(report.Objects, ObjectHealth{
			bucketNames[entry.Address.Bucket], entry.Address.Key, string(entry.VersionID), entry.Size, entry.Health.Condition.String(), entry.Health.FaultTolerance, entry.UploadID,
		})
	}
	return report, err
}

func (client *Client) scanTablets(
	ctx context.Context, clusterMap *cluster.Map, silent []topology.NodeID, request DamageRequest, start damageCursor,
) (found []controller.DamagedObject, nextCursor string, err error) {
	filter := controller.DamageFilter{MapVersion: clusterMap.Version, SilentNodes: silent, MinCondition: request.MinCondition}
	homes, err := controller.ListDamagedHomes(ctx, client.cluster, clusterMap, filter)
	if err != nil {
		return nil, "", err
	}
	for _, id := range clusterMap.ListObjectTablets() {
		query := controller.DamageQuery{DamageFilter: filter, DamagedHomes: homes}
		if id == start.tabletID {
			query.Cursor = start.position
		}
		for more := id >= start.tabletID; more; more = query.Cursor != nil {
			if query.Limit = request.Limit - len(found); query.Limit <= 0 {
				return found, damageCursor{id, query.Cursor}.String(), nil
			}
			page, err := controller.ListDamagedObjects.Call(ctx, client.cluster.Router, id, query)
			if err != nil {
				return nil, "", err
			}
			found, query.Cursor = append(found, page.Objects...), page.Cursor
		}
	}
	return found, "", nil
}
