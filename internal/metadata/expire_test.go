package metadata

import (
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"restripe/internal/base/clock"
	"restripe/internal/metadata/bucketmeta"
	"restripe/internal/metadata/lifecycle"
	"restripe/internal/tablet"
	"restripe/internal/tablet/table"
	"restripe/internal/tablet/tablettest"
)

var (
	expireAfterOneDay = lifecycle.Rule{
		ID:         "current",
		Status:     lifecycle.Enabled,
		Expiration: &lifecycle.Expiration{Days: new(1)},
	}
	removeAfterOneDay = lifecycle.Rule{
		ID:                          "noncurrent",
		Status:                      lifecycle.Enabled,
		NoncurrentVersionExpiration: &lifecycle.NoncurrentExpiration{NoncurrentDays: 1},
	}
)

func newFutureClock(dayCount int) func() time.Time {
	return func() time.Time { return time.Now().AddDate(0, 0, dayCount) }
}

// applyLifecycle runs a pass on a future day, and returns the keys of the remaining versions, with "-" for a delete
// marker.
func (f *fixture) applyLifecycle(dayCount int) (remaining []string) {
	require.NoError(f.t, ApplyLifecycle(f.t.Context(), f.leader, newFutureClock(dayCount)))
	for _, entry := range f.listAllVersions() {
		if entry.Version.IsDeleteMarker {
			entry.Key = "-" + entry.Key
		}
		remaining = append(remaining, entry.Key)
	}
	return remaining
}

func TestLifecycleExpiresVersionsInStages(t *testing.T) {
	f := newFixture(t)
	abortUploads := lifecycle.Rule{
		ID:                             "uploads",
		Status:                         lifecycle.Enabled,
		AbortIncompleteMultipartUpload: &lifecycle.UploadExpiration{DaysAfterInitiation: 5},
	}
	configuration := lockedConfiguration
	configuration.Lifecycle = lifecycle.Rules{expireAfterOneDay, removeAfterOneDay, abortUploads}
	f.configureBucket(configuration)
	f.requireVersion(
		"locked",
		Object{
			ModifiedAt: time.Now(),
			Attributes: Attributes{
				Retention: bucketmeta.Retention{Mode: bucketmeta.Governance, RetainUntil: time.Now().AddDate(0, 0, 20)},
			},
		},
	)
	f.requireVersion("plain", Object{ModifiedAt: time.Now()})
	f.requireVersion("plain", Object{ModifiedAt: time.Now()})
	upload := f.createUpload("upload")
	f.uploadPart(upload, 1, 1)

	require.Equal(t, []string{"locked", "plain", "plain"}, f.applyLifecycle(0))
	require.Equal(t, []string{"-locked", "locked", "-plain", "plain"}, f.applyLifecycle(3))
	f.uploadPart(upload, 2, 1)
	require.Equal(t, []string{"-locked", "locked", "-plain"}, f.applyLifecycle(7))
	require.Equal(t, []string{"-locked", "locked"}, f.applyLifecycle(10))
	require.Equal(t, []string{"-locked"}, f.applyLifecycle(21))
	require.Empty(t, f.applyLifecycle(23))
	f.requireNoLeak()
}

func TestLifecycleKeepsNewerNoncurrentVersions(t *testing.T) {
	f := newFixture(t)
	rule := removeAfterOneDay
	rule.NoncurrentVersionExpiration = &lifecycle.NoncurrentExpiration{NoncurrentDays: 1, NewerNoncurrentVersions: new(2)}
	f.configureBucket(bucketmeta.Configuration{Versioning: bucketmeta.VersioningEnabled, Lifecycle: lifecycle.Rules{rule}})
	for _, key := range []string{"deleted", "live"} {
		for range table.PageSize + 10 {
			f.requireVersion(key, Object{})
		}
	}
	f.deleteKeys("deleted")
	versions := f.listAllVersions()
	f.applyLifecycle(3)
	require.Equal(t, append(versions[:3:3], versions[table.PageSize+11:][:3]...), f.listAllVersions())
}

// expirePageDuring runs the first page of a pass, and calls race between its snapshot and its transaction.
func (f *fixture) expirePageDuring(phase lifecyclePhase, records table.Table[Object], race func()) {
	pass := &lifecyclePass{leader: f.leader, bucket: f.bucket, getTime: newFutureClock(3)}
	_, err := tablet.View(
		f.t.Context(),
		f.leader,
		func(reader tablet.Reader) (Empty, error) { return Empty{}, pass.loadState(reader) },
	)
	require.NoError(f.t, err)
	pass.cursor.Phase = phase
	isVersionDue := func(reader tablet.Reader, row table.Row[Object]) (bool, error) {
		if race != nil {
			race()
			race = nil
		}
		return pass.isVersionDue(reader, row)
	}
	require.NoError(f.t, expirePage(f.t.Context(), pass, records, isVersionDue, pass.expireVersions))
}

func TestLifecycleSparesWhatChangedAfterItsSnapshot(t *testing.T) {
	f := newFixture(t)
	f.configureBucket(bucketmeta.Configuration{Lifecycle: lifecycle.Rules{expireAfterOneDay}})
	f.requireVersion("expired", Object{ModifiedAt: time.Now()})
	f.requireVersion("replaced", Object{ModifiedAt: time.Now()})
	f.expirePageDuring(objectPhase, objectTable, func() { f.requireVersion("replaced", Object{ModifiedAt: time.Now()}) })
	require.Len(t, f.listAllVersions(), 1)
	f.expirePageDuring(objectPhase, objectTable, func() { f.configureBucket(bucketmeta.Configuration{}) })
	require.Equal(t, []string{"replaced"}, f.applyLifecycle(3))

	f.configureBucket(
		bucketmeta.Configuration{Versioning: bucketmeta.VersioningEnabled, Lifecycle: lifecycle.Rules{removeAfterOneDay}},
	)
	newer := f.requireVersion("replaced", Object{})
	f.expirePageDuring(
		historyPhase,
		historyTable,
		func() { f.deleteTargets(DeleteTarget{Key: "replaced", VersionID: newer}) },
	)
	require.Len(t, f.listAllVersions(), 1, "the noncurrent version has become current")
}

func TestLifecycleResumesAtItsCursor(t *testing.T) {
	f := newFixture(t)
	f.configureBucket(bucketmeta.Configuration{Lifecycle: lifecycle.Rules{expireAfterOneDay}})
	for index := range table.PageSize + 10 {
		f.requireVersion(fmt.Sprintf("key%03d", index), Object{ModifiedAt: time.Now()})
	}
	f.expirePageDuring(objectPhase, objectTable, nil)
	require.Len(t, f.listAllVersions(), 10)
	f.requireVersion("before", Object{ModifiedAt: time.Now()})
	require.Equal(t, []string{"before"}, f.applyLifecycle(3))
	require.Empty(t, f.applyLifecycle(5))
	f.requireNoLeak()
}

func TestLifecycleStoresNoTimeOfASuspendedClock(t *testing.T) {
	f := newFixture(t)
	expireNow := lifecycle.Rule{
		ID:         "current",
		Status:     lifecycle.Enabled,
		Expiration: &lifecycle.Expiration{Date: new(time.Unix(0, 0).UTC())},
	}
	f.configureBucket(
		bucketmeta.Configuration{
			Versioning: bucketmeta.VersioningEnabled,
			Lifecycle:  lifecycle.Rules{expireNow, removeAfterOneDay},
		},
	)
	f.requireVersion("key", Object{})
	startedAt, shared, callCount := time.Now(), f.leader.GetClock(), 0
	getTime := func() time.Time {
		// The second call is that of the first page.
		if callCount++; callCount == 2 {
			stale := clock.ReadWallClock()
			stale.WallTime = stale.WallTime.AddDate(0, 0, -5)
			require.True(t, shared.ApplyMedian([]clock.Reading{stale}, 1, true))
		}
		return shared.GetTime()
	}
	require.NoError(t, ApplyLifecycle(t.Context(), f.leader, getTime))

	versions, err := runView(f, func(reader tablet.Reader, span table.Span) ([]table.Row[Object], error) {
		return historyTable.List(reader, span, table.PageSize)
	}, table.Span{})
	require.NoError(t, err)
	require.Len(t, versions, 2)
	require.True(t, versions[0].Record.IsDeleteMarker)
	require.WithinRange(t, versions[0].Record.ModifiedAt, startedAt.Add(-clock.MaxSkew), time.Now().Add(clock.MaxSkew))
	require.WithinRange(t, versions[1].Record.NoncurrentAt, startedAt.Add(-clock.MaxSkew), time.Now().Add(clock.MaxSkew))
}

func TestLifecycleRulesAreReadOncePerEpoch(t *testing.T) {
	f := newFixture(t)
	for _, bucket := range []bucketmeta.BucketID{f.bucket, bucketmeta.BucketID(NewContentID())} {
		f.bucket = bucket
		require.NoError(t, f.updateMarker(CreateMarker, 0))
		f.requireVersion("key", Object{ModifiedAt: time.Now()})
		for epoch := range 2 {
			rule := expireAfterOneDay
			rule.ID = fmt.Sprint(bucket, epoch)
			f.configureBucket(bucketmeta.Configuration{Lifecycle: lifecycle.Rules{rule}})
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

func TestLifecyclePassWithoutDueRecordsCommitsOnce(t *testing.T) {
	f := newFixture(t)
	f.configureBucket(bucketmeta.Configuration{Lifecycle: lifecycle.Rules{expireAfterOneDay}})
	for index := range table.PageSize + 1 {
		f.requireVersion(fmt.Sprint("key", index), Object{ModifiedAt: time.Now().AddDate(0, 0, 5)})
	}
	now := time.Now()
	runPass := func() { require.NoError(t, ApplyLifecycle(t.Context(), f.leader, func() time.Time { return now })) }
	require.Equal(t, 1, f.countCommits(runPass))
	require.Zero(t, f.countCommits(runPass))
}

// F1009. The first page has no due record, so the pass has not committed its progress when the rules change.
func TestLifecycleReachesTheLastKeyDespiteChanges(t *testing.T) {
	f := newFixture(t)
	rule := expireAfterOneDay
	rule.Prefix = new("last")
	changeRules := func() { f.configureBucket(bucketmeta.Configuration{Lifecycle: lifecycle.Rules{rule}}) }
	changeRules()
	for index := range table.PageSize {
		f.requireVersion(fmt.Sprint("key", index), Object{ModifiedAt: time.Now()})
	}
	f.requireVersion("last", Object{ModifiedAt: time.Now()})
	pass := &lifecyclePass{leader: f.leader, bucket: f.bucket, getTime: newFutureClock(3)}
	loadState := func() {
		_, err := tablet.View(t.Context(), f.leader, func(reader tablet.Reader) (Empty, error) {
			return Empty{}, pass.loadState(reader)
		})
		require.NoError(t, err)
	}
	scanPage := func() {
		require.NoError(t, expirePage(t.Context(), pass, objectTable, pass.isVersionDue, pass.expireVersions))
	}
	loadState()
	scanPage()
	changeRules()
	scanPage()
	rule.Prefix = nil
	changeRules()
	loadState()
	scanPage()
	versions := f.listAllVersions()
	require.Len(t, versions, table.PageSize)
	require.Empty(t, f.applyLifecycle(3), "another pass applies the new rule to the first keys")
}

// F1320.
func TestLifecycleAddsNoMarkerWhileMetadataDisksAreLowOnSpace(t *testing.T) {
	t.Parallel()
	fileSystem := &lowSpaceFileSystem{FS: vfs.NewMem()}
	f := &fixture{t: t, leader: tablettest.StartLeaderOnFileSystem(t, fileSystem), bucket: bucketmeta.BucketID(NewContentID())}
	require.NoError(t, f.updateMarker(CreateMarker, 0))
	f.openVolume()
	configuration := lockedConfiguration
	configuration.Lifecycle = lifecycle.Rules{expireAfterOneDay, removeAfterOneDay}
	f.configureBucket(configuration)
	f.requireVersion("key", Object{ModifiedAt: time.Now()})
	f.requireVersion("key", Object{ModifiedAt: time.Now()})

	fileSystem.setLowSpace(t, f.leader, true)
	require.Equal(t, []string{"key"}, f.applyLifecycle(5), "only the noncurrent version is removed")
	fileSystem.setLowSpace(t, f.leader, false)
	require.Equal(t, []string{"-key", "key"}, f.applyLifecycle(6))
}
