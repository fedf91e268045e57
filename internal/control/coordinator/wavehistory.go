package coordinator

import (
	"math"

	"restripe/internal/tablet"
	"restripe/internal/tablet/table"
)

// waveHistoryTable holds the last progress of each wave but the latest, by getWaveHistoryKey.
const waveHistoryTable table.Table[WaveProgress] = 0xb0

// MaxListedWaveCount is the number of waves whose progress is kept.
const MaxListedWaveCount = 1000

// ListWaves returns up to the requested number of waves, the latest first. An earlier wave that is still active in its
// record was superseded by the next at its EndedAt.
const ListWaves tablet.Method[int, []WaveProgress] = "coordinator.ListWaves"

// getWaveHistoryKey sorts later waves first.
func getWaveHistoryKey(waveID uint64) []byte { return table.AppendInteger(nil, math.MaxInt64-waveID) }

// archiveWave must precede the replacement of the latest wave.
func (editor mapEditor) archiveWave() error {
	if editor.Wave.ID == 0 {
		return nil
	}
	record, _, err := progressTable.Get(editor.transaction, nil)
	if err != nil {
		return err
	}
	record.Wave, record.CohortBacklogs = editor.Wave, nil
	if editor.Wave.IsActive() {
		record.EndedAt = editor.transaction.GetTime()
	}
	waveHistoryTable.Put(editor.transaction, getWaveHistoryKey(editor.Wave.ID), record)
	if editor.Wave.ID >= MaxListedWaveCount {
		waveHistoryTable.Delete(editor.transaction, getWaveHistoryKey(editor.Wave.ID+1-MaxListedWaveCount))
	}
	return nil
}

func listWaves(reader tablet.Reader, store *mapStore, limit int) ([]WaveProgress, error) {
	loaded, err := store.loadMap(reader)
	if err != nil || loaded.Wave.ID == 0 {
		return nil, err
	}
	latest, err := readWaveProgress(reader, store)
	if err != nil || limit <= 1 {
		return []WaveProgress{latest}, err
	}
	waves := []WaveProgress{latest}
	rows, err := waveHistoryTable.List(reader, table.Span{}, limit-1)
	for _, row := range rows {
		waves = append(waves, row.Record)
	}
	return waves, err
}
