package rpc

// TestRollingUpgrade adds this file to package rpc, and renames the original method.

import (
	"restripe/internal/base/codec"
	"restripe/internal/base/release"
)

// AdvanceLevels turns the new format on when the process learns that its level is active.
func (credentials *Credentials) AdvanceLevels(levels release.Levels) error {
	err := credentials.advanceOriginalLevels(levels)
	if credentials.GetLevels().Active == release.MaxLevel {
		codec.HasChecksums.Store(true)
	}
	return err
}
