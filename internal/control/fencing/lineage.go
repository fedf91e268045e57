// Package fencing proves that a tablet's Raft group is the current one before its leader destroys data.
//
// Each tablet stores a lineage, which grows with every change of its members and with every moved byte. The root
// accepts only a lineage that extends the last one it has accepted, and the storage nodes check the root's in turn.
package fencing

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"

	"restripe/internal/base/coalesce"
	"restripe/internal/base/errkind"
	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/cluster/mapclient"
	"restripe/internal/metadata"
	"restripe/internal/metadata/volumemeta"
	"restripe/internal/storage"
	"restripe/internal/tablet"
	"restripe/internal/tablet/table"
)

// lineageTable has a single record in every tablet, the root included.
const lineageTable table.Table[lineageRecord] = 'j'

// lineageRecord holds the tokens of a tablet's storage.Lineage, and the membership for which the last one was drawn.
type lineageRecord struct {
	Tokens         []uint64        `cbor:"1,keyasint"`
	Members        []topology.Peer `cbor:"2,keyasint"`
	DesiredMembers []topology.Peer `cbor:"3,keyasint"`
}

func (record lineageRecord) hasMembership(members, desiredMembers []topology.Peer) bool {
	return slices.Equal(record.Members, members) && slices.Equal(record.DesiredMembers, desiredMembers)
}

// ConfirmLineages is a method of the root. It accepts each lineage that extends the last one that it has accepted for
// the same tablet, and remembers its head.
const ConfirmLineages tablet.Method[[]LineageClaim, LineageConfirmation] = "coordinator.ConfirmLineages"

// ReportRegression is a method of the root, for a tablet that lacks moves which the root has accepted. It quarantines
// all shard files.
const ReportRegression tablet.Method[LineageClaim, metadata.Empty] = "coordinator.ReportRegression"

// LineageClaim is a leader's claim that its group is the real one of a tablet.
type LineageClaim struct {
	Tablet  tablet.ID
	Lineage storage.Lineage
}

// LineageConfirmation is the root's answer to a batch of claims.
type LineageConfirmation struct {
	// RootLineage is that of the group that answers. Storage nodes decide whether that group is the real root.
	RootLineage storage.Lineage
	// Heads holds, for the tablet of each claim, the head that the root has accepted last.
	Heads map[tablet.ID]storage.Lineage
	// HasLostMoves is that of cluster.Restore, as of RootLineage.
	HasLostMoves bool `cbor:",omitempty"`
}

// ReadLineage returns the lineage of the tablet that reader reads.
func ReadLineage(reader tablet.Reader, epoch volumemeta.RestoreEpoch) (storage.Lineage, error) {
	record, _, err := lineageTable.Get(reader, nil)
	lineage := storage.Lineage{RestoreEpoch: uint32(epoch), Tokens: record.Tokens}
	for _, key := range [][]byte{packedBytesKey, compactedBytesKey, replacedBytesKey} {
		counter, _, counterErr := reader.Get(key)
		lineage.MovedBytes, err = lineage.MovedBytes+tablet.DecodeCounter(counter), errors.Join(err, counterErr)
	}
	return lineage, err
}

// CounterTable holds the counters whose sum is storage.Lineage.MovedBytes. The records of collection requests share
// its prefix.
const CounterTable table.Table[uint64] = 'i'

var (
	packedBytesKey    = CounterTable.NewKey([]byte("packed"))
	compactedBytesKey = CounterTable.NewKey([]byte("compacted"))
	replacedBytesKey  = CounterTable.NewKey([]byte("replaced"))
)

// RecordMovedRows belongs in the transaction that commits a move out of small rows (packedBytes) or other rows.
func RecordMovedRows(transaction *tablet.Transaction, packedBytes, compactedBytes int64) {
	transaction.Add(packedBytesKey, packedBytes)
	transaction.Add(compactedBytesKey, compactedBytes)
}

// ReadMovedRows returns the sums of RecordMovedRows since the tablet was created.
func ReadMovedRows(reader tablet.Reader) (packedBytes, compactedBytes int64, err error) {
	packed, _, packedErr := reader.Get(packedBytesKey)
	compacted, _, compactedErr := reader.Get(compactedBytesKey)
	return tablet.DecodeCounter(packed), tablet.DecodeCounter(compacted), errors.Join(packedErr, compactedErr)
}

// RecordReplacedDataShards belongs in the transaction that swaps the record of state for next, which may be nil. It
// omits parity: a record that has lost only changes of parity still lists every data shard, from which a repair
// rebuilds its parity.
func RecordReplacedDataShards(transaction *tablet.Transaction, state *volumemeta.VolumeState, next *volumemeta.Volume) {
	if next == nil {
		return
	}
	var byteCount int64
	for _, entry := range next.Shards {
		if entry.Role.IsData() && !slices.ContainsFunc(state.Shards,
			func(previous volumemeta.Shard) bool { return previous.Number == entry.Number }) {
			byteCount += state.Usage.GetStoredBytes(entry.Role)
		}
	}
	if byteCount > 0 {
		transaction.Add(replacedBytesKey, byteCount)
	}
}

// Confirmer batches the claims of all leaders of a process.
type Confirmer struct {
	cluster *mapclient.Client
	claims  coalesce.Batcher[*Keeper, LineageConfirmation]
}

// NewConfirmer returns a confirmer that calls the root through client.
func NewConfirmer(client *mapclient.Client) *Confirmer {
	return &Confirmer{cluster: client}
}

// NewKeeper returns the keeper of one term of leadership.
func (confirmer *Confirmer) NewKeeper(leader *tablet.Leader) *Keeper {
	return &Keeper{confirmer: confirmer, leader: leader}
}

// Keeper proves for one leader that its group has not been superseded.
//
// A linearizable read shows only that a quorum of the members that the leader knows agrees, and former members can form
// such a quorum. So each destructive call follows three steps in this order: the read or commit that justifies it, a
// confirmation by the root, and the storage node's check of that root. What the real group has committed as dead stays
// dead until a restore, so a confirmed call is harmless however late it arrives.
type Keeper struct {
	confirmer *Confirmer
	leader    *tablet.Leader
	// Lineage is committed, and includes every token that this leader has shown to the root.
	lineage atomic.Pointer[storage.Lineage]
	// refreshMutex orders the changes of lineage.
	refreshMutex sync.Mutex
	// confirmed is the record after the last successful ExtendLineage, to which it belongs.
	confirmed lineageRecord
}

// LoadLineage precedes the other methods, and fails if the group has been superseded. If the group has lost moves,
// it returns once the cached map has their quarantine.
func (keeper *Keeper) LoadLineage(ctx context.Context, epoch volumemeta.RestoreEpoch) error {
	lineage, err := tablet.View(ctx, keeper.leader, func(reader tablet.Reader) (storage.Lineage, error) {
		return ReadLineage(reader, epoch)
	})
	if err != nil {
		return err
	}
	keeper.lineage.Store(&lineage)
	confirmation, err := keeper.submitClaim(ctx)
	if err != nil {
		return err
	}
	head, client := confirmation.Heads[keeper.leader.GetID()], keeper.confirmer.cluster
	if !lineage.HasLostMoves(head) {
		return nil
	}
	// If a successor has added the moves that the root knows, this read fails.
	if err := keeper.refreshLineage(ctx); err != nil {
		return err
	}
	if _, err := ReportRegression.Call(ctx, client.Router, metadata.RootTablet,
		LineageClaim{keeper.leader.GetID(), *keeper.lineage.Load()}); err != nil {
		return err
	}
	_, err = client.SyncMap(ctx)
	return err
}

// refreshLineage adds to lineage all that was committed before the call.
func (keeper *Keeper) refreshLineage(ctx context.Context) error {
	epoch := volumemeta.RestoreEpoch(keeper.lineage.Load().RestoreEpoch)
	lineage, err := tablet.View(ctx, keeper.leader, func(reader tablet.Reader) (storage.Lineage, error) {
		return ReadLineage(reader, epoch)
	})
	if err != nil {
		return err
	}
	keeper.refreshMutex.Lock()
	defer keeper.refreshMutex.Unlock()
	known := keeper.lineage.Load()
	if len(lineage.Tokens) > len(known.Tokens) || lineage.MovedBytes > known.MovedBytes {
		keeper.lineage.Store(&lineage)
	}
	return nil
}

// ExtendLineage commits a new token unless the last one was drawn for the same members and desiredMembers. Once it has
// returned, the root refuses every group that lacks that token. Calls must not overlap.
func (keeper *Keeper) ExtendLineage(ctx context.Context, members, desiredMembers []topology.Peer) error {
	if keeper.confirmed.hasMembership(members, desiredMembers) {
		return nil
	}
	record, err := tablet.Update(ctx, keeper.leader, tablet.RequestID{}, "",
		func(transaction *tablet.Transaction) (lineageRecord, error) {
			record, _, err := lineageTable.Get(transaction, nil)
			if err != nil || record.hasMembership(members, desiredMembers) {
				return record, err
			}
			record = lineageRecord{
				Tokens: append(record.Tokens, rand.Uint64()), Members: members, DesiredMembers: desiredMembers,
			}
			lineageTable.Put(transaction, nil, record)
			return record, nil
		})
	if err != nil {
		return err
	}
	if _, err := keeper.ConfirmLineage(ctx); err != nil {
		return err
	}
	keeper.confirmed = record
	return nil
}

// ChangeMembers follows the change with its second token at once. Until the root has that, it accepts a group of disks
// that were copied during the change.
func (keeper *Keeper) ChangeMembers(ctx context.Context, desiredMembers []topology.Peer) error {
	if err := keeper.leader.ChangeMembers(ctx, desiredMembers); err != nil {
		return err
	}
	return keeper.ExtendLineage(ctx, desiredMembers, desiredMembers)
}

// ConfirmLineage returns the lineage of the root, which has accepted this group's as it was when the call began, or
// later.
func (keeper *Keeper) ConfirmLineage(ctx context.Context) (storage.Lineage, error) {
	confirmation, err := keeper.submitCurrentClaim(ctx)
	return confirmation.RootLineage, err
}

func (keeper *Keeper) submitCurrentClaim(ctx context.Context) (LineageConfirmation, error) {
	if err := keeper.refreshLineage(ctx); err != nil {
		return LineageConfirmation{}, err
	}
	return keeper.submitClaim(ctx)
}

// submitClaim fails unless the root accepts lineage. The leaders of a process share one call at a time.
func (keeper *Keeper) submitClaim(ctx context.Context) (LineageConfirmation, error) {
	id, client := keeper.leader.GetID(), keeper.confirmer.cluster
	confirmation, err := keeper.confirmer.claims.SubmitRequest(ctx, keeper,
		func(ctx context.Context, keepers []*Keeper) (LineageConfirmation, error) {
			var claims []LineageClaim
			for index, member := range keepers {
				if !slices.Contains(keepers[:index], member) {
					claims = append(claims, LineageClaim{member.leader.GetID(), *member.lineage.Load()})
				}
			}
			return ConfirmLineages.Call(ctx, client.Router, metadata.RootTablet, claims)
		})
	if err != nil {
		return LineageConfirmation{}, err
	}
	if lineage, head := keeper.lineage.Load(), confirmation.Heads[id]; !lineage.Extends(head) {
		return LineageConfirmation{}, storage.ErrObsoleteLeader.Errorf(
			"this group of tablet %d has lineage head %x, which does not extend the head %x that the root has accepted",
			id, lineage.GetHead(), head)
	}
	return confirmation, nil
}

// AuthorizeCalls returns the context for the storage calls that follow from what the leader has read or committed so
// far.
func (keeper *Keeper) AuthorizeCalls(ctx context.Context) (context.Context, error) {
	rootLineage, err := keeper.ConfirmLineage(ctx)
	if err != nil {
		return nil, err
	}
	return storage.WithRootLineage(ctx, rootLineage), nil
}

// AuthorizeRemovals is AuthorizeCalls for the punches and deletions that clusterMap permits. It fails if the root has
// since quarantined the files for lost moves.
func (keeper *Keeper) AuthorizeRemovals(ctx context.Context, clusterMap *cluster.Map) (context.Context, error) {
	confirmation, err := keeper.submitCurrentClaim(ctx)
	if err != nil {
		return nil, err
	}
	if confirmation.HasLostMoves && !clusterMap.Restore.HasLostMoves {
		return nil, errkind.Conflict.Errorf("the shard files have been quarantined since map version %d",
			clusterMap.Version)
	}
	return storage.WithRootLineage(ctx, confirmation.RootLineage), nil
}

// RegressionRemedy is the advice for a tablet that has lost a change of its members.
const RegressionRemedy = "start the metadata servers with their current disks, or take a new backup and restore it"
