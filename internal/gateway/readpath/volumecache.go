package readpath

import (
	"context"

	lru "github.com/hashicorp/golang-lru/v2"

	"restripe/internal/base/errkind"
	"restripe/internal/cluster/mapclient"
	"restripe/internal/gateway/tabletcall"
	"restripe/internal/metadata"
	"restripe/internal/metadata/volumemeta"
	"restripe/internal/shard"
	"restripe/internal/tablet"
)

// volumeCache holds the latest volume records that the gateway has seen.
type volumeCache struct {
	cluster *mapclient.Client
	records *lru.Cache[shard.VolumeID, *volumemeta.VersionedVolume]
}

// getVolumeOfPiece returns a record that is at least as new as the piece.
func (cache *volumeCache) getVolumeOfPiece(
	ctx context.Context, tabletID tablet.ID, piece metadata.Piece,
) (*volumemeta.VersionedVolume, error) {
	if cached, isCached := cache.records.Get(piece.Extent.Volume); isCached && cached.Version >= piece.VolumeVersion {
		return cached, nil
	}
	volume, err := tabletcall.InvokeView(ctx, cache.cluster, volumemeta.GetVolume, tabletID, piece.Extent.Volume)
	if errkind.GetKind(err) == errkind.NotFound {
		return nil, errkind.Conflict.Errorf("the version that was being read has been freed: %w", err)
	} else if err != nil {
		return nil, err
	}
	cache.cacheVolume(ctx, &volume)
	return &volume, nil
}

func (cache *volumeCache) cacheVolume(ctx context.Context, volume *volumemeta.VersionedVolume) {
	cache.cluster.SyncMapForAddresses(ctx, &volume.Volume)
	cache.records.Add(volume.ID, volume)
}

// cacheVolumesOfPieces takes the records that came with a page of pieces, so that reading them needs no further tablet
// call.
func (cache *volumeCache) cacheVolumesOfPieces(ctx context.Context, pieces []metadata.Piece) error {
	for _, piece := range pieces {
		if cached, isCached := cache.records.Get(
			piece.Extent.Volume,
		); len(piece.VolumeRecord) == 0 ||
			isCached && cached.Version >= piece.VolumeVersion {
			continue
		}
		volume, err := piece.DecodeVolume()
		if err != nil {
			return err
		}
		cache.cacheVolume(ctx, volume)
	}
	return nil
}
