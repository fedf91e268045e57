package server

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"restripe/internal/storage"
)

const (
	lineageFileName      = "root-lineage.json"
	lineageFormatVersion = 2
)

// lineageFile holds the head of the latest root lineage that a storage node has seen.
type lineageFile struct {
	FormatVersion int      `json:"format_version"`
	RestoreEpoch  uint32   `json:"restore_epoch"`
	Tokens        []uint64 `json:"tokens"`
	// MovedBytes is absent in format 1.
	MovedBytes int64 `json:"moved_bytes"`
}

// loadLineageGuard starts from the empty lineage if the directory has no lineage file.
func (directory nodeDirectory) loadLineageGuard() (*storage.LineageGuard, error) {
	path := filepath.Join(directory.path, lineageFileName)
	var loaded lineageFile
	encoded, err := directory.readFile(lineageFileName)
	if err == nil {
		err = json.Unmarshal(encoded, &loaded)
	}
	switch {
	case errors.Is(err, fs.ErrNotExist):
	case err != nil:
		return nil, fmt.Errorf("read %s: %w", path, err)
	case loaded.FormatVersion < 1 || loaded.FormatVersion > lineageFormatVersion:
		return nil, fmt.Errorf("%s has format %d, and this binary reads formats 1 to %d", path, loaded.FormatVersion, lineageFormatVersion)
	}
	head := storage.Lineage{RestoreEpoch: loaded.RestoreEpoch, Tokens: loaded.Tokens, MovedBytes: loaded.MovedBytes}
	return storage.NewLineageGuard(head, directory.saveLineage), nil
}

func (directory nodeDirectory) saveLineage(head storage.Lineage) error {
	encoded, err := json.Marshal(lineageFile{FormatVersion: lineageFormatVersion, RestoreEpoch: head.RestoreEpoch, Tokens: head.Tokens, MovedBytes: head.MovedBytes})
	if err != nil {
		return err
	}
	return directory.replaceFile(lineageFileName, encoded)
}
