package bucketmeta

import (
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"restripe/internal/metadata/lifecycle"
	"restripe/internal/tablet"
)

func (f *fixture) putRules(name string, byteCount int, quotaBytes int64) error {
	rules := lifecycle.Rules{{ID: strings.Repeat("x", byteCount)}}
	changed, err := serveChange(f.t.Context(), f.leader, tablet.RequestID{}, ChangeRequest{
		Name:                name,
		ConfigurationChange: ConfigurationChange{Field: LifecycleField, Values: Configuration{Lifecycle: rules}, QuotaBytes: quotaBytes},
	})
	if err != nil {
		return err
	}
	return applyUpdate(f, recordChangeEnd, changed)
}

// F1043.
func TestQuotaBoundsConcurrentChangesOfConfigurations(t *testing.T) {
	const quotaBytes, ruleBytes = 1 << 20, 300 << 10
	f := newFixture(t)
	var storedCount atomic.Int64
	var changes sync.WaitGroup
	buckets := storeUnindexedBuckets(f, "owner", 16)
	for _, bucket := range buckets {
		changes.Go(func() {
			_, err := serveChange(t.Context(), f.leader, tablet.RequestID{}, ChangeRequest{
				Name: bucket.Name, ID: bucket.ID, ConfigurationChange: ConfigurationChange{
					Field: TagsField, QuotaBytes: quotaBytes,
					Values: Configuration{Tags: map[string]string{"tag": strings.Repeat("x", ruleBytes)}},
				},
			})
			if err != nil {
				assert.ErrorIs(t, err, ErrConfigurationsTooLarge)
				return
			}
			storedCount.Add(1)
		})
	}
	changes.Wait()
	require.EqualValues(t, quotaBytes/ruleBytes, storedCount.Load())

	require.NoError(t, f.createBucket(Bucket{Name: "added", Owner: "owner"}))
	require.ErrorIs(t, f.putRules("added", ruleBytes, quotaBytes), ErrConfigurationsTooLarge)
	require.NoError(t, f.putRules("added", ruleBytes, 2*quotaBytes))
	require.NoError(t, f.putRules("added", ruleBytes-1, 1), "a configuration can always shrink")
	require.NoError(t, f.putRules("added", 1, 1))
	require.NoError(t, f.putRules("added", freeConfigurationBytes/2, 1))
}

func TestConfigurationsAreBoundedWithoutQuota(t *testing.T) {
	if testing.Short() {
		t.Skip("stores 64 MiB")
	}
	const tagBytes = 1 << 20
	f := newFixture(t)
	configuration := Configuration{Tags: map[string]string{"tag": strings.Repeat("x", tagBytes)}}
	for index := range maxOwnerConfigurationBytes/tagBytes - 1 {
		require.NoError(t, f.createBucket(Bucket{Name: fmt.Sprint(index), Owner: "owner", Configuration: configuration}))
	}
	require.ErrorIs(t, f.createBucket(Bucket{Name: "last", Owner: "owner", Configuration: configuration}), ErrConfigurationsTooLarge)
	require.NoError(t, f.createBucket(Bucket{Name: "last", Owner: "owner"}))
	require.ErrorIs(t, f.putRules("last", tagBytes, 0), ErrConfigurationsTooLarge)
	require.NoError(t, f.createBucket(Bucket{Name: "other", Owner: "other", Configuration: configuration}))
}
