package customeradmin

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"restripe/internal/admin/adminconn"
	"restripe/internal/base/errkind"
	"restripe/internal/base/release"
	"restripe/internal/cluster/access"
	"restripe/internal/cluster/audit"
	"restripe/internal/gateway/object"
	"restripe/internal/metadata"
	"restripe/internal/metadata/bucketmeta"
	"restripe/internal/tablet/routing"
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

// LockedBucket has versions that Object Lock protects. The counts include the current version of their keys, which
// stays too, unless it is a delete marker.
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
	// suspensionID is that of the suspension in which the purge began.
	suspensionID uint64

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
	customer, err := adminconn.CallRoot(ctx, client.Conn, access.GetCustomerRecord, name)
	if err != nil {
		return run.report, err
	}
	if err := customer.RequireSuspension(); err != nil {
		return run.report, err
	}
	run.suspensionID = customer.SuspensionID
	if _, err := adminconn.CallRoot(ctx, client.Conn, audit.RecordPurge, name); err != nil {
		return run.report, err
	}
	err = run.purgeBuckets(ctx)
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
			return run.resetCustomer(ctx)
		}
		if err := run.purgeWhileSuspended(ctx, buckets); err != nil {
			return err
		}
	}
	return nil
}

// resetCustomer leaves the refusal of a customer that is not suspended to the root, because an earlier attempt may have
// ended the suspension. The root also refuses an attempt if the customer has changed since the call began.
func (run *purge) resetCustomer(ctx context.Context) error {
	checkedCtx := routing.WithAttemptCheck(ctx, func() error {
		_, err := run.fetchCustomer(ctx)
		return err
	})
	if _, err := adminconn.CallRoot(checkedCtx, run.client.Conn, access.ResetCustomer, access.GetCustomer(ctx)); err != nil {
		return err
	}
	return run.client.WaitForRestrictions(ctx)
}

// purgeWhileSuspended confirms the suspension before each attempt of each call, after its deadline has been assigned.
// So no deletion commits later than that deadline after a resumption, however long this process is paused.
func (run *purge) purgeWhileSuspended(ctx context.Context, buckets []object.BucketInfo) error {
	// The cancellation keeps the store from retrying the errkind.Conflict of a resumption.
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	tasks, checkedCtx := errgroup.WithContext(routing.WithAttemptCheck(ctx, func() error {
		if err := run.requireSuspension(ctx); err != nil {
			cancel(err)
		}
		return ctx.Err()
	}))
	tasks.SetLimit(purgeConcurrency)
	for _, bucket := range buckets {
		tasks.Go(func() error { return run.purgeBucket(checkedCtx, bucket.Name) })
	}
	if err := tasks.Wait(); err != nil {
		return cmp.Or(context.Cause(ctx), err)
	}
	return nil
}

// fetchCustomer fails if the customer is in a later suspension than that of the purge.
func (run *purge) fetchCustomer(ctx context.Context) (access.Customer, error) {
	customer, err := adminconn.CallRoot(ctx, run.client.Conn, access.GetCustomerRecord, access.GetCustomer(ctx))
	if err == nil && customer.IsSuspended && customer.SuspensionID != run.suspensionID {
		err = errkind.Conflict.Errorf("customer %q has been resumed and suspended again since the purge began", customer.Name)
	}
	return customer, err
}

func (run *purge) requireSuspension(ctx context.Context) error {
	customer, err := run.fetchCustomer(ctx)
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

// deleteVersions deletes the current version of a key last, and only if no older one stays. Neither a lock nor an
// interruption can then make a deleted or overwritten version current again.
func (run *purge) deleteVersions(ctx context.Context, bucket string) (LockedBucket, error) {
	locked := LockedBucket{Name: bucket}
	// deferred is the current version of the last listed key, whose older versions may continue on the next page.
	var deferred []metadata.ListEntry
	isKept := map[string]bool{}
	for query := (metadata.ListQuery{Limit: purgePageSize}); ; {
		page, err := run.store.ListVersions(ctx, bucket, query)
		if err != nil {
			return locked, err
		}
		if page.IsTruncated {
			last := page.Entries[len(page.Entries)-1]
			query.After, query.AfterVersion = last.Key, last.Version.GetPosition()
		}
		entries := slices.Concat(deferred, page.Entries)
		var noncurrent, current []metadata.ListEntry
		deferred = nil
		for _, entry := range entries {
			switch {
			case !entry.Version.IsLatest:
				noncurrent = append(noncurrent, entry)
			case page.IsTruncated && entry.Key == query.After:
				deferred = append(deferred, entry)
			default:
				current = append(current, entry)
			}
		}
		if err := run.deleteEntries(ctx, noncurrent, isKept, &locked); err != nil {
			return locked, err
		}
		current = slices.DeleteFunc(current, func(entry metadata.ListEntry) bool {
			if isKept[entry.Key] && !entry.Version.IsDeleteMarker {
				locked.addVersion(entry)
			}
			return isKept[entry.Key]
		})
		if err := run.deleteEntries(ctx, current, isKept, &locked); err != nil || !page.IsTruncated {
			return locked, err
		}
		isKept = map[string]bool{query.After: isKept[query.After]}
	}
}

func (locked *LockedBucket) addVersion(entry metadata.ListEntry) {
	locked.VersionCount++
	locked.LogicalBytes += entry.Size
}

// newDeleteTarget selects only the listed version. A write after a resumption can reuse the version ID "null".
func (run *purge) newDeleteTarget(entry metadata.ListEntry) metadata.DeleteTarget {
	condition := metadata.DeleteCondition{
		Size: &entry.Size, ModifiedAt: entry.ModifiedAt,
		IsTimeExact: run.client.Cluster.RPC.GetCredentials().GetLevels().Active >= release.Level5,
	}
	if !entry.Version.IsDeleteMarker {
		condition.IfMatch = entry.ETag
	}
	return metadata.DeleteTarget{Key: entry.Key, VersionID: entry.Version.ID, Condition: condition}
}

// deleteEntries sets isKept for the key of each locked version. It leaves a replaced version to the next round.
func (run *purge) deleteEntries(
	ctx context.Context, entries []metadata.ListEntry, isKept map[string]bool, locked *LockedBucket,
) error {
	if len(entries) == 0 {
		return nil
	}
	targets := make([]metadata.DeleteTarget, len(entries))
	for index, entry := range entries {
		targets[index] = run.newDeleteTarget(entry)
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
				isKept[entry.Key] = true
				locked.addVersion(entry)
				locked.Example = entry.Key + ": " + result.Err.Error()
			case !errors.Is(result.Err, metadata.ErrPreconditionFailed):
				err = result.Err
			}
		}
	})
	return err
}
