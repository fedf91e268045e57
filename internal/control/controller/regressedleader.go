package controller

import (
	"context"

	"restripe/internal/base/errkind"
	"restripe/internal/control/fencing"
	"restripe/internal/control/replicaset"
	"restripe/internal/metadata"
	"restripe/internal/metadata/suspension"
	"restripe/internal/tablet"
)

// RecordClientCall makes the control work of this process yield to clients.
func (service *Service) RecordClientCall() { service.budget.RecordClientCall() }

// CheckLeader implements tablet.HostOptions.CheckLeader. It refuses the calls to an object tablet that lacks the
// membership which the root has recorded, because that tablet also lacks the writes since. The methods of a backup stay
// allowed.
func (service *Service) CheckLeader(ctx context.Context, leader *tablet.Leader, method string) error {
	id := leader.GetID()
	recordedIndex := service.cluster.GetMap().Tablets[id].MembershipIndex
	isBackupMethod := method == string(replicaset.GetMembership) || method == string(suspension.Update)
	if id == metadata.RootTablet || isBackupMethod || leader.GetMembership().Index >= recordedIndex {
		return nil
	}
	// If a successor has committed the recorded membership, this read fails, and the call moves to that successor.
	appliedIndex, err := tablet.View(ctx, leader, func(tablet.Reader) (uint64, error) {
		return leader.GetMembership().Index, nil
	})
	if err != nil || appliedIndex >= recordedIndex {
		return err
	}
	return errkind.Unavailable.Errorf("tablet %d has lost the change of its members at log index %d, and the writes since: %s", id, recordedIndex, fencing.RegressionRemedy)
}
