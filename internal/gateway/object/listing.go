package object

import (
	"slices"

	"restripe/internal/metadata"
	"restripe/internal/tablet"
)

// pageMargin entries beyond twice a tablet's mean share of a page make a second call rare.
const pageMargin = 12

// collectPage returns the first limit entries of all tablets. Keys are hashed over the tablets, so it asks each for little
// more than its share, and for a whole page only if the entries that it has withheld could belong to the result.
func collectPage(ids []tablet.ID, limit int, listPage func(id tablet.ID, limit int) (metadata.ListPage, error)) (metadata.ListPage, error) {
	pages, pageLimits := make([]metadata.ListPage, len(ids)), make([]int, len(ids))
	nextLimits := slices.Repeat([]int{min(limit, 2*limit/len(ids)+pageMargin)}, len(ids))
	for isFirst := true; ; isFirst = false {
		err := runOnTablets(ids, func(index int, id tablet.ID) (err error) {
			if isFirst || pageLimits[index] < nextLimits[index] {
				pageLimits[index] = nextLimits[index]
				pages[index], err = listPage(id, pageLimits[index])
			}
			return err
		})
		merged := metadata.MergePages(pages, limit)
		for index, page := range pages {
			if pageLimits[index] < limit && page.IsTruncated && (len(merged.Entries) < limit || getLastKey(page) <= getLastKey(merged)) {
				nextLimits[index] = limit
			}
		}
		if err != nil || slices.Equal(pageLimits, nextLimits) {
			return merged, err
		}
	}
}

func getLastKey(page metadata.ListPage) string {
	if len(page.Entries) == 0 {
		return ""
	}
	return page.Entries[len(page.Entries)-1].Key
}
