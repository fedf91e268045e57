package customeradmin

import (
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/errkind"
	"restripe/internal/cluster/usage"
	"restripe/internal/metadata"
)

func TestUsagePeriod(t *testing.T) {
	const today, oldest = 1000, 1001 - usage.RetentionDays
	for requested, expected := range map[[2]usage.Day][2]usage.Day{
		{}: {today, today}, {990, 0}: {990, today}, {0, 990}: {990, 990}, {oldest, 2000}: {oldest, today},
		{oldest - 1, 0}: {}, {991, 990}: {}, {1001, 1030}: {},
	} {
		query := UsageQuery{FirstDay: requested[0], LastDay: requested[1]}
		if err := query.resolvePeriod(today); expected == [2]usage.Day{} {
			require.ErrorIs(t, err, errkind.Invalid, requested)
		} else {
			require.NoError(t, err)
			require.Equal(t, expected, [2]usage.Day{query.FirstDay, query.LastDay})
		}
	}
}

func TestUsageOfABucketNameThatChangedItsOwner(t *testing.T) {
	stored := metadata.BucketUsage{LogicalBytes: 5, VersionCount: 1}
	storage := usage.Storage{Buckets: []usage.BucketStorage{{Customer: "bob", Name: "logs", Usage: stored}}}
	builder := newUsageBuilder(storage, UsageQuery{IncludesDays: true})
	newRecord := func(customer, bucket string, requestCount int64) usage.DailyRecord {
		key := usage.DailyKey{Customer: customer, Bucket: bucket}
		return usage.DailyRecord{Key: key, Activity: usage.Activity{RequestCount: requestCount}}
	}
	builder.addDay(1, []usage.DailyRecord{newRecord("alice", "", 1), newRecord("alice", "logs", 2)})
	builder.addDay(2, []usage.DailyRecord{newRecord("alice", "logs", 4), newRecord("bob", "logs", 8)})
	customers := builder.finishReport().Customers
	require.Len(t, customers, 2)
	alice, bob := customers[0], customers[1]

	require.Empty(t, alice.Buckets)
	require.Equal(t, UsageFigures{
		Name:     "alice",
		Activity: usage.Activity{RequestCount: 7},
		Days: []DailyActivity{
			{"1970-01-02", usage.Activity{RequestCount: 3}},
			{"1970-01-03", usage.Activity{RequestCount: 4}},
		},
	}, alice.UsageFigures)
	require.EqualValues(t, 6, alice.DeletedBuckets[0].RequestCount)
	require.Equal(t, stored, bob.BucketUsage)
	require.EqualValues(t, 8, bob.Buckets[0].RequestCount)
}
