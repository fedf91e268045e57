package server

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"path/filepath"

	"restripe/internal/storage"
	"restripe/internal/storage/shardservice"
)

const (
	lineageFileName      = "root-lineage.json"
	lineageFormatVersion = 3
)

// lineageFile holds the head of the latest root lineage that a storage node has seen.
type lineageFile struct {
	FormatVersion int      `json:"format_version"`
	RestoreEpoch  uint32   `json:"restore_epoch"`
	Tokens        []uint64 `json:"tokens"`
	// MovedBytes is absent in format 1.
	MovedBytes int64 `json:"moved_bytes"`
	// Checksum is absent in formats 1 and 2.
	Checksum uint32 `json:"checksum"`
}

// computeChecksum returns the CRC-32 of the epoch, the moved bytes and the tokens, each as 8 big-endian bytes.
func (file lineageFile) computeChecksum() uint32 {
	var encoded []byte
	for _, value := range append([]uint64{uint64(file.RestoreEpoch), uint64(file.MovedBytes)}, file.Tokens...) {
		encoded = binary.BigEndian.AppendUint64(encoded, value)
	}
	return crc32.ChecksumIEEE(encoded)
}

func (directory nodeDirectory) loadLineageGuard() (*shardservice.LineageGuard, error) {
	head, err := directory.loadLineage()
	return shardservice.NewLineageGuard(head, directory.saveLineage), err
}

// loadLineage returns the empty lineage if the directory has no lineage file.
func (directory nodeDirectory) loadLineage() (storage.Lineage, error) {
	path := filepath.Join(directory.path, lineageFileName)
	var loaded lineageFile
	encoded, err := directory.readFile(lineageFileName)
	if err == nil {
		err = json.Unmarshal(encoded, &loaded)
	}
	switch {
	case errors.Is(err, fs.ErrNotExist):
	case err != nil:
		return storage.Lineage{}, fmt.Errorf("read %s: %w", path, err)
	case loaded.FormatVersion < 1 || loaded.FormatVersion > lineageFormatVersion:
		return storage.Lineage{}, fmt.Errorf("%s has format %d, and this binary reads formats 1 to %d", path,
			loaded.FormatVersion, lineageFormatVersion)
	case loaded.FormatVersion == lineageFormatVersion && loaded.Checksum != loaded.computeChecksum():
		return storage.Lineage{}, fmt.Errorf("%s has a wrong checksum: delete the file while the other nodes serve, "+
			"and start this node again", path)
	}
	return storage.Lineage{RestoreEpoch: loaded.RestoreEpoch, Tokens: loaded.Tokens, MovedBytes: loaded.MovedBytes}, nil
}

func (directory nodeDirectory) saveLineage(head storage.Lineage) error {
	file := lineageFile{
		FormatVersion: lineageFormatVersion, RestoreEpoch: head.RestoreEpoch, Tokens: head.Tokens,
		MovedBytes: head.MovedBytes,
	}
	file.Checksum = file.computeChecksum()
	encoded, err := json.Marshal(file)
	if err != nil {
		return err
	}
	return directory.replaceFile(lineageFileName, encoded)
}
