package lifecycle

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

var createdAt = time.Date(2014, 1, 15, 10, 30, 0, 0, time.UTC)

func TestEarliestEnabledRuleExpiresAtMidnight(t *testing.T) {
	rules := Rules{
		{ID: "late", Status: Enabled, Expiration: &Expiration{Days: new(4)}},
		{ID: "early", Status: Enabled, Prefix: new("logs/"), Expiration: &Expiration{Days: new(3)}},
		{ID: "disabled", Status: Disabled, Expiration: &Expiration{Days: new(1)}},
		{ID: "markers", Status: Enabled, Prefix: new("logs/"), Expiration: &Expiration{ExpiredObjectDeleteMarker: new(true)}},
	}
	midnight := time.Date(2014, 1, 19, 0, 0, 0, 0, time.UTC)
	expiry := rules.GetCurrentExpiry(Subject{Key: "logs/a"}, createdAt.In(time.FixedZone("", 14*3600)))
	require.Equal(t, Expiry{midnight, "early"}, expiry)
	require.False(t, expiry.IsDue(midnight.Add(-time.Nanosecond)))
	require.True(t, expiry.IsDue(midnight))
	require.Equal(t, Expiry{createdAt, "markers"}, rules.GetMarkerExpiry("logs/a", createdAt))
	require.Equal(t, Expiry{midnight.Add(day), "late"}, rules.GetMarkerExpiry("other", createdAt))
	require.False(t, rules.GetNoncurrentExpiry(Subject{Key: "logs/a"}, createdAt, 100).IsDue(time.Now()))
	require.False(t, rules.GetUploadExpiry("logs/a", createdAt).IsDue(time.Now()))
}

func TestFilterNeedsEveryCondition(t *testing.T) {
	rules := Rules{{Status: Enabled, Expiration: &Expiration{Days: new(1)}, Filter: &Filter{And: &Filter{
		Prefix: new(
			"a",
		),
		Tags:                  []Tag{{"empty", ""}, {"class", "old"}},
		ObjectSizeGreaterThan: new(int64(10)),
		ObjectSizeLessThan:    new(int64(12)),
	}}}}
	tags := map[string]string{"empty": "", "class": "old", "other": "1"}
	require.NotZero(t, rules.GetCurrentExpiry(Subject{"ab", 11, tags}, createdAt))
	for _, subject := range []Subject{
		{"ba", 11, tags}, {"ab", 10, tags}, {"ab", 12, tags},
		{"ab", 11, map[string]string{"class": "old"}}, {"ab", 11, map[string]string{"empty": "", "class": "new"}},
	} {
		require.Zero(t, rules.GetCurrentExpiry(subject, createdAt), "%+v", subject)
	}
}
