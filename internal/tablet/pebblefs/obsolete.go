package pebblefs

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/batchrepr"
	"github.com/cockroachdb/pebble/v2/record"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/atomicfs"
	"github.com/cockroachdb/pebble/v2/wal"
)

// pebble.Open flushes the write-ahead logs before it deletes any file. This file lets a start on a full disk free
// space first.

// RemoveObsoleteLogs deletes the logs that Pebble has kept for reuse, and returns the others. It must follow
// VerifyFiles.
func (fileSystem *ChecksumFS) RemoveObsoleteLogs() (liveLogs wal.Logs, err error) {
	manifestName, err := atomicfs.ReadMarker(fileSystem, fileSystem.directory, manifestMarkerName)
	if errors.Is(err, fs.ErrNotExist) || err == nil && manifestName == "" {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	minLogNumber, _, err := fileSystem.scanManifest(manifestName)
	if err != nil {
		return nil, err
	}
	logs, err := wal.Scan(wal.Dir{FS: fileSystem, Dirname: fileSystem.directory})
	if err != nil {
		return nil, err
	}
	// A killed process may have left the record that makes these logs obsolete in the page cache.
	if err := fileSystem.syncFile(manifestName); err != nil {
		return nil, err
	}
	for _, log := range logs {
		if _, path := log.SegmentLocation(0); log.Num >= minLogNumber {
			liveLogs = append(liveLogs, log)
		} else if err := fileSystem.Remove(path); err != nil {
			return nil, err
		}
	}
	return liveLogs, nil
}

func (fileSystem *ChecksumFS) syncFile(name string) error {
	file, err := fileSystem.OpenReadWrite(fileSystem.getPath(name), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}

// listIngestedTables returns the names of the tables that only a record of logs refers to.
func listIngestedTables(logs wal.Logs) (names []string, err error) {
	for _, log := range logs {
		records := log.OpenForRead()
		for err == nil {
			var reader io.Reader
			var batch []byte
			if reader, _, err = records.NextRecord(); err == nil {
				batch, err = io.ReadAll(reader)
			}
			for writes := batchrepr.Read(batch); err == nil; {
				kind, key, _, isFound, readErr := writes.Next()
				if err = readErr; !isFound || kind != pebble.InternalKeyKindIngestSST && kind != pebble.InternalKeyKindExcise {
					break
				}
				if number, _ := binary.Uvarint(key); kind == pebble.InternalKeyKindIngestSST {
					names = append(names, formatTableName(number))
				}
			}
		}
		// VerifyFiles has checked the closed logs, and pebble.Open judges the end of the last.
		if errors.Is(err, io.EOF) || errors.Is(err, record.ErrUnexpectedEOF) {
			err = nil
		}
		if err = errors.Join(err, records.Close()); err != nil {
			return nil, err
		}
	}
	return names, nil
}

func formatTableName(number uint64) string { return fmt.Sprintf("%06d%s", number, tableSuffix) }

// FlushedFS shows Pebble a database without its write-ahead logs, which is the state of its last flush. Pebble can
// then delete and compact tables without the space for a flush. The caller must neither write a batch nor flush,
// because that would make the hidden logs obsolete.
type FlushedFS struct {
	*ChecksumFS
	// newLogs holds the empty log that pebble.Open creates. On the disk it would turn a torn end of the last hidden log
	// into a corruption.
	newLogs *vfs.MemFS
	// ingestedNames are the tables that Remove keeps, because the hidden logs refer to them.
	ingestedNames []string
	// lastLogNumber is that of the last hidden log.
	lastLogNumber wal.NumWAL
}

// NewFlushedFS takes the result of RemoveObsoleteLogs.
func NewFlushedFS(base *ChecksumFS, liveLogs wal.Logs) (*FlushedFS, error) {
	ingestedNames, err := listIngestedTables(liveLogs)
	fileSystem := &FlushedFS{ChecksumFS: base, newLogs: vfs.NewMem(), ingestedNames: ingestedNames}
	for _, log := range liveLogs {
		fileSystem.lastLogNumber = max(fileSystem.lastLogNumber, log.Num)
	}
	return fileSystem, err
}

// List adds a temporary file under lastLogNumber, so that Pebble reuses no hidden number.
func (fileSystem *FlushedFS) List(directory string) ([]string, error) {
	names, err := fileSystem.ChecksumFS.List(directory)
	names = slices.DeleteFunc(names, func(name string) bool { return strings.HasSuffix(name, logSuffix) })
	return append(names, fileSystem.getPlaceholderName()), err
}

func (fileSystem *FlushedFS) getPlaceholderName() string {
	return fmt.Sprintf("temporary.%06d.dbtmp", uint64(fileSystem.lastLogNumber))
}

func (fileSystem *FlushedFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if strings.HasSuffix(path, logSuffix) {
		return fileSystem.newLogs.Create(fileSystem.PathBase(path), category)
	}
	return fileSystem.ChecksumFS.Create(path, category)
}

func (fileSystem *FlushedFS) Remove(path string) error {
	name := fileSystem.PathBase(path)
	if name == fileSystem.getPlaceholderName() || slices.Contains(fileSystem.ingestedNames, name) {
		return nil
	}
	return fileSystem.ChecksumFS.Remove(path)
}

// RemoveUnusedTables deletes the output of unfinished flushes and compactions. database must be open on fileSystem,
// and read-only.
func (fileSystem *FlushedFS) RemoveUnusedTables(database *pebble.DB) error {
	levels, err := database.SSTables()
	if err != nil {
		return err
	}
	isUsed := map[string]bool{}
	for _, table := range slices.Concat(levels...) {
		isUsed[formatTableName(uint64(table.BackingSSTNum))] = true
	}
	names, err := fileSystem.List(fileSystem.directory)
	for _, name := range names {
		if strings.HasSuffix(name, ".dbtmp") || strings.HasSuffix(name, tableSuffix) && !isUsed[name] {
			err = errors.Join(err, fileSystem.Remove(fileSystem.getPath(name)))
		}
	}
	return err
}
