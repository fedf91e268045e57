package metadata

import (
	"restripe/internal/tablet"
)

// keyTables lists, in ascending order, the tables whose keys begin with newObjectKey. Their records move with their key.
var keyTables = []byte{byte(historyTable), byte(objectTable), byte(uploadTable), byte(nullTable)}

// prepareExport runs in the transaction in which a source gives up the records [start, end) of all keyTables.
func prepareExport(_ *tablet.Transaction, _, _ []byte) error { return nil }

// rehomeRecord returns a record of keyTables as another tablet than source stores it.
func rehomeRecord(record tablet.Record, _ tablet.ID) (tablet.Record, error) { return record, nil }

// checkTransfersAllowed runs in the root's transaction that begins a batch.
func checkTransfersAllowed(_ *tablet.Transaction) error { return nil }
