package tablet

// GetRestoreEpoch returns the restore epoch of the leader's replica.
func (leader *Leader) GetRestoreEpoch() uint32 { return leader.driver.host.getRestoreEpoch() }
