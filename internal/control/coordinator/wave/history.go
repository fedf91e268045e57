package wave

import (
	"math"

	"restripe/internal/control/coordinator/mapstore"
	"restripe/internal/tablet"
	"restripe/internal/tablet/table"
)

// waveHistoryTable holds the last progress of each wave but the latest, by getWaveHistoryKey.
const waveHistoryTable table.Table[Progress] = 0xb0

// MaxListedCount is the number of waves whose progress is kept.
const MaxListedCount = 1000

// List returns up to the requested number of waves, the latest first. An earlier wave that is still active in its
// record was superseded by the next at its EndedAt.
const List tablet.Method[int, []Progress] = "coordinator.ListWaves"

// getWaveHistoryKey sorts later waves first.
func getWaveHistoryKey(waveID uint64) []byte { return table.AppendInteger(nil, math.MaxInt64-waveID) }

// archiveWave must precede the replacement of the latest wave.
func archiveWave(editor mapstore.Editor) error {
	if editor.Wave.ID == 0 {
		return nil
	}
	record, _, err := progressTable.Get(editor.Transaction, nil)
	if err != nil {
		return err
	}
	record.Wave, record.CohortBacklogs = editor.Wave, nil
	if editor.Wave.IsActive() {
		record.EndedAt = editor.Transaction.GetTime()
	}
	waveHistoryTable.Put(editor.Transaction, getWaveHistoryKey(editor.Wave.ID), record)
	if editor.Wave.ID >= MaxListedCount {
		waveHistoryTable.Delete(editor.Transaction, getWaveHistoryKey(editor.Wave.ID+1-MaxListedCount))
	}
	return nil
}

func listWaves(reader tablet.Reader, store *mapstore.Store, limit int) ([]Progress, error) {
	loaded, err := store.LoadMap(reader)
	if err != nil || loaded.Wave.ID == 0 {
		return nil, err
	}
	latest, err := ReadProgress(reader, store)
	if err != nil || limit <= 1 {
		return []Progress{latest}, err
	}
	waves := []Progress{latest}
	rows, err := waveHistoryTable.List(reader, table.Span{}, limit-1)
	for _, row := range rows {
		waves = append(waves, row.Record)
	}
	return waves, err
}
