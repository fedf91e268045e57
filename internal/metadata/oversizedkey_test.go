package metadata

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/metadata/bucketmeta"
	"restripe/internal/metadata/keyspace"
	"restripe/internal/tablet"
)

func TestOversizedKeyIsFoundBehindMovableOnes(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	f, key := newFixture(t), strings.Repeat("m", 1024)
	f.configureBucket(bucketmeta.Configuration{Versioning: bucketmeta.VersioningEnabled})
	for index := range 4 {
		f.addVersions(fmt.Sprint("a", index), maxBatchRecords/2)
	}
	f.addVersions("z", 1)
	f.addRemovedPositions(key, maxMovableBytes/len(key))
	for keys, expected := range map[keyspace.KeyRange]bool{
		{}: true, {Start: key}: true, {End: key}: false, {Start: key + "\x00"}: false,
	} {
		isFound, err := runView(f, func(reader tablet.Reader, keys keyspace.KeyRange) (bool, error) {
			return ContainsOversizedKey(reader, f.bucket, keys)
		}, keys)
		require.NoError(t, err)
		require.Equal(t, expected, isFound, keys)
	}
}
