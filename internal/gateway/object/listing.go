package object

import (
	"context"
	"slices"

	"restripe/internal/cluster/mapclient"
	"restripe/internal/gateway/bucketcache"
	"restripe/internal/gateway/tabletcall"
	"restripe/internal/metadata"
	"restripe/internal/metadata/bucketmeta"
	"restripe/internal/metadata/keyspace"
	"restripe/internal/tablet"
)

// lister merges the pages of the tablets of a bucket.
type lister struct {
	cluster *mapclient.Client
	buckets *bucketcache.Cache
}

type listMethod = tablet.Method[metadata.ListRequest, metadata.ListPage]

// listPage visits the ranges of a bucket in order until it has one entry more than the page holds.
func (lister *lister) listPage(
	ctx context.Context, method listMethod, bucketName string, query metadata.ListQuery,
) (metadata.ListPage, error) {
	// An attempt continues where the previous one has met a transfer.
	var page metadata.ListPage
	var request metadata.ListRequest
	return bucketcache.WithBucket(ctx, lister.buckets, bucketName, func(bucket bucketmeta.Bucket) (metadata.ListPage, error) {
		if request.Bucket != bucket.ID {
			page, request = metadata.ListPage{}, metadata.ListRequest{Bucket: bucket.ID, ListQuery: query}
		}
		for {
			next, keys, err := lister.listFirstRange(ctx, method, bucket, request)
			if err != nil {
				return metadata.ListPage{}, err
			}
			page.Entries, page.IsTruncated = append(page.Entries, next.Entries...), next.IsTruncated
			request.Keys.Start, request.Limit = keys.End, request.Limit-len(next.Entries)
			if len(next.Entries) > 0 {
				// A common prefix can continue in the following ranges, which this skips.
				request.After, request.AfterUpload, request.AfterVersion = getLastKey(next), metadata.ContentID{}, ""
			}
			if page.IsTruncated || keys.End == "" || request.Keys.Intersect(request.GetRemainingKeys()).IsEmpty() {
				break
			}
		}
		if method == metadata.ListUploads {
			return page, lister.buckets.ConfirmBucket(ctx, bucket)
		}
		return page, nil
	})
}

// listFirstRange lists the range in which request begins, and returns the keys that it has covered.
func (lister *lister) listFirstRange(
	ctx context.Context, method listMethod, bucket bucketmeta.Bucket, request metadata.ListRequest,
) (metadata.ListPage, keyspace.KeyRange, error) {
	keys, shares := bucket.LocateKeys(max(request.Keys.Start, request.GetRemainingKeys().Start))
	request.Keys = keys
	listTablet := func(id tablet.ID, request metadata.ListRequest) (metadata.ListPage, error) {
		page, err := tabletcall.InvokeView(ctx, lister.cluster, method, id, request)
		return page, lister.buckets.ResolveClosedMarker(ctx, bucket, err, nil)
	}
	if len(shares) == 1 {
		page, err := listTablet(shares[0].Tablet, request)
		return page, keys, err
	}
	owners := make([]tablet.ID, len(shares))
	slotsByOwner := map[tablet.ID]keyspace.SlotSet{}
	for index, share := range shares {
		owners[index], slotsByOwner[share.Tablet] = share.Tablet, share.Slots
	}
	page, err := collectPage(owners, request.Limit, func(id tablet.ID, limit int) (metadata.ListPage, error) {
		shareRequest := request
		shareRequest.Slots, shareRequest.Limit = slotsByOwner[id], limit
		page, err := listTablet(id, shareRequest)
		// A transfer can move a key between the answers of two tablets, which then both list it.
		isMoved := func(entry metadata.ListEntry) bool { return !entry.IsPrefix && bucket.SelectTablet(entry.Key) != id }
		if slices.ContainsFunc(page.Entries, isMoved) {
			return page, metadata.ErrKeyMoved.Errorf("tablet %d has received keys of bucket %q", id, bucket.Name)
		}
		return page, err
	})
	return page, keys, err
}

// pageMargin entries beyond twice a tablet's mean share of a page make a second call rare.
const pageMargin = 12

// collectPage returns the first limit entries of all tablets. Keys are hashed over the tablets, so it asks each for
// little more than its share, and for a whole page only if the entries that it has withheld could belong to the
// result.
func collectPage(
	ids []tablet.ID, limit int, listPage func(id tablet.ID, limit int) (metadata.ListPage, error),
) (metadata.ListPage, error) {
	pages, pageLimits := make([]metadata.ListPage, len(ids)), make([]int, len(ids))
	nextLimits := slices.Repeat([]int{min(limit, 2*limit/len(ids)+pageMargin)}, len(ids))
	for isFirst := true; ; isFirst = false {
		err := tabletcall.RunOnTablets(ids, func(index int, id tablet.ID) (err error) {
			if isFirst || pageLimits[index] < nextLimits[index] {
				pageLimits[index] = nextLimits[index]
				pages[index], err = listPage(id, pageLimits[index])
			}
			return err
		})
		merged := metadata.MergePages(pages, limit)
		for index, page := range pages {
			if pageLimits[index] < limit && page.IsTruncated && (len(merged.Entries) < limit || getLastKey(page) <= getLastKey(merged)) {
				nextLimits[index] = limit
			}
		}
		if err != nil || slices.Equal(pageLimits, nextLimits) {
			return merged, err
		}
	}
}

func getLastKey(page metadata.ListPage) string {
	if len(page.Entries) == 0 {
		return ""
	}
	return page.Entries[len(page.Entries)-1].Key
}

// ListVersions returns a page of a bucket's versions and delete markers.
func (lister *lister) ListVersions(ctx context.Context, bucketName string, query metadata.ListQuery) (metadata.ListPage, error) {
	return lister.listPage(ctx, metadata.ListVersions, bucketName, query)
}

// ListObjects returns a page of a bucket's objects.
func (lister *lister) ListObjects(ctx context.Context, bucketName string, query metadata.ListQuery) (metadata.ListPage, error) {
	return lister.listPage(ctx, metadata.ListObjects, bucketName, query)
}

// ListUploads returns a page of a bucket's multipart uploads.
func (lister *lister) ListUploads(ctx context.Context, bucketName string, query metadata.ListQuery) (metadata.ListPage, error) {
	return lister.listPage(ctx, metadata.ListUploads, bucketName, query)
}
