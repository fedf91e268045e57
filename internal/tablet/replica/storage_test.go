package replica

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"restripe/internal/tablet/kv"
	"restripe/internal/tablet/kv/kvtest"
)

func TestReplicaWithoutItsAppliedEntriesLoadsAgainAfterACrash(t *testing.T) {
	store, prefix := &kvtest.Store{}, kv.Prefix("t")
	stored, err := loadStorage(store, prefix)
	require.NoError(t, err)
	for index := uint64(1); index <= 4; index++ {
		stored.appendEntries([]*raftpb.Entry{{Term: new(uint64(1)), Index: &index}})
	}
	stored.Commit, stored.Applied, stored.isDirty = 4, 3, true
	stored.saveRecord()
	start, end, err := FindAppliedEntries(store, prefix)
	require.NoError(t, err)
	store.DeleteRange(start, end)
	for range 2 {
		loaded, err := loadStorage(store, prefix)
		require.NoError(t, err)
		require.Equal(t, EntryID{Term: 1, Index: 3}, loaded.Truncated)
	}
}
