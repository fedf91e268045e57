package object

import (
	"context"

	"restripe/internal/base/release"
	"restripe/internal/cluster/mapclient"
	"restripe/internal/metadata"
)

func isLevel5Active(client *mapclient.Client) bool {
	return client.RPC.GetCredentials().GetLevels().Active >= release.Level5
}

// applyConditionLevel limits condition to the fields of the active level.
func (store *Store) applyConditionLevel(condition *metadata.WriteCondition) {
	store.applyFormatLevel(condition.Origin)
	condition.ReportsSourceChange = condition.ReportsSourceChange && isLevel5Active(store.cluster)
}

// applyFormatLevel limits origin, which may be nil, to the fields of the active level.
func (store *Store) applyFormatLevel(origin *metadata.Origin) {
	if origin != nil {
		origin.RecordsImport = isLevel5Active(store.cluster)
		origin.MayRestoreDeleted = origin.MayRestoreDeleted && origin.RecordsImport
	}
}

// admitOrigin fails if origin, which may be nil, may be a version that the bucket has deleted after an import of which it
// has no record. It precedes applyFormatLevel. A cached record with RecordsImports suffices: each later bucket has it too.
func (store *Store) admitOrigin(ctx context.Context, bucketName string, origin *metadata.Origin) error {
	if origin == nil || origin.MayRestoreDeleted {
		return nil
	}
	bucket, err := store.buckets.GetBucket(ctx, bucketName)
	if err == nil && !bucket.RecordsImports {
		bucket, err = store.buckets.FetchBucket(ctx, bucketName)
	}
	if err != nil || bucket.RecordsImports {
		return err
	}
	return metadata.ErrPreconditionFailed.Errorf(
		"bucket %q was created below format level %d, so it cannot tell whether version %s was deleted after an import: "+
			"import it with --restore-deleted only if no client has deleted it", bucketName, release.Level5, origin.VersionID)
}
