package coordinator

import (
	"context"

	"restripe/internal/control/controller"
	"restripe/internal/storage"
	"restripe/internal/tablet"
	"restripe/internal/tablet/table"
)

// acceptedLineageTable holds, by tablet ID, the head of the last lineage that the root has accepted. It is not part of the map.
const acceptedLineageTable table.Table[storage.Lineage] = 'J'

// readRootLineage fails with ErrNotInitialized if the root has no configuration.
func (service *Service) readRootLineage(reader tablet.Reader) (storage.Lineage, error) {
	loaded, err := service.loadSnapshot(reader)
	if err != nil {
		return storage.Lineage{}, err
	}
	return controller.ReadLineage(reader, loaded.Restore.Epoch)
}

// confirmLineages is a single read unless a claim has a new token.
func (service *Service) confirmLineages(
	ctx context.Context, leader *tablet.Leader, _ tablet.RequestID, claims []controller.LineageClaim,
) (controller.LineageConfirmation, error) {
	hasNewHead := false
	confirmation, err := tablet.View(ctx, leader, func(reader tablet.Reader) (controller.LineageConfirmation, error) {
		rootLineage, err := service.readRootLineage(reader)
		if err != nil {
			return controller.LineageConfirmation{}, err
		}
		heads, err := acceptClaims(reader, rootLineage.RestoreEpoch, claims, func([]byte, storage.Lineage) { hasNewHead = true })
		return controller.LineageConfirmation{RootLineage: rootLineage, Heads: heads}, err
	})
	if err != nil || !hasNewHead {
		return confirmation, err
	}
	confirmation.Heads, err = tablet.Update(ctx, leader, tablet.RequestID{}, "", func(transaction *tablet.Transaction) (map[tablet.ID]storage.Lineage, error) {
		return acceptClaims(transaction, confirmation.RootLineage.RestoreEpoch, claims, func(key []byte, head storage.Lineage) {
			acceptedLineageTable.Put(transaction, key, head)
		})
	})
	return confirmation, err
}

// acceptClaims returns the head of each claim's tablet after the claims, and calls putHead for each change of a head.
func acceptClaims(
	reader tablet.Reader, restoreEpoch uint32, claims []controller.LineageClaim, putHead func(key []byte, head storage.Lineage),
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
		if claim.Lineage.RestoreEpoch == restoreEpoch && claim.Lineage.Extends(head) && !claim.Lineage.HasSameHead(head) {
			head = claim.Lineage.GetHead()
			putHead(key, head)
		}
		heads[claim.Tablet] = head
	}
	return heads, nil
}
