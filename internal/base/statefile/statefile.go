// Package statefile stores one small value in a versioned, checksummed JSON file that is replaced atomically.
//
// A file is one line:
//
//	{"format_version":2,"crc32c":123,"state":{...}}
//
// The checksum covers the file's name, its format version and the bytes of state.
package statefile

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"restripe/internal/base/errkind"
)

// TemporarySuffix ends the name of the file that an interrupted Save leaves behind.
const TemporarySuffix = ".tmp"

// ErrUnknownFormat marks a file whose format version this binary does not read.
var ErrUnknownFormat = errors.New("unknown format")

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// Format describes one kind of state file. State must have a JSON form.
type Format[State any] struct {
	FileName string
	// Version is the format version that Save writes and Load accepts.
	Version int
	// SpareBytes is the number of spaces that Save appends, so that Overwrite has the blocks for a larger state.
	SpareBytes int
	// DecodeReleased parses a file that an earlier release wrote without the envelope. version is its top-level
	// format_version, 0 if it has none, and always below Version. Nil refuses such files.
	DecodeReleased func(version int, content []byte) (State, error)
}

type envelope struct {
	FormatVersion int             `json:"format_version"`
	Checksum      *uint32         `json:"crc32c"`
	State         json.RawMessage `json:"state"`
}

func (format Format[State]) computeChecksum(encodedState []byte) uint32 {
	return crc32.Checksum(fmt.Appendf(nil, "%s\n%d\n%s", format.FileName, format.Version, encodedState),
		castagnoliTable)
}

// Encode returns the content of the file for state.
func (format Format[State]) Encode(state State) ([]byte, error) {
	encodedState, err := json.Marshal(state)
	if err != nil {
		return nil, err
	}
	checksum := format.computeChecksum(encodedState)
	content, err := json.Marshal(envelope{FormatVersion: format.Version, Checksum: &checksum, State: encodedState})
	return append(content, '\n'), err
}

// Decode reverses Encode. Its error is errkind.Corrupt, ErrUnknownFormat or that of DecodeReleased.
func (format Format[State]) Decode(content []byte) (State, error) {
	var state State
	var decoded envelope
	if err := json.Unmarshal(content, &decoded); err != nil {
		return state, errkind.Corrupt.Errorf("invalid content: %w", err)
	}
	hasEnvelope := decoded.Checksum != nil || decoded.State != nil
	switch {
	case !hasEnvelope && decoded.FormatVersion < format.Version && format.DecodeReleased != nil:
		return format.DecodeReleased(decoded.FormatVersion, content)
	case decoded.FormatVersion != format.Version:
		return state, fmt.Errorf("%w: the file has format %d, and this binary reads format %d",
			ErrUnknownFormat, decoded.FormatVersion, format.Version)
	case decoded.Checksum == nil || *decoded.Checksum != format.computeChecksum(decoded.State):
		return state, errkind.Corrupt.Errorf("checksum mismatch")
	}
	if err := json.Unmarshal(decoded.State, &state); err != nil {
		return state, errkind.Corrupt.Errorf("invalid state: %w", err)
	}
	return state, nil
}

// Load reads the file in directory. A missing file is fs.ErrNotExist. Every error names the path.
func (format Format[State]) Load(fileSystem vfs.FS, directory string) (State, error) {
	var state State
	path := filepath.Join(directory, format.FileName)
	file, err := fileSystem.Open(path)
	if err != nil {
		return state, err
	}
	defer file.Close()
	content, err := io.ReadAll(file)
	if err == nil {
		state, err = format.Decode(content)
	}
	if err != nil {
		return state, fmt.Errorf("read %s: %w", path, err)
	}
	return state, nil
}

// Save replaces the file in directory, which must exist, atomically and durably. Callers serialize the saves of one
// file. After an error, the file holds the old state or the new one.
func (format Format[State]) Save(fileSystem vfs.FS, directory string, state State) error {
	content, err := format.Encode(state)
	if err != nil {
		return err
	}
	path := filepath.Join(directory, format.FileName)
	file, err := fileSystem.Create(path+TemporarySuffix, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.Write(append(content, bytes.Repeat([]byte{' '}, format.SpareBytes)...))
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	if err := fileSystem.Rename(path+TemporarySuffix, path); err != nil {
		return err
	}
	return SyncDirectory(fileSystem, directory)
}

// Overwrite is Save for a full file system, where it succeeds if the blocks of the existing file can hold state. It is
// not atomic: a power loss can leave a file that is errkind.Corrupt.
func (format Format[State]) Overwrite(fileSystem vfs.FS, directory string, state State) error {
	content, err := format.Encode(state)
	if err != nil {
		return err
	}
	path := filepath.Join(directory, format.FileName)
	// A failed Save leaves the last free blocks in its temporary file.
	if err := fileSystem.Remove(path + TemporarySuffix); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	info, err := fileSystem.Stat(path)
	if err != nil {
		return err
	}
	file, err := fileSystem.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	// JSON permits trailing spaces, so the old state stays valid if the file cannot grow.
	size := max(len(content), int(info.Size()))
	padded := bytes.Repeat([]byte{' '}, size)
	if growth := padded[info.Size():]; len(growth) > 0 {
		_, err = file.WriteAt(growth, info.Size())
	}
	if err == nil {
		copy(padded, content)
		_, err = file.WriteAt(padded, 0)
	}
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	return SyncDirectory(fileSystem, directory)
}

// SyncDirectory makes the entries of directory durable, and its own entry in its parent. Call it before acting on a
// loaded state that must not revert: an earlier process may have failed between the rename and its sync.
func SyncDirectory(fileSystem vfs.FS, directory string) error {
	for _, path := range []string{directory, filepath.Dir(directory)} {
		opened, err := fileSystem.OpenDir(path)
		if err != nil {
			return err
		}
		if err := errors.Join(opened.Sync(), opened.Close()); err != nil {
			return err
		}
	}
	return nil
}
