package metadata

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/metadata/bucketmeta"
	"restripe/internal/tablet"
)

// addRemovedPositions stores what the deletion of count imported versions of key leaves.
func (f *fixture) addRemovedPositions(key string, count int) {
	for start := 0; start < count; start += 1000 {
		f.requireUpdate(func(transaction *tablet.Transaction) error {
			for index := start; index < min(start+1000, count); index++ {
				id := VersionID(fmt.Sprint("imported-", index))
				nullTable.Put(transaction, ObjectAddress{f.bucket, key}.getIndexKey(id), 1)
			}
			return nil
		})
	}
}

func TestLastVersionOfALongImportedHistoryIsDeleted(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	f, key := newFixture(t), strings.Repeat("k", 1024)
	f.configureBucket(bucketmeta.Configuration{Versioning: bucketmeta.VersioningEnabled})
	f.requireVersion(key, Object{})
	f.addRemovedPositions(key, tablet.MaxBatchBytes/len(key))
	f.deleteAllVersions()
	require.Empty(t, f.listAllVersions())

	f.requireVersion(key, Object{})
	require.NoError(t, CollectStaleIndexes(t.Context(), f.leader))
	require.NotZero(t, f.countRecords()[string(rune(nullTable))], "a key with a version keeps its positions")
	f.deleteAllVersions()
	require.NoError(t, f.updateMarker(RemoveMarker, 0))
	require.NoError(t, CollectStaleIndexes(t.Context(), f.leader))
	inspection, err := runView(f, ReadKeyInspection, InspectionRequest{Bucket: f.bucket})
	require.NoError(t, err)
	require.Zero(t, inspection)
}
