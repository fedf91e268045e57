package dataadmin

import (
	"context"
	"encoding/base64"
	"errors"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"restripe/internal/admin/adminconn"
	"restripe/internal/base/clock"
	"restripe/internal/base/codec"
	"restripe/internal/base/errkind"
	"restripe/internal/cluster/redundancy"
	"restripe/internal/control/reporting"
	"restripe/internal/metadata"
	"restripe/internal/metadata/bucketmeta"
)

const (
	// damageConcurrency bounds the calls to the tablets of a hashed range.
	damageConcurrency = 32
	// batchPollInterval is the wait for a transfer that has refused a scan or a lookup.
	batchPollInterval = 20 * time.Millisecond
)

// DamageRequest asks for up to Limit versions whose condition is MinCondition or worse, after the page that returned
// Cursor.
type DamageRequest struct {
	MinCondition redundancy.Condition
	Limit        int
	Cursor       string
}

// DamageReport is a page of damaged versions, ordered by bucket and key. NextCursor is empty on the last page.
type DamageReport struct {
	Objects    []ObjectHealth `json:"objects"`
	NextCursor string         `json:"next_cursor,omitempty"`
}

// damageCursor names no tablet, so transfers between two pages do not affect it.
type damageCursor struct {
	_        struct{} `cbor:",toarray"`
	Bucket   string
	Position metadata.ContentPosition
}

func (cursor damageCursor) String() string {
	return base64.RawURLEncoding.EncodeToString(codec.Encode(cursor))
}

func parseDamageCursor(text string) (cursor damageCursor, err error) {
	if text == "" {
		return cursor, nil
	}
	encoded, err := base64.RawURLEncoding.DecodeString(text)
	if err == nil {
		cursor, err = codec.Decode[damageCursor](encoded)
	}
	if err != nil {
		return cursor, errkind.Invalid.Errorf("invalid cursor %q: expected one that an earlier page has returned", text)
	}
	return cursor, nil
}

// ListDamagedObjects lists each version that stays damaged exactly once over all pages, wherever its key moves.
func (client *Client) ListDamagedObjects(ctx context.Context, request DamageRequest) (*DamageReport, error) {
	start, err := parseDamageCursor(request.Cursor)
	if err != nil {
		return nil, err
	}
	clusterMap, unresponsive, err := client.probeAndSyncMap(ctx)
	if err != nil {
		return nil, err
	}
	filter := reporting.DamageFilter{
		MapVersion: clusterMap.Version, SilentNodes: unresponsive, MinCondition: request.MinCondition,
	}
	listing := &damageListing{client: client, filter: filter, limit: request.Limit}
	if listing.tablets, err = reporting.ListDamagedTablets(ctx, client.Cluster, clusterMap, filter); err != nil {
		return nil, err
	}
	err = listing.scanBuckets(ctx, start)
	if err != nil || listing.tablets.HasHome || len(listing.tablets.IDs) == 0 {
		return listing.report, err
	}
	// The scan has skipped the other tablets, so it has to be repeated if one of them has received keys meanwhile.
	listing.tablets, err = reporting.ListDamagedTablets(ctx, client.Cluster, clusterMap, filter)
	if err == nil && listing.tablets.HasHome {
		err = listing.scanBuckets(ctx, start)
	}
	return listing.report, err
}

// damageListing builds one page.
type damageListing struct {
	client  *Client
	filter  reporting.DamageFilter
	tablets reporting.DamagedTablets
	limit   int
	report  *DamageReport
}

func (listing *damageListing) scanBuckets(ctx context.Context, cursor damageCursor) error {
	listing.report = &DamageReport{Objects: []ObjectHealth{}}
	var buckets []bucketmeta.Bucket
	for len(listing.tablets.IDs) > 0 {
		var err error
		if len(buckets) == 0 {
			buckets, err = adminconn.CallRoot(ctx, listing.client.Conn, bucketmeta.ListBucketRecords, cursor.Bucket)
			if err != nil || len(buckets) == 0 {
				return err
			}
		}
		if buckets[0].Name != cursor.Bucket {
			cursor = damageCursor{Bucket: buckets[0].Name}
		}
		if len(listing.report.Objects) == listing.limit {
			listing.report.NextCursor = cursor.String()
			break
		}
		switch next, err := listing.scanRange(ctx, buckets[0], cursor.Position); {
		case errors.Is(err, metadata.ErrKeyMoved):
			buckets = nil
			if err := clock.Sleep(ctx, batchPollInterval); err != nil {
				return err
			}
		case err != nil:
			return err
		case next == nil:
			buckets, cursor = buckets[1:], damageCursor{Bucket: cursor.Bucket + "\x00"}
		default:
			cursor.Position = *next
		}
	}
	return nil
}

// scanRange reports a part of the range in which start lies. It returns the next position, or nil at the bucket's end.
func (listing *damageListing) scanRange(
	ctx context.Context, bucket bucketmeta.Bucket, start metadata.ContentPosition,
) (*metadata.ContentPosition, error) {
	keys, owners := bucket.LocateKeys(start.Key)
	query := reporting.DamageQuery{
		DamageFilter: listing.filter,
		ContentSpan:  metadata.ContentSpan{Bucket: bucket.ID, Start: start, End: keys.End},
		DamagedHomes: listing.tablets.IDs,
		Limit:        listing.limit - len(listing.report.Objects),
	}
	pages := make([]reporting.DamagePage, len(owners))
	var calls errgroup.Group
	calls.SetLimit(damageConcurrency)
	for index, share := range owners {
		id, query := share.Tablet, query
		query.Slots = share.Slots
		if _, isDamaged := slices.BinarySearch(listing.tablets.IDs, id); !isDamaged && !listing.tablets.HasHome {
			continue
		}
		calls.Go(func() (err error) {
			pages[index], err = reporting.ListDamagedObjects.Call(ctx, listing.client.Cluster.Router, id, query)
			return err
		})
	}
	if err := calls.Wait(); err != nil {
		return nil, err
	}
	page := mergeDamagePages(pages, query.Limit)
	for _, object := range page.Objects {
		listing.report.Objects = append(listing.report.Objects, ObjectHealth{
			Bucket: bucket.Name, Key: object.Position.Key, VersionID: string(object.VersionID), Size: object.Size,
			Condition: object.Health.Condition.String(), FaultTolerance: object.Health.FaultTolerance,
			UploadID: object.UploadID,
		})
	}
	if page.Next == nil && keys.End != "" {
		return &metadata.ContentPosition{Key: keys.End}, nil
	}
	return page.Next, nil
}

// mergeDamagePages returns up to limit objects of the span that all pages cover.
func mergeDamagePages(pages []reporting.DamagePage, limit int) (merged reporting.DamagePage) {
	for _, page := range pages {
		merged.Objects = append(merged.Objects, page.Objects...)
		if page.Next != nil && (merged.Next == nil || page.Next.Compare(*merged.Next) < 0) {
			merged.Next = page.Next
		}
	}
	merged.Objects = slices.DeleteFunc(merged.Objects, func(object reporting.DamagedObject) bool {
		return merged.Next != nil && object.Position.Compare(*merged.Next) >= 0
	})
	slices.SortFunc(merged.Objects, func(a, b reporting.DamagedObject) int { return a.Position.Compare(b.Position) })
	if len(merged.Objects) > limit {
		merged.Objects, merged.Next = merged.Objects[:limit], &merged.Objects[limit].Position
	}
	return merged
}
