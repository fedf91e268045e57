package shardservice_test

import (
	"context"
	"errors"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/topology"
	"restripe/internal/erasure"
	"restripe/internal/rpc/rpctest"
	"restripe/internal/shard"
	"restripe/internal/storage"
	"restripe/internal/storage/shardservice"
	"restripe/internal/storage/shardstore"
	"restripe/internal/storage/storagetest"
)

func newLineage(restoreEpoch uint32, tokens ...uint64) storage.Lineage {
	return storage.Lineage{RestoreEpoch: restoreEpoch, Tokens: tokens}
}

func TestLineageExtends(t *testing.T) {
	known := newLineage(1, 10, 20)
	for name, testCase := range map[string]struct {
		lineage    storage.Lineage
		isExpected bool
	}{
		"same":                    {newLineage(1, 10, 20), true},
		"continued":               {newLineage(1, 10, 20, 5), true},
		"prefix":                  {newLineage(1, 10), false},
		"empty":                   {newLineage(1), false},
		"longer branch":           {newLineage(1, 10, 30, 40, 50), false},
		"prefix, later restore":   {newLineage(2, 10), true},
		"longer, earlier restore": {newLineage(0, 10, 20, 30), false},
	} {
		require.Equal(t, testCase.isExpected, testCase.lineage.Extends(known), name)
		require.Equal(t, testCase.isExpected, testCase.lineage.Extends(known.GetHead()), name)
	}
}

// headStore records the heads that a guard saves.
type headStore struct {
	mutex   sync.Mutex
	heads   []storage.Lineage
	failure error
}

func (store *headStore) saveHead(head storage.Lineage) error {
	store.mutex.Lock()
	defer store.mutex.Unlock()
	if store.failure == nil {
		store.heads = append(store.heads, head)
	}
	return store.failure
}

func (store *headStore) setFailure(failure error) {
	store.mutex.Lock()
	defer store.mutex.Unlock()
	store.failure = failure
}

func (store *headStore) listHeads() []storage.Lineage {
	store.mutex.Lock()
	defer store.mutex.Unlock()
	return store.heads
}

// newGuardedVolume returns a volume of one row, whose first node has started from head and saves to store.
func newGuardedVolume(t *testing.T, head storage.Lineage, store *headStore) *storagetest.Volume {
	volume := storagetest.NewVolume(t, erasure.Nested, storagetest.WideProfile)
	node := volume.Nodes[0]
	node.Close()
	node.Endpoint = rpctest.StartEndpoint(t, volume.Credentials, topology.Peer{ID: node.Peer.ID})
	node.Service = shardservice.Register(
		node.Server,
		node.Client,
		node.Peer.ID,
		node.Store,
		shardservice.NewLineageGuard(head, store.saveHead),
	)
	volume.AppendFullRow(2)
	return volume
}

func TestNodeRefusesEveryDestructiveCallOfObsoleteLeader(t *testing.T) {
	t.Parallel()
	store := &headStore{}
	volume := newGuardedVolume(t, newLineage(1, 20), store)
	id := volume.Shards[0]
	location := volume.LocateShard(id)
	for name, ctx := range map[string]context.Context{
		"unconfirmed":     volume.Context,
		"former members":  storage.WithRootLineage(volume.Context, newLineage(1, 10)),
		"longer branch":   storage.WithRootLineage(volume.Context, newLineage(1, 10, 30, 40)),
		"earlier restore": storage.WithRootLineage(volume.Context, newLineage(0, 10, 20)),
	} {
		require.ErrorIs(t, volume.Client.PunchRanges(ctx, location, shard.NewRanges(0, 1)), storage.ErrObsoleteLeader, name)
		require.ErrorIs(t, volume.Client.AuditShard(ctx, location, nil), storage.ErrObsoleteLeader, name)
		require.ErrorIs(t, volume.Client.DeleteShard(ctx, location), storage.ErrObsoleteLeader, name)
		require.ErrorIs(
			t,
			volume.Client.ReserveSpace(ctx, location, shard.RepairUse, shard.BlockSize),
			storage.ErrObsoleteLeader,
			name,
		)
	}
	// The survey of a restore has no lineage.
	allocated, err := volume.Client.ListAllocatedRanges(volume.Context, location)
	require.NoError(t, err)
	require.Equal(t, shard.NewRanges(0, 2), allocated)
	// Nothing has sealed the volume.
	volume.AppendFullRow(1)
	volume.RequireDurable([]shard.ID{id})
	require.Empty(t, store.listHeads())

	require.NoError(t, volume.Client.DeleteShard(storage.WithRootLineage(volume.Context, newLineage(1, 10, 20)), location))
}

func TestNodeSavesEachLineageHeadOnce(t *testing.T) {
	t.Parallel()
	store := &headStore{}
	volume := newGuardedVolume(t, storage.Lineage{}, store)
	location := volume.LocateShard(volume.Shards[0])
	listShards := func(lineage storage.Lineage) error {
		_, err := volume.Client.ListShards(
			storage.WithRootLineage(volume.Context, lineage),
			location.Peer,
			shardstore.AllTablets,
		)
		return err
	}
	require.NoError(t, listShards(newLineage(0, 10, 20)))
	require.NoError(t, listShards(newLineage(0, 10, 20)))
	require.ErrorIs(t, listShards(newLineage(0, 10)), storage.ErrObsoleteLeader)

	// A full disk must not refuse the deletion that frees it, nor forget the lineage while the process runs.
	store.setFailure(errors.New("no space left on device"))
	require.NoError(t, volume.Client.DeleteShard(storage.WithRootLineage(volume.Context, newLineage(1, 10)), location))
	require.ErrorIs(t, listShards(newLineage(0, 10, 20)), storage.ErrObsoleteLeader)
	store.setFailure(nil)
	require.NoError(t, listShards(newLineage(1, 10)))
	require.Equal(t, []storage.Lineage{newLineage(0, 20), newLineage(1, 10)}, store.listHeads())
}

func TestNodeAdmitsALowerCountOfMovedBytesOnlyFromARootThatHasShownItsOwn(t *testing.T) {
	t.Parallel()
	store := &headStore{}
	volume := newGuardedVolume(t, newLineage(0, 10), store)
	newCount := func(issuerID uint64, movedBytes int64) storage.Lineage {
		return storage.Lineage{Tokens: []uint64{10}, MovedBytes: movedBytes, IssuerID: issuerID}
	}
	punchBlock := func(lineage storage.Lineage) error {
		return volume.Client.PunchRanges(
			storage.WithRootLineage(volume.Context, lineage),
			volume.LocateShard(volume.Shards[0]),
			shard.NewRanges(0, 1),
		)
	}
	volume.Nodes[0].Service.RecordProbedLineage(storage.Lineage{Tokens: []uint64{20}, MovedBytes: 900, IssuerID: 2})
	volume.Nodes[0].Service.RecordProbedLineage(newCount(1, 100))
	require.NoError(t, punchBlock(newCount(1, 50)), "a late call")
	require.Equal(t, []storage.Lineage{newCount(0, 100)}, store.listHeads())

	volume.Nodes[0].Service.RecordProbedLineage(newCount(2, 50))
	require.ErrorIs(t, punchBlock(newCount(2, 50)), storage.ErrObsoleteLeader)
	require.NoError(t, punchBlock(newCount(2, 100)))
}
