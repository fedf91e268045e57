// Package rootlineage detects metadata that has regressed or forked, by the lineages of the tablets and the root.
//
// The root accepts only a lineage that extends the last one that it accepted from that tablet. If committed moves have
// been lost, it quarantines all shard files before any of them can be deleted.
package rootlineage

import (
	"context"
	"math/rand/v2"

	"restripe/internal/cluster"
	"restripe/internal/control/coordinator/mapstore"
	"restripe/internal/control/fencing"
	"restripe/internal/storage"
	"restripe/internal/tablet"
	"restripe/internal/tablet/table"
)

// acceptedLineageTable holds, by tablet ID, the head of the last lineage that the root has accepted. It is not part of
// the map.
const acceptedLineageTable table.Table[storage.Lineage] = 'J'

// movedBytesTable has a single record, the root's storage.Lineage.MovedBytes.
const movedBytesTable table.Table[int64] = 'Q'

const lineageLockKey = "lineages"

// Ledger holds the lineages that the root has accepted from the tablets, and issues the root's own.
type Ledger struct {
	store *mapstore.Store
	// issuerID is random; see getIssuerID.
	issuerID uint64
}

// NewLedger returns the ledger of this process.
func NewLedger(store *mapstore.Store) *Ledger {
	return &Ledger{store: store, issuerID: rand.Uint64()}
}

// RegisterHandlers makes host serve the claims of the tablets.
func (ledger *Ledger) RegisterHandlers(host *tablet.Host) {
	fencing.ConfirmLineages.Handle(host, ledger.confirmLineages)
	mapstore.HandleUpdate(ledger.store, host, fencing.ReportRegression, reportRegression)
}

// ReadRootLineage fails with cluster.ErrNotInitialized if the root has no configuration.
func (ledger *Ledger) ReadRootLineage(reader tablet.Reader) (storage.Lineage, error) {
	loaded, err := ledger.store.LoadMap(reader)
	if err != nil {
		return storage.Lineage{}, err
	}
	lineage, err := fencing.ReadLineage(reader, loaded.Restore.Epoch)
	lineage.IssuerID = ledger.getIssuerID(loaded.Restore)
	if err == nil {
		lineage.MovedBytes, _, err = movedBytesTable.Get(reader, nil)
	}
	return lineage, err
}

// getIssuerID changes with the quarantine of lost moves, so that the nodes keep refusing the late calls that precede
// it.
func (ledger *Ledger) getIssuerID(restore cluster.Restore) uint64 {
	if restore.HasLostMoves {
		return ^ledger.issuerID
	}
	return ledger.issuerID
}

// confirmLineages is a single read unless a claim has a new token or new moves.
func (ledger *Ledger) confirmLineages(
	ctx context.Context, leader *tablet.Leader, _ tablet.RequestID, claims []fencing.LineageClaim,
) (fencing.LineageConfirmation, error) {
	hasNewHead := false
	confirmation, err := tablet.View(ctx, leader, func(reader tablet.Reader) (fencing.LineageConfirmation, error) {
		rootLineage, err := ledger.ReadRootLineage(reader)
		if err != nil {
			return fencing.LineageConfirmation{}, err
		}
		loaded, err := ledger.store.LoadMap(reader)
		if err != nil {
			return fencing.LineageConfirmation{}, err
		}
		heads, err := acceptClaims(reader, rootLineage.RestoreEpoch, claims, func([]byte, storage.Lineage, int64) {
			hasNewHead = true
		})
		return fencing.LineageConfirmation{
			RootLineage: rootLineage, Heads: heads, HasLostMoves: loaded.Restore.HasLostMoves,
		}, err
	})
	if err != nil || !hasNewHead {
		return confirmation, err
	}
	return tablet.Update(ctx, leader, tablet.RequestID{}, lineageLockKey, func(
		transaction *tablet.Transaction,
	) (_ fencing.LineageConfirmation, err error) {
		root := &confirmation.RootLineage
		if root.MovedBytes, _, err = movedBytesTable.Get(transaction, nil); err != nil {
			return confirmation, err
		}
		// DetectRegression may have raised that count since the view, and the nodes admit the raised one.
		config, _, err := mapstore.ReadConfig(transaction)
		if err != nil {
			return confirmation, err
		}
		confirmation.HasLostMoves, root.IssuerID = config.Restore.HasLostMoves, ledger.getIssuerID(config.Restore)
		confirmation.Heads, err = acceptClaims(transaction, root.RestoreEpoch, claims, func(
			key []byte, head storage.Lineage, addedBytes int64,
		) {
			acceptedLineageTable.Put(transaction, key, head)
			root.MovedBytes += addedBytes
		})
		movedBytesTable.Put(transaction, nil, root.MovedBytes)
		return confirmation, err
	})
}

// acceptClaims returns the head of each claim's tablet after the claims, and calls putHead for each change of a head.
func acceptClaims(
	reader tablet.Reader, restoreEpoch uint32, claims []fencing.LineageClaim,
	putHead func(key []byte, head storage.Lineage, addedBytes int64),
) (map[tablet.ID]storage.Lineage, error) {
	heads := map[tablet.ID]storage.Lineage{}
	for _, claim := range claims {
		key := table.AppendInteger(nil, claim.Tablet)
		head, isRead := heads[claim.Tablet]
		if !isRead {
			var err error
			if head, _, err = acceptedLineageTable.Get(reader, key); err != nil {
				return nil, err
			}
		}
		// The tablets of a backup are snapshots of different times, so a restore voids the accepted heads.
		if head.RestoreEpoch != restoreEpoch {
			head = storage.Lineage{RestoreEpoch: restoreEpoch}
		}
		if claim.Lineage.RestoreEpoch == restoreEpoch && claim.Lineage.Extends(head) {
			if next, hasChanged := claim.Lineage.AdvanceHead(head); hasChanged {
				putHead(key, next, next.MovedBytes-head.MovedBytes)
				head = next
			}
		}
		heads[claim.Tablet] = head
	}
	return heads, nil
}
