package object

import (
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/metadata"
	"restripe/internal/tablet"
)

// requireFirstEntries spreads entryCount entries with selectTablets, checks their first page, and returns the number of entries fetched.
func requireFirstEntries(t *testing.T, tabletCount, entryCount, limit int, selectTablets func() []int) int64 {
	ids, entriesByTablet := make([]tablet.ID, tabletCount), make([][]metadata.ListEntry, tabletCount)
	for index := range ids {
		ids[index] = tablet.ID(index)
	}
	var all []metadata.ListEntry
	for index := range entryCount {
		all = append(all, metadata.ListEntry{Key: fmt.Sprintf("%06d", index)})
		for _, id := range selectTablets() {
			entriesByTablet[id] = append(entriesByTablet[id], all[index])
		}
	}
	cutPage := func(entries []metadata.ListEntry, limit int) metadata.ListPage {
		return metadata.ListPage{Entries: entries[:min(limit, len(entries))], IsTruncated: len(entries) > limit}
	}
	var fetchedCount atomic.Int64
	page, err := collectPage(ids, limit, func(id tablet.ID, limit int) (metadata.ListPage, error) {
		fetchedCount.Add(int64(min(limit, len(entriesByTablet[id]))))
		return cutPage(entriesByTablet[id], limit), nil
	})
	require.NoError(t, err)
	expected := cutPage(all, limit)
	require.Equal(t, expected.IsTruncated, page.IsTruncated)
	require.Equal(t, fmt.Sprint(expected.Entries), fmt.Sprint(page.Entries))
	return fetchedCount.Load()
}

func TestCollectPageEqualsListingOfAllEntries(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 300 {
		tabletCount := 1 + random.IntN(20)
		// Few tablets hold most entries, and a common prefix is on several.
		usedCount, copyCount := 1+random.IntN(tabletCount), 1+random.IntN(3)
		requireFirstEntries(t, tabletCount, random.IntN(300), random.IntN(200), func() []int {
			return random.Perm(usedCount)[:min(usedCount, copyCount)]
		})
	}
}

func TestCollectPageFetchesFewEntriesOfHashedKeys(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	require.Less(t, requireFirstEntries(t, 100, 50_000, 1000, func() []int { return []int{random.IntN(100)} }), int64(4000))
}
