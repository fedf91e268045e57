package importer

import (
	"context"
	"net/http"

	"github.com/minio/minio-go/v7"
)

// bucketConfiguration is what the versions of a bucket depend on.
type bucketConfiguration struct {
	// versioning is empty if it has never been enabled.
	versioning string
	hasLock    bool
	// The default retention is nil without one.
	mode     *minio.RetentionMode
	validity *uint
	unit     *minio.ValidityUnit
}

// isAbsent reports whether err says that a store has no such setting. A refusal does not, because it could hide a lock.
func isAbsent(err error) bool {
	status := getStatus(err)
	return status == http.StatusNotImplemented ||
		status == http.StatusNotFound && getErrorCode(err) != minio.NoSuchBucket
}

func (b *bucket) fetchConfiguration(ctx context.Context) (configuration bucketConfiguration, err error) {
	versioning, err := b.core.GetBucketVersioning(ctx, b.name)
	if err != nil && !isAbsent(err) {
		return configuration, err
	}
	configuration.versioning = versioning.Status
	if versioning.Status == "" {
		return configuration, nil
	}
	var state string
	state, configuration.mode, configuration.validity, configuration.unit, err = b.core.GetObjectLockConfig(ctx, b.name)
	if err != nil && !isAbsent(err) {
		return configuration, err
	}
	configuration.hasLock = state == "Enabled"
	return configuration, nil
}

// prepareTarget creates the bucket if it is missing, and adds the settings of source that it lacks.
func (b *bucket) prepareTarget(ctx context.Context, source bucketConfiguration) error {
	current, err := b.fetchConfiguration(ctx)
	if getErrorCode(err) == minio.NoSuchBucket {
		err = b.core.MakeBucket(ctx, b.name, minio.MakeBucketOptions{})
	}
	if err != nil {
		return err
	}
	if current.versioning == "" && source.versioning != "" || source.hasLock && current.versioning != minio.Enabled {
		err := b.core.SetBucketVersioning(ctx, b.name, minio.BucketVersioningConfiguration{Status: source.versioning})
		if err != nil {
			return err
		}
	}
	if source.hasLock && !current.hasLock || source.mode != nil && current.mode == nil {
		return b.core.SetObjectLockConfig(ctx, b.name, source.mode, source.validity, source.unit)
	}
	return nil
}
