package customeradmin

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"restripe/internal/admin/adminconn"
	"restripe/internal/cluster/access"
	"restripe/internal/cluster/audit"
	"restripe/internal/gateway/object"
	"restripe/internal/metadata"
	"restripe/internal/metadata/bucketmeta"
)

const (
	purgePageSize = 1000
	// purgeConcurrency bounds the buckets of a purge that are being emptied, and the aborts in each.
	purgeConcurrency = 8
)

// PurgeReport is the progress of a purge.
type PurgeReport struct {
	Customer           string `json:"customer"`
	DeletedBucketCount int64  `json:"deleted_bucket_count"`
	// DeletedVersionCount includes delete markers.
	DeletedVersionCount int64 `json:"deleted_version_count"`
	DeletedBytes        int64 `json:"deleted_bytes"`
	AbortedUploadCount  int64 `json:"aborted_upload_count"`
	// LockedBuckets are ordered by name. If there are none at the end, the customer's keys have been revoked.
	LockedBuckets []LockedBucket `json:"locked_buckets"`
}

// LockedBucket has versions that Object Lock protects.
type LockedBucket struct {
	Name         string `json:"name"`
	VersionCount int64  `json:"version_count"`
	LogicalBytes int64  `json:"logical_bytes"`
	// Example is the key of one of them, with its protection.
	Example string `json:"example"`
}

// purge deletes through the same calls as a client without the right to bypass Object Lock.
type purge struct {
	client     *Client
	store      *object.Store
	onProgress func(PurgeReport)

	mutex  sync.Mutex
	report PurgeReport
}

// PurgeCustomer deletes the data and buckets of a suspended customer, and then revokes its keys. It stops if the
// customer is resumed. A repetition continues with what is left. onProgress is never called concurrently.
func (client *Client) PurgeCustomer(
	ctx context.Context, name string, onProgress func(PurgeReport),
) (PurgeReport, error) {
	run := &purge{client: client, store: object.NewStore(client.Cluster, 0), onProgress: onProgress}
	run.report = PurgeReport{Customer: name, LockedBuckets: []LockedBucket{}}
	ctx = access.WithCustomer(ctx, name)
	if err := run.requireSuspension(ctx); err != nil {
		return run.report, err
	}
	if _, err := adminconn.CallRoot(ctx, client.Conn, audit.RecordPurge, name); err != nil {
		return run.report, err
	}
	err := run.purgeBuckets(ctx)
	slices.SortFunc(run.report.LockedBuckets, func(left, right LockedBucket) int {
		return cmp.Compare(left.Name, right.Name)
	})
	return run.report, err
}

func (run *purge) purgeBuckets(ctx context.Context) error {
	// A request from before the suspension can still create a bucket.
	for len(run.report.LockedBuckets) == 0 {
		if err := run.requireSuspension(ctx); err != nil {
			return err
		}
		buckets, err := run.store.ListBuckets(ctx)
		if err != nil {
			return err
		}
		if len(buckets) == 0 {
			_, err := adminconn.CallRoot(ctx, run.client.Conn, access.ResetCustomer, access.GetCustomer(ctx))
			if err != nil {
				return err
			}
			return run.client.WaitForRestrictions(ctx)
		}
		tasks, ctx := errgroup.WithContext(ctx)
		tasks.SetLimit(purgeConcurrency)
		for _, bucket := range buckets {
			tasks.Go(func() error { return run.purgeBucket(ctx, bucket.Name) })
		}
		if err := tasks.Wait(); err != nil {
			return err
		}
	}
	return nil
}

func (run *purge) requireSuspension(ctx context.Context) error {
	customer, err := adminconn.CallRoot(ctx, run.client.Conn, access.GetCustomerRecord, access.GetCustomer(ctx))
	return cmp.Or(err, customer.RequireSuspension())
}

func (run *purge) updateReport(update func(*PurgeReport)) {
	run.mutex.Lock()
	defer run.mutex.Unlock()
	update(&run.report)
	run.onProgress(run.report)
}

// purgeBucket leaves a bucket that a late write has refilled to the next round.
func (run *purge) purgeBucket(ctx context.Context, name string) error {
	if err := run.abortUploads(ctx, name); err != nil {
		return err
	}
	locked, err := run.deleteVersions(ctx, name)
	if err != nil {
		return err
	}
	if locked.VersionCount > 0 {
		run.updateReport(func(report *PurgeReport) { report.LockedBuckets = append(report.LockedBuckets, locked) })
		return nil
	}
	err = run.store.DeleteBucket(ctx, name)
	if err == nil {
		run.updateReport(func(report *PurgeReport) { report.DeletedBucketCount++ })
	} else if !errors.Is(err, metadata.ErrBucketNotEmpty) {
		return err
	}
	return nil
}

// abortUploads also serves a bucket that stays because of its locked versions.
func (run *purge) abortUploads(ctx context.Context, bucket string) error {
	for {
		page, err := run.store.ListUploads(ctx, bucket, metadata.ListQuery{Limit: purgePageSize})
		if err != nil || len(page.Entries) == 0 {
			return err
		}
		if err := run.requireSuspension(ctx); err != nil {
			return err
		}
		var aborts errgroup.Group
		aborts.SetLimit(purgeConcurrency)
		for _, entry := range page.Entries {
			aborts.Go(func() error {
				err := run.store.AbortUpload(ctx,
					object.UploadAddress{Bucket: bucket, Key: entry.Key, ID: entry.Upload})
				if err == nil {
					run.updateReport(func(report *PurgeReport) { report.AbortedUploadCount++ })
				} else if !errors.Is(err, metadata.ErrNoSuchUpload) {
					return err
				}
				return nil
			})
		}
		if err := aborts.Wait(); err != nil {
			return err
		}
	}
}

func (run *purge) deleteVersions(ctx context.Context, bucket string) (LockedBucket, error) {
	locked := LockedBucket{Name: bucket}
	for query := (metadata.ListQuery{Limit: purgePageSize}); ; {
		page, err := run.store.ListVersions(ctx, bucket, query)
		if err != nil {
			return locked, err
		}
		// The check follows the listing, so a version that was written after a resumption is never deleted.
		if err := run.requireSuspension(ctx); err != nil || len(page.Entries) == 0 {
			return locked, err
		}
		if err := run.deleteEntries(ctx, page.Entries, &locked); err != nil || !page.IsTruncated {
			return locked, err
		}
		last := page.Entries[len(page.Entries)-1]
		query.After, query.AfterVersion = last.Key, last.Version.GetPosition()
	}
}

func (run *purge) deleteEntries(ctx context.Context, entries []metadata.ListEntry, locked *LockedBucket) error {
	targets := make([]metadata.DeleteTarget, len(entries))
	for index, entry := range entries {
		targets[index] = metadata.DeleteTarget{Key: entry.Key, VersionID: entry.Version.ID}
	}
	results, err := run.store.DeleteObjects(ctx, locked.Name, targets)
	if err != nil {
		return err
	}
	run.updateReport(func(report *PurgeReport) {
		for index, result := range results {
			switch entry := entries[index]; {
			case result.Err == nil:
				report.DeletedVersionCount++
				report.DeletedBytes += entry.Size
			case errors.Is(result.Err, bucketmeta.ErrLocked):
				locked.VersionCount++
				locked.LogicalBytes += entry.Size
				locked.Example = entry.Key + ": " + result.Err.Error()
			default:
				err = result.Err
			}
		}
	})
	return err
}
