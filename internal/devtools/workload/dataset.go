package workload

import (
	"fmt"
	"math/rand/v2"

	"restripe/internal/base/errkind"
)

// maxDataSetCount bounds the memory of the object list, at about 70 bytes per object.
const maxDataSetCount = 50_000_000

// DataSet determines a list of objects and their content, so that separate processes can write and verify it
// without shared state. A data set is a prefix of every larger one with the same KeyPrefix, Seed and Sizes.
type DataSet struct {
	KeyPrefix string
	Seed      uint32
	Sizes     SizeMix
	// The list ends after Count objects, or with the object that reaches TotalSize. At most one of them is set.
	Count     int
	TotalSize int64
	// DeletedFraction is the probability that an object is deleted. A larger fraction selects a superset.
	DeletedFraction float64
}

// ListObjects returns the objects that exist and those that are deleted.
func (dataSet DataSet) ListObjects() (live, deleted []Object, err error) {
	if dataSet.Count < 0 || (dataSet.Count > 0 && dataSet.TotalSize > 0) {
		return nil, nil, errkind.Invalid.Errorf(
			"data set with count %d and total size %d: expected one positive value", dataSet.Count, dataSet.TotalSize)
	}
	// The first pass only counts, so that an oversized data set is refused before it is allocated.
	count := dataSet.Count
	random := dataSet.newRandom(0)
	for byteCount := int64(0); byteCount < dataSet.TotalSize && count <= maxDataSetCount; count++ {
		byteCount += dataSet.Sizes.selectSize(random)
	}
	if count > maxDataSetCount {
		return nil, nil, errkind.Invalid.Errorf("data set with sizes %s has more than %d objects", dataSet.Sizes,
			maxDataSetCount)
	}
	sizeRandom, deletionRandom := dataSet.newRandom(0), dataSet.newRandom(1)
	for index := range count {
		object := Object{
			Key:     fmt.Sprintf("%s%08d", dataSet.KeyPrefix, index),
			Version: uint64(dataSet.Seed)<<32 | uint64(index+1),
			Size:    dataSet.Sizes.selectSize(sizeRandom),
		}
		if deletionRandom.Float64() < dataSet.DeletedFraction {
			deleted = append(deleted, object)
		} else {
			live = append(live, object)
		}
	}
	return live, deleted, nil
}

func (dataSet DataSet) newRandom(stream uint64) *rand.Rand {
	return rand.New(rand.NewPCG(uint64(dataSet.Seed), stream))
}
