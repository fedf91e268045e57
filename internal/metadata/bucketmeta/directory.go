package bucketmeta

import (
	"cmp"
	"slices"
	"strings"

	"restripe/internal/base/codec"
	"restripe/internal/metadata/keyspace"
	"restripe/internal/tablet"
)

// Range assigns the keys from Start up to the Start of the next range.
type Range struct {
	_     struct{} `cbor:",toarray"`
	Start string
	// Tablets has the owner of a key at the index of its hash modulo the length, and has its shortest period. Most ranges
	// have one tablet. The others are hashed.
	Tablets []tablet.ID
}

// Share is the part of a range that one tablet owns.
type Share struct {
	Tablet tablet.ID
	Slots  keyspace.SlotSet
}

// IsHashed reports whether several tablets own the range.
func (entry Range) IsHashed() bool { return len(entry.Tablets) > 1 }

// GetSlots returns the slots that a tablet owns.
func (entry Range) GetSlots(owner tablet.ID) keyspace.SlotSet {
	bitmap := make([]byte, keyspace.GetCommonPeriod(len(entry.Tablets), 8)/8)
	for index, id := range entry.Tablets {
		for slot := index; id == owner && slot < 8*len(bitmap); slot += len(entry.Tablets) {
			bitmap[slot/8] |= 1 << (slot % 8)
		}
	}
	return keyspace.NewSlotSet(bitmap)
}

// ListShares returns the owners of the range in ascending order.
func (entry Range) ListShares() (shares []Share) {
	for _, id := range slices.Compact(slices.Sorted(slices.Values(entry.Tablets))) {
		shares = append(shares, Share{id, entry.GetSlots(id)})
	}
	return shares
}

// assignSlots returns the range with owner as the tablet of slots.
func (entry Range) assignSlots(slots keyspace.SlotSet, owner tablet.ID) Range {
	ids := slices.Repeat(entry.Tablets, keyspace.GetCommonPeriod(len(entry.Tablets), slots.GetPeriod())/len(entry.Tablets))
	for slot := range ids {
		if slots.HasSlot(uint64(slot)) {
			ids[slot] = owner
		}
	}
	return Range{Start: entry.Start, Tablets: keyspace.TrimToPeriod(ids)}
}

// rangeList is encoded as one byte string, which a reader of the bucket's other fields skips without parsing it.
type rangeList []Range

func (ranges rangeList) MarshalBinary() ([]byte, error) {
	if len(ranges) == 0 {
		return nil, nil
	}
	return codec.TryEncode([]Range(ranges))
}

func (ranges *rangeList) UnmarshalBinary(data []byte) (err error) {
	*ranges, err = codec.Decode[[]Range](data)
	return err
}

// Directory says which tablet owns each key of a bucket. It only routes: the markers decide, and a tablet refuses
// other keys with ErrKeyMoved.
type Directory struct {
	// Ranges is sorted and begins at the empty key, and neighbours differ in their Tablets. A bucket without any, which
	// an earlier release has created, hashes all keys over Bucket.Tablets.
	Ranges rangeList `cbor:"1,keyasint,omitempty"`
	// Version counts the batches that have ended.
	Version uint64 `cbor:"3,keyasint,omitempty"`
	// Transfers have disjoint regions, and a tablet is in at most one of their open batches.
	Transfers []Transfer `cbor:"6,keyasint,omitempty"`
	// LastNumber is the highest number that a transfer or a batch has had.
	LastNumber uint64 `cbor:"7,keyasint,omitempty"`
}

// NewDirectory returns the directory of a new bucket.
func NewDirectory(owner tablet.ID) Directory {
	return Directory{Ranges: []Range{{Tablets: []tablet.ID{owner}}}}
}

// GetDirectory returns Directory with at least one range.
func (bucket Bucket) GetDirectory() Directory {
	if len(bucket.Directory.Ranges) == 0 {
		return Directory{Ranges: []Range{{Tablets: slices.Clone(bucket.Tablets)}}}
	}
	return bucket.Directory
}

// SelectTablet returns the tablet that owns key.
func (bucket Bucket) SelectTablet(key string) tablet.ID {
	ids := bucket.Tablets
	if directory := bucket.Directory; len(directory.Ranges) > 0 {
		ids = directory.Ranges[directory.FindRange(key)].Tablets
	}
	if len(ids) == 1 {
		return ids[0]
	}
	return ids[keyspace.HashKey(key)%uint64(len(ids))]
}

// LocateKeys returns the keys from start to the end of its range, and the owners of that range.
func (bucket Bucket) LocateKeys(start string) (keyspace.KeyRange, []Share) {
	directory := bucket.GetDirectory()
	index := directory.FindRange(start)
	return keyspace.KeyRange{Start: start, End: directory.GetKeys(index).End}, directory.Ranges[index].ListShares()
}

// IsHashed reports whether the bucket has keys that are still to be converted to ranges of one tablet.
func (directory Directory) IsHashed() bool {
	return len(directory.Ranges) == 0 || slices.ContainsFunc(directory.Ranges, Range.IsHashed)
}

// GetKeys returns the keys of Ranges[index].
func (directory Directory) GetKeys(index int) keyspace.KeyRange {
	keys := keyspace.KeyRange{Start: directory.Ranges[index].Start}
	if index+1 < len(directory.Ranges) {
		keys.End = directory.Ranges[index+1].Start
	}
	return keys
}

// ListRegions returns what one tablet owns of each range, in key order.
func (directory Directory) ListRegions(owner tablet.ID) (regions []keyspace.Region) {
	for index, entry := range directory.Ranges {
		if slices.Contains(entry.Tablets, owner) {
			regions = append(regions, keyspace.Region{Keys: directory.GetKeys(index), Slots: entry.GetSlots(owner)})
		}
	}
	return regions
}

// ListNeighbours returns the sole owners of the ranges before and after keys, if that is a range of owner alone.
func (directory Directory) ListNeighbours(keys keyspace.KeyRange, owner tablet.ID) (ids []tablet.ID) {
	index := directory.FindRange(keys.Start)
	if directory.GetKeys(index) != keys || !slices.Equal(directory.Ranges[index].Tablets, []tablet.ID{owner}) {
		return nil
	}
	for _, neighbour := range []int{index - 1, index + 1} {
		if neighbour >= 0 && neighbour < len(directory.Ranges) && !directory.Ranges[neighbour].IsHashed() {
			ids = append(ids, directory.Ranges[neighbour].Tablets[0])
		}
	}
	return ids
}

// FindRange returns the index of the range that has key.
func (directory Directory) FindRange(key string) int {
	index, isStart := slices.BinarySearchFunc(directory.Ranges, key, func(entry Range, key string) int {
		return strings.Compare(entry.Start, key)
	})
	if isStart {
		return index
	}
	return index - 1
}

// sliceRanges returns the ranges that have any of keys, which must not be empty, and the index of the first.
func (directory Directory) sliceRanges(keys keyspace.KeyRange) (ranges []Range, firstIndex int) {
	firstIndex = directory.FindRange(keys.Start)
	end := firstIndex + 1
	for end < len(directory.Ranges) && keys.HasKey(directory.Ranges[end].Start) {
		end++
	}
	return directory.Ranges[firstIndex:end], firstIndex
}

// FindFirstRegion returns the first keys of region of which owner has any slots, up to where those slots change. The
// result is empty if there are none.
func (directory Directory) FindFirstRegion(region keyspace.Region, owner tablet.ID) (first keyspace.Region) {
	ranges, firstIndex := directory.sliceRanges(region.Keys)
	for offset, entry := range ranges {
		slots := entry.GetSlots(owner).IntersectSlots(region.Slots)
		keys := directory.GetKeys(firstIndex + offset).Intersect(region.Keys)
		switch first.Slots {
		case "":
			first = keyspace.Region{Keys: keys, Slots: slots}
		case slots:
			first.Keys.End = keys.End
		default:
			return first
		}
	}
	return first
}

// findNextOwner returns the owner of any of keys that follows previous in cyclic order, or 0 if that is only skipped.
func (directory Directory) findNextOwner(keys keyspace.KeyRange, previous, skipped tablet.ID) (next tablet.ID) {
	ranges, _ := directory.sliceRanges(keys)
	for _, entry := range ranges {
		for _, id := range entry.Tablets {
			// The unsigned differences wrap around.
			if id != skipped && (next == 0 || id-previous < next-previous) {
				next = id
			}
		}
	}
	return next
}

// AssignRegion makes owner the tablet of region, which must not be empty.
func (directory *Directory) AssignRegion(region keyspace.Region, owner tablet.ID) {
	ranges := slices.Clone(directory.Ranges)
	for _, boundary := range []string{region.Keys.Start, region.Keys.End} {
		ranges = append(ranges, Range{Start: boundary, Tablets: directory.Ranges[directory.FindRange(boundary)].Tablets})
	}
	slices.SortFunc(ranges, func(a, b Range) int { return cmp.Compare(a.Start, b.Start) })
	for index, entry := range ranges {
		if region.Keys.HasKey(entry.Start) {
			ranges[index] = entry.assignSlots(region.Slots, owner)
		}
	}
	directory.Ranges = slices.CompactFunc(ranges, func(a, b Range) bool { return slices.Equal(a.Tablets, b.Tablets) })
}

// countRanges omits the hashed ranges.
func (directory Directory) countRanges() (count int) {
	for _, entry := range directory.Ranges {
		if !entry.IsHashed() {
			count++
		}
	}
	return count
}

// findUsedTablets returns the tablets that own keys or are in an open batch.
func (directory Directory) findUsedTablets() map[tablet.ID]bool {
	isUsed := map[tablet.ID]bool{}
	for _, entry := range directory.Ranges {
		for _, id := range entry.Tablets {
			isUsed[id] = true
		}
	}
	for _, transfer := range directory.Transfers {
		if transfer.hasOpenBatch() {
			isUsed[transfer.Source], isUsed[transfer.Destination] = true, true
		}
	}
	return isUsed
}
