package metadata

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"restripe/internal/metadata/bucketmeta"
	"restripe/internal/metadata/keyspace"
	"restripe/internal/tablet"
)

// L22.
func TestImportStateOutlastsTransfersAndRestores(t *testing.T) {
	origin := Origin{VersionID: NullVersion, ModifiedAt: time.Unix(1, 0), ETag: "etag", RecordsImport: true}
	moveKeys := func(source *fixture) *fixture {
		destination := source.startDestination(MarkerRequest{})
		chunks, err := source.sendChunks(1, keyspace.KeyRange{})
		require.NoError(t, err)
		destination.importChunks(chunks...)
		return destination
	}
	deleteKey := func(f *fixture) *fixture {
		f.deleteKeys("key")
		return f
	}
	restoreMarker := func(f *fixture) *fixture {
		f.requireUpdate(func(transaction *tablet.Transaction) error {
			return restoreBatch(transaction, f.leader.GetID()+1, RestoreBatch{Buckets: []bucketmeta.Bucket{{ID: f.bucket}}})
		})
		return f
	}
	for name, steps := range map[string][]func(*fixture) *fixture{
		"transfer before the deletion": {moveKeys, deleteKey},
		"transfer after the deletion":  {deleteKey, moveKeys},
		"restore after the deletion":   {deleteKey, restoreMarker},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			// A deletion before the first import refuses nothing.
			f.addVersions("key", 1)
			require.NoError(t, deleteKey(f).importVersion(origin, false))
			for _, step := range steps {
				f = step(f)
			}
			require.ErrorIs(t, f.importVersion(origin, false), ErrPreconditionFailed)
			restored := origin
			restored.MayRestoreDeleted = true
			require.NoError(t, f.importVersion(restored, false))
		})
	}
}
