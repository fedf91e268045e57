package metadata

import (
	"restripe/internal/tablet"
)

// TransferReason says why keys move.
type TransferReason string

// The reasons of a transfer.
const (
	SizeSplit TransferReason = "size"
	LoadSplit TransferReason = "load"
	Merge     TransferReason = "merge"
	// Conversion collects the first keys of a hashed range from each of its tablets in turn.
	Conversion TransferReason = "conversion"
)

// Transfer moves the records of Keys from Source to Destination, in batches and in key order. Their contents stay.
type Transfer struct {
	Keys        KeyRange       `cbor:"1,keyasint"`
	Source      tablet.ID      `cbor:"2,keyasint"`
	Destination tablet.ID      `cbor:"3,keyasint"`
	Reason      TransferReason `cbor:"4,keyasint"`
	// Boundary is the first key of Source's next batch.
	Boundary string `cbor:"5,keyasint,omitempty"`
	// IsSending means that Source may have begun that batch, which therefore must be finished.
	IsSending bool `cbor:"6,keyasint,omitempty"`
}
