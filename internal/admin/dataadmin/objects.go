package dataadmin

import (
	"context"
	"errors"

	"restripe/internal/admin/adminconn"
	"restripe/internal/base/clock"
	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/cluster/redundancy"
	"restripe/internal/metadata"
	"restripe/internal/metadata/bucketmeta"
	"restripe/internal/metadata/volumemeta"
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
func (client *Client) LocateObject(
	ctx context.Context, bucketName, key string, versionID metadata.VersionID,
) (*ObjectLocation, error) {
	clusterMap, _, err := client.probeAndSyncMap(ctx)
	if err != nil {
		return nil, err
	}
	response, id, err := client.fetchVersion(ctx, bucketName, key, versionID)
	if err != nil {
		return nil, err
	} else if response.Object.IsDeleteMarker {
		return nil, metadata.NewMarkerError(key, versionID)
	}
	router, id := client.Cluster.Router, response.Object.GetHome(id)
	location, health := &ObjectLocation{Tablet: uint32(id), Rows: []RowLocation{}}, redundancy.Health{
		FaultTolerance: clusterMap.Settings.Code.ParitySlots,
	}
	volumes := map[shard.VolumeID]*volumemeta.Volume{}
	listPieces := func(request metadata.PieceRequest) ([]metadata.Piece, error) {
		return metadata.ListPieces.Call(ctx, router, id, request)
	}
	err = metadata.VisitPieces(response.Object, listPieces, func(piece metadata.Piece) error {
		if volumes[piece.Extent.Volume] == nil {
			record, err := volumemeta.GetVolume.Call(ctx, router, id, piece.Extent.Volume)
			if err != nil {
				return err
			}
			volumes[record.ID] = &record.Volume
		}
		volume := volumes[piece.Extent.Volume]
		rowHealth := redundancy.GetRowHealth(clusterMap, volume, piece.Extent)
		if volume.HasLostRows {
			if isLost, err := volumemeta.CheckExtentLost.Call(ctx, router, id, piece.Extent); err != nil {
				return err
			} else if isLost {
				rowHealth = redundancy.LostRowHealth
			}
		}
		location.Rows, health = append(location.Rows, locateRow(clusterMap, volume, piece, rowHealth)),
			redundancy.CombineHealth(health, rowHealth)
		return nil
	})
	location.ObjectHealth = ObjectHealth{
		bucketName, key, string(response.Object.GetVersionID()), response.Object.Size, health.Condition.String(),
		health.FaultTolerance, "",
	}
	return location, err
}

// fetchVersion also returns the tablet that owns key. It waits for a transfer of key until ctx ends.
func (client *Client) fetchVersion(
	ctx context.Context, bucketName, key string, versionID metadata.VersionID,
) (metadata.GetResponse, tablet.ID, error) {
	for {
		bucket, err := adminconn.CallRoot(ctx, client.Conn, bucketmeta.GetBucket, bucketName)
		if err != nil {
			return metadata.GetResponse{}, 0, err
		}
		id := bucket.SelectTablet(key)
		response, err := metadata.GetObject.Call(ctx, client.Cluster.Router, id,
			metadata.GetRequest{ObjectAddress: metadata.ObjectAddress{Bucket: bucket.ID, Key: key}, VersionID: versionID})
		if !errors.Is(err, metadata.ErrKeyMoved) || clock.Sleep(ctx, batchPollInterval) != nil {
			return response, id, err
		}
	}
}

// probeAndSyncMap returns a map that reflects a probe of every node, and has the unresponsive ones as down.
func (client *Client) probeAndSyncMap(
	ctx context.Context,
) (clusterMap *cluster.Map, unresponsive []topology.NodeID, err error) {
	if unresponsive, err = client.ListUnresponsiveNodes(ctx); err != nil {
		return nil, nil, err
	}
	if clusterMap, err = client.Cluster.SyncMap(ctx); err != nil {
		return nil, nil, err
	}
	return clusterMap.PreviewUnresponsiveNodes(unresponsive), unresponsive, nil
}

func locateRow(
	clusterMap *cluster.Map, volume *volumemeta.Volume, piece metadata.Piece, health redundancy.Health,
) RowLocation {
	shape := piece.Extent.GetShape(volume.Code.DataSlots)
	row := RowLocation{
		Offset: piece.Offset, Length: piece.GetLength(), Volume: volume.ID.String(), Profile: volume.Profile.String(),
		Block: piece.Extent.Block, ChunkBytes: shape.ChunkBlocks * shard.BlockSize,
		Condition: health.Condition.String(),
	}
	for index, entry := range volume.ListCommittedShards() {
		if node := clusterMap.Nodes[entry.Node]; entry.Role.IsStored(shape.UsedSlots) {
			row.Chunks = append(row.Chunks, ChunkLocation{
				volume.GetShardID(entry).String(), entry.Role.String(), node.Name, node.Rack,
				redundancy.DescribeShard(clusterMap, entry), index >= len(volume.Shards),
			})
		}
	}
	return row
}
