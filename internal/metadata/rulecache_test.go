package metadata

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"restripe/internal/metadata/lifecycle"
)

func TestLifecycleRulesAreReadOncePerEpoch(t *testing.T) {
	f := newFixture(t)
	for _, bucket := range []BucketID{f.bucket, BucketID(NewContentID())} {
		f.bucket = bucket
		require.NoError(t, f.updateMarker(CreateMarker, 0))
		f.requireVersion("key", Object{ModifiedAt: time.Now()})
		for epoch := range 2 {
			rule := expireAfterOneDay
			rule.ID = fmt.Sprint(bucket, epoch)
			f.configureBucket(Configuration{Lifecycle: lifecycle.Rules{rule}})
			for _, expectedCount := range []int{1, 0} {
				response, readCounts := countReads(f, getObject, GetRequest{ObjectAddress: ObjectAddress{bucket, "key"}})
				require.Equal(t, rule.ID, response.Object.Expiry.RuleID)
				require.Equal(t, expectedCount, readCounts[byte(lifecycleTable)])
			}
		}
	}
}

func TestRuleCacheEvictsByBytes(t *testing.T) {
	cache := newRuleCache(100)
	for _, epoch := range []uint64{1, 2, 3, 3} {
		cache.addEntry(ruleSetID{configurationEpoch: epoch}, ruleSet{encodedBytes: 40})
	}
	require.Equal(t, []ruleSetID{{configurationEpoch: 2}, {configurationEpoch: 3}}, cache.entries.Keys())
	cache.addEntry(ruleSetID{}, ruleSet{encodedBytes: 101})
	require.Empty(t, cache.entries.Keys())
	require.Zero(t, cache.usedBytes)
}
