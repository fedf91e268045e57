package tablet

import "restripe/internal/base/errkind"

// ErrOtherRestoreEpoch means that a request was meant for the tablets of another restore epoch, which have the same
// IDs.
const ErrOtherRestoreEpoch errkind.Kind = "other restore epoch"

// GetRestoreEpoch returns the restore epoch of the leader's replica.
func (leader *Leader) GetRestoreEpoch() uint32 { return leader.driver.host.getRestoreEpoch() }

// CheckRestoreEpoch returns ErrOtherRestoreEpoch unless epoch is that of the leader's replica.
func (leader *Leader) CheckRestoreEpoch(epoch uint32) error {
	return leader.driver.host.checkRestoreEpoch(epoch)
}

func (host *Host) checkRestoreEpoch(epoch uint32) error {
	if current := host.getRestoreEpoch(); epoch != current {
		return ErrOtherRestoreEpoch.Errorf(
			"the request is of restore epoch %d, and the metadata server is in epoch %d", epoch, current,
		)
	}
	return nil
}
