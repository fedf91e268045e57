package object

import (
	"restripe/internal/gateway/readpath"
	"restripe/internal/gateway/writepath"
	"restripe/internal/storage/shardclient"
)

// SetMemoryBudgets replaces the read and write budgets of a store that has served no object yet, and
// has no read cache.
func (store *Store) SetMemoryBudgets(totalBytes int64) {
	store.writeMemory = writepath.NewRowBudget(totalBytes)
	store.downloads = readpath.NewDownloader(store.cluster, shardclient.NewCaching(store.cluster.RPC, 0), store.transfers, totalBytes)
}
