// Package readpath streams the bytes of an object version from storage nodes, within a memory budget.
//
// A Stream sends a byte only if it holds all of its remaining bytes or a pin of the content, so the collection of a
// version never truncates a download. A slow client delays no other download.
package readpath

import (
	"context"
	"sync"

	lru "github.com/hashicorp/golang-lru/v2"

	"restripe/internal/base/budget"
	"restripe/internal/base/datakey"
	"restripe/internal/cluster/mapclient"
	"restripe/internal/control/volumeapi"
	"restripe/internal/gateway/tabletcall"
	"restripe/internal/metadata"
	"restripe/internal/metadata/volumemeta"
	"restripe/internal/shard"
	"restripe/internal/storage/shardclient"
	"restripe/internal/tablet"
)

const (
	volumeCacheSize = 1 << 14
	// maxPieceAttempts bounds the attempts to read a piece that keeps moving.
	maxPieceAttempts = 8
	// sendBufferBytes is the buffer, outside the budget, in which a download waits for its client.
	sendBufferBytes = 64 << 10
)

// Downloader holds what the downloads of one gateway share. It is safe for concurrent use.
type Downloader struct {
	cluster   *mapclient.Client
	storage   *shardclient.Client
	transfers *budget.TransferGate
	memory    *readBudget
	volumes   *volumeCache
	pins      *pinRegistry
	// reportedShards holds the IDs of the shards whose damage is being reported.
	reportedShards sync.Map
}

// NewDownloader returns a downloader whose windows take at most memoryBytes.
func NewDownloader(
	client *mapclient.Client, storageClient *shardclient.Client, transfers *budget.TransferGate, memoryBytes int64,
) *Downloader {
	volumes, _ := lru.New[shard.VolumeID, *volumemeta.VersionedVolume](volumeCacheSize)
	return &Downloader{
		cluster: client, storage: storageClient, transfers: transfers, memory: newReadBudget(memoryBytes),
		volumes: &volumeCache{cluster: client, records: volumes},
		pins:    &pinRegistry{cluster: client, pins: map[metadata.ContentID]*sharedPin{}},
	}
}

// ContentRange selects bytes of a version that a lookup has found.
type ContentRange struct {
	// Home is the tablet that has the pieces of Object.
	Home    tablet.ID
	Address metadata.ObjectAddress
	Object  metadata.Object
	// Pieces are those that came with the lookup, if any.
	Pieces         []metadata.Piece
	Offset, Length int64
	// DataKey is nil unless the content is encrypted.
	DataKey *datakey.Key
}

// OpenStream has read the first bytes when it returns. A failure may mean that the version has been freed since its
// lookup. isPinnedFirst rules that out: a failure other than errkind.Conflict is then final.
func (downloads *Downloader) OpenStream(
	ctx context.Context, selected ContentRange, isPinnedFirst bool,
) (*Stream, error) {
	object, pieces := selected.Object, selected.Pieces
	if len(pieces) > 0 && (selected.Offset < pieces[0].Offset || selected.Offset >= pieces[0].GetEnd()) {
		// The caller has chosen other bytes than the lookup has located.
		pieces = nil
	}
	stream := &Stream{
		shared: downloads, tabletID: selected.Home, pieces: pieces, maxRevocableBytes: smallWindowBytes,
		address:     metadata.ContentAddress{ObjectAddress: selected.Address, Content: object.Content},
		isMultipart: object.PartCount > 0, dataKey: selected.DataKey,
		unread: object.NewPieceRequest(selected.Offset, selected.Offset+selected.Length),
	}
	stream.ctx, stream.cancel = context.WithCancel(ctx)
	if err := stream.openContent(isPinnedFirst); err != nil {
		_ = stream.Close()
		return nil, err
	}
	return stream, nil
}

// reportDamage does not delay the read. A report that is lost is repeated by the next read or scrub.
func (downloads *Downloader) reportDamage(ctx context.Context, id tablet.ID, extent shard.Extent, corrupt shard.ID) {
	if _, isBeingReported := downloads.reportedShards.LoadOrStore(corrupt, nil); isBeingReported {
		return
	}
	go func() {
		defer downloads.reportedShards.Delete(corrupt)
		ctx, cancel := tabletcall.NewCleanupContext(ctx)
		defer cancel()
		_, _ = tabletcall.Invoke(
			ctx,
			downloads.cluster,
			volumeapi.ReportDamage,
			id,
			volumeapi.DamageReport{Extent: extent, ShardNumber: corrupt.Number},
		)
	}()
}
