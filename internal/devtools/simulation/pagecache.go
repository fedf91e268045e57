package simulation

import (
	"cmp"
	"slices"

	"restripe/internal/shard"
)

type pageState uint8

const (
	pageHole pageState = iota
	pageOnDisk
	pageCached
)

// cachedFile is what the kernel knows about a file. Reads add nothing to the cache, because a real data set is far
// larger than memory, and a simulated one is not.
type cachedFile struct {
	// pages is indexed by page. The pages beyond its end are holes.
	pages []pageState
	// dirtyExtents holds the writes to the cache since the latest sync.
	dirtyExtents []extent
}

func (file *cachedFile) getPages(covered extent) []pageState {
	endIndex := int((covered.getEnd() + shard.BlockSize - 1) / shard.BlockSize)
	file.pages = append(file.pages, make([]pageState, max(0, endIndex-len(file.pages)))...)
	return file.pages[covered.offset/shard.BlockSize : endIndex]
}

func (file *cachedFile) setPages(covered extent, state pageState) {
	pages := file.getPages(covered)
	for index := range pages {
		pages[index] = state
	}
}

func (file *cachedFile) needsDisk(read extent) bool {
	return slices.Contains(file.getPages(read), pageOnDisk)
}

// takeDirtyExtents sorts the unsynced writes, and joins those that are at most a page apart.
func (file *cachedFile) takeDirtyExtents() (merged []extent) {
	slices.SortFunc(file.dirtyExtents, func(left, right extent) int { return cmp.Compare(left.offset, right.offset) })
	for _, next := range file.dirtyExtents {
		lastIndex := len(merged) - 1
		if lastIndex < 0 || next.offset > merged[lastIndex].getEnd()+shard.BlockSize {
			merged = append(merged, next)
		} else {
			merged[lastIndex].length = max(merged[lastIndex].length, next.getEnd()-merged[lastIndex].offset)
		}
	}
	file.dirtyExtents = nil
	return merged
}

// takeDirtyExtentsWithin is takeDirtyExtents for the bytes of covered. The others stay dirty.
func (file *cachedFile) takeDirtyExtentsWithin(covered extent) (taken []extent) {
	appendPart := func(extents []extent, start, end int64) []extent {
		if start < end {
			return append(extents, extent{covered.path, start, end - start})
		}
		return extents
	}
	for _, dirty := range file.takeDirtyExtents() {
		taken = appendPart(taken, max(dirty.offset, covered.offset), min(dirty.getEnd(), covered.getEnd()))
		file.dirtyExtents = appendPart(file.dirtyExtents, dirty.offset, min(dirty.getEnd(), covered.offset))
		file.dirtyExtents = appendPart(file.dirtyExtents, max(dirty.offset, covered.getEnd()), dirty.getEnd())
	}
	return taken
}
