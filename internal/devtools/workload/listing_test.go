package workload

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestBucketSharesFallWithTheirNumber(t *testing.T) {
	buckets, keyCounts := newBucketSet("bench", 100), map[string]int{}
	for index := range 100_000 {
		keyCounts[buckets.selectBucket(fmt.Sprint("data/", index))]++
	}
	require.Len(t, keyCounts, 100)
	require.InEpsilon(t, 2, float64(keyCounts["bench"])/float64(keyCounts["bench-2"]), 0.1)
	require.InEpsilon(t, 100, float64(keyCounts["bench"])/float64(keyCounts["bench-100"]), 0.3)
}

func TestListingIsCheckedAgainstTheDataSet(t *testing.T) {
	objects := []Object{{Key: "a", Size: 1}, {Key: "c", Size: 2}, {Key: "e", Size: 3}}
	index := newListingIndex(newBucketSet("bench", 1), "", objects)
	query := index.newQuery(objects[1], 3)
	require.Equal(t, "a", query.startAfter)
	c, e, later := listedObject{"c", 2}, listedObject{"e", 3}, listedObject{"f", 1}
	for name, page := range map[string]listingPage{
		"complete":        {Contents: []listedObject{c, e}},
		"truncated":       {Contents: []listedObject{c}, IsTruncated: true},
		"larger data set": {Contents: []listedObject{c, e, later}},
	} {
		require.NoError(t, query.checkPage(page), name)
	}
	for name, contents := range map[string][]listedObject{
		"empty": {}, "lost first": {e}, "lost last": {c}, "deleted key": {{"b", 1}, c, e}, "duplicate": {c, e, e},
		"wrong size": {c, {"e", 4}}, "wrong order": {e, c}, "above max-keys": {c, e, later, {"g", 1}},
	} {
		require.ErrorIs(t, query.checkPage(listingPage{Contents: contents}), WrongAnswer, name)
	}
}
