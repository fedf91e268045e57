package metadata

import (
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	"restripe/internal/tablet"
)

// Hashed is the Tablet of a Range whose keys are hashed over Directory.HashedTablets.
const Hashed = RootTablet

// Range assigns the keys from Start up to the Start of the next range.
type Range struct {
	_      struct{} `cbor:",toarray"`
	Start  string
	Tablet tablet.ID
}

// Directory says which tablet owns each key of a bucket. It only routes: the markers decide, and a tablet refuses
// other keys with ErrKeyMoved.
type Directory struct {
	// Ranges is sorted and begins at the empty key, and neighbours differ in their Tablet. Only the last can be Hashed.
	// A bucket without any, which an earlier release has created, hashes all keys over Bucket.Tablets.
	Ranges        []Range     `cbor:"1,keyasint,omitempty"`
	HashedTablets []tablet.ID `cbor:"2,keyasint,omitempty"`
	// Version is the number of the last batch that has ended.
	Version  uint64    `cbor:"3,keyasint,omitempty"`
	Transfer *Transfer `cbor:"4,keyasint,omitempty"`
	// UndeletedSource, unless it is 0, is the tablet that may still have its copies of batch Version.
	UndeletedSource tablet.ID `cbor:"5,keyasint,omitempty"`
}

// NewDirectory returns the directory of a new bucket.
func NewDirectory(owner tablet.ID) Directory { return Directory{Ranges: []Range{{Tablet: owner}}} }

// GetDirectory returns Directory with at least one range.
func (bucket Bucket) GetDirectory() Directory {
	if len(bucket.Directory.Ranges) == 0 {
		return Directory{Ranges: []Range{{Tablet: Hashed}}, HashedTablets: bucket.Tablets}
	}
	return bucket.Directory
}

// SelectTablet returns the tablet that owns key.
func (bucket Bucket) SelectTablet(key string) tablet.ID {
	directory := bucket.GetDirectory()
	if owner := directory.Ranges[directory.findRange(key)].Tablet; owner != Hashed {
		return owner
	}
	index := int(xxh3.HashString(key) % uint64(len(directory.HashedTablets)))
	if convertedCount, _ := directory.countConvertedTablets(key); index < convertedCount {
		return directory.Transfer.Destination
	}
	return directory.HashedTablets[index]
}

// LocateKeys returns the longest range that begins at start and has the same owners throughout.
func (bucket Bucket) LocateKeys(start string) (keys KeyRange, owners []tablet.ID) {
	directory := bucket.GetDirectory()
	index := directory.findRange(start)
	if owner := directory.Ranges[index].Tablet; owner != Hashed {
		return KeyRange{start, directory.GetKeys(index).End}, []tablet.ID{owner}
	}
	convertedCount, end := directory.countConvertedTablets(start)
	owners = directory.HashedTablets[convertedCount:]
	if convertedCount > 0 && !slices.Contains(owners, directory.Transfer.Destination) {
		owners = append(slices.Clip(owners), directory.Transfer.Destination)
	}
	return KeyRange{start, end}, owners
}

// IsHashed reports whether the bucket has keys that are still to be converted to ranges.
func (directory Directory) IsHashed() bool {
	return len(directory.Ranges) == 0 || directory.Ranges[len(directory.Ranges)-1].Tablet == Hashed
}

// GetKeys returns the keys of Ranges[index].
func (directory Directory) GetKeys(index int) KeyRange {
	keys := KeyRange{Start: directory.Ranges[index].Start}
	if index+1 < len(directory.Ranges) {
		keys.End = directory.Ranges[index+1].Start
	}
	return keys
}

// ListKeys returns the ranges of one tablet.
func (directory Directory) ListKeys(owner tablet.ID) (ranges []KeyRange) {
	for index, entry := range directory.Ranges {
		if entry.Tablet == owner {
			ranges = append(ranges, directory.GetKeys(index))
		}
	}
	return ranges
}

// ListNeighbours returns the owners of the ranges before and after keys, if that is a range of owner.
func (directory Directory) ListNeighbours(keys KeyRange, owner tablet.ID) (ids []tablet.ID) {
	index := directory.findRange(keys.Start)
	if directory.GetKeys(index) != keys || directory.Ranges[index].Tablet != owner {
		return nil
	}
	if index > 0 {
		ids = append(ids, directory.Ranges[index-1].Tablet)
	}
	if keys.End != "" {
		ids = append(ids, directory.Ranges[index+1].Tablet)
	}
	return ids
}

// findRange returns the index of the range that has key.
func (directory Directory) findRange(key string) int {
	index, isStart := slices.BinarySearchFunc(directory.Ranges, key, func(entry Range, key string) int {
		return strings.Compare(entry.Start, key)
	})
	if isStart {
		return index
	}
	return index - 1
}

// countConvertedTablets takes a key of the hashed range. It returns the number of leading HashedTablets that have
// passed the keys from there up to end to the destination of the running conversion.
func (directory Directory) countConvertedTablets(key string) (count int, end string) {
	transfer := directory.Transfer
	if transfer == nil || transfer.Reason != Conversion || !transfer.Keys.HasKey(key) {
		return 0, ""
	}
	count = slices.Index(directory.HashedTablets, transfer.Source)
	if key < transfer.Boundary {
		return count + 1, transfer.Boundary
	}
	return count, transfer.Keys.End
}

// assignKeys makes owner the tablet of keys, which must not be empty.
func (directory *Directory) assignKeys(keys KeyRange, owner tablet.ID) {
	ranges := slices.DeleteFunc(slices.Clone(directory.Ranges), func(entry Range) bool {
		return entry.Start >= keys.Start
	})
	ranges = append(ranges, Range{Start: keys.Start, Tablet: owner})
	if keys.End != "" {
		index := directory.findRange(keys.End)
		ranges = append(ranges, Range{Start: keys.End, Tablet: directory.Ranges[index].Tablet})
		ranges = append(ranges, directory.Ranges[index+1:]...)
	}
	directory.Ranges = slices.CompactFunc(ranges, func(a, b Range) bool { return a.Tablet == b.Tablet })
	if !directory.IsHashed() {
		directory.HashedTablets = nil
	}
}

// countRanges omits the hashed range.
func (directory Directory) countRanges() int {
	if directory.IsHashed() {
		return max(0, len(directory.Ranges)-1)
	}
	return len(directory.Ranges)
}

func (directory Directory) findUsedTablets() map[tablet.ID]bool {
	isUsed := map[tablet.ID]bool{}
	for _, id := range directory.HashedTablets {
		isUsed[id] = true
	}
	for _, entry := range directory.Ranges {
		isUsed[entry.Tablet] = true
	}
	return isUsed
}
