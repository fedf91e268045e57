package tablet

import (
	"bytes"
	"time"

	"github.com/cockroachdb/pebble/v2"
)

const (
	// maxSkippedRecordCount is the number of tombstones and overwritten values that a scan may pass, beyond one
	// per key that it visits. It costs about as much as listing 100 keys.
	maxSkippedRecordCount = 2048
	minCompactionPause    = 100 * time.Millisecond
)

// reportIfSparse hands the range that iterator has passed to an idle compactor. If that is busy, a later scan reports
// the range again.
func (source *pebbleSource) reportIfSparse(iterator *pebble.Iterator, start, end []byte) {
	stats := iterator.Stats()
	if stats.InternalStats.PointCount <= uint64(2*stats.ForwardStepCount[pebble.InterfaceCall]+maxSkippedRecordCount) {
		return
	}
	if iterator.Valid() {
		end = iterator.Key()
	}
	select {
	case source.sparseRanges <- keyRange{bytes.Clone(start), append(bytes.Clone(end), 0)}:
	default:
	}
}
