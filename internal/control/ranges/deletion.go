package ranges

import (
	"context"
	"time"

	"restripe/internal/metadata"
	"restripe/internal/metadata/bucketmeta"
)

// deletionTimer measures how long one deletion of a bucket has been unfinished.
type deletionTimer struct {
	epoch      uint64
	observedAt time.Time
}

func (timer *deletionTimer) isOverdue(bucket bucketmeta.Bucket) bool {
	if !bucket.IsDeleting || timer.epoch != bucket.DeletionEpoch || timer.observedAt.IsZero() {
		*timer = deletionTimer{epoch: bucket.DeletionEpoch}
		if bucket.IsDeleting {
			timer.observedAt = time.Now()
		}
		return false
	}
	return time.Since(timer.observedAt) > deletionTimeout
}

// cancelDeletion does what a write does when it meets a closed marker. No write does so if the deletion was abandoned
// before it closed one. A gateway that is only slow begins its deletion again.
func (driver *driver) cancelDeletion(ctx context.Context, bucket bucketmeta.Bucket) error {
	request := bucketmeta.DeletionRequest{Bucket: bucket, Step: bucketmeta.CancelDeletion}
	bucket, err := bucketmeta.AdvanceDeletion.Call(ctx, driver.cluster.Router, metadata.RootTablet, request)
	if err != nil {
		return err
	}
	return metadata.UpdateMarkers(ctx, driver.cluster.Router, bucket, metadata.ReopenMarker)
}
