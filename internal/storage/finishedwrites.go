package storage

import (
	"sync"
	"time"

	"restripe/internal/base/codec"
	"restripe/internal/storage/build"
)

// finishedWrites remembers the writes that targets have synced for a batch that was then interrupted, as when another
// target is lost. The repeated batch omits them. That is as safe as recorded progress: a shard number is never reused,
// and a target that has restarted is audited before the commit. The zero value is empty.
type finishedWrites struct{ keys sync.Map }

// newWriteKey includes the target's generation, so a target that has restarted or was down gets the write again.
func newWriteKey(request writeRequest) string {
	key := string(codec.Encode(request.Generation)) + string(codec.Encode(request.Ranges))
	for _, written := range request.Outputs {
		key += string(codec.Encode(written.Shard))
	}
	return key
}

func (writes *finishedWrites) addWrite(request writeRequest) {
	key := newWriteKey(request)
	writes.keys.Store(key, struct{}{})
	time.AfterFunc(build.RetentionDuration, func() { writes.keys.Delete(key) })
}

// takeWrite reports whether request has been added, and removes it.
func (writes *finishedWrites) takeWrite(request writeRequest) bool {
	_, exists := writes.keys.LoadAndDelete(newWriteKey(request))
	return exists
}
