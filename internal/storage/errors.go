package storage

import (
	"fmt"

	"restripe/internal/base/errkind"
	"restripe/internal/shard"
)

// CorruptSourceError attributes a checksum failure to a source shard.
type CorruptSourceError struct {
	Shard shard.ID
	// LacksAllBlocks means that no block of the read is intact. Only the reads of a repair check that.
	LacksAllBlocks bool
	// CorruptBlocks is empty unless that check has found any.
	CorruptBlocks shard.Ranges
}

// NewReport returns the response that carries the error.
func (e *CorruptSourceError) NewReport() SourceReport {
	return SourceReport{Corrupt: &e.Shard, LacksAllBlocks: e.LacksAllBlocks, CorruptBlocks: e.CorruptBlocks}
}

func (e *CorruptSourceError) Error() string {
	return "shard " + e.Shard.String() + " is corrupt or incomplete"
}
func (e *CorruptSourceError) Unwrap() error { return errkind.Corrupt }

// StaleWriteError refuses a write that would create a file, and whose Location.Generation is below RequiredGeneration.
type StaleWriteError struct{ RequiredGeneration uint64 }

func (e *StaleWriteError) Error() string {
	return fmt.Sprintf("a write that precedes generation %d of the node cannot create a shard file", e.RequiredGeneration)
}

func (e *StaleWriteError) Unwrap() error { return errkind.Conflict }

// GetError returns a StaleWriteError, a CorruptSourceError or nil.
func (report SourceReport) GetError() error {
	if report.RequiredGeneration != 0 {
		return &StaleWriteError{report.RequiredGeneration}
	}
	if report.Corrupt == nil {
		return nil
	}
	return &CorruptSourceError{*report.Corrupt, report.LacksAllBlocks, report.CorruptBlocks}
}
