package pebblefs

import (
	"encoding/binary"
	"errors"
	"io"
	"io/fs"
	"slices"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2/record"
	"github.com/cockroachdb/pebble/v2/vfs/atomicfs"
	"github.com/cockroachdb/pebble/v2/wal"

	"restripe/internal/base/errkind"
)

const (
	manifestMarkerName = "manifest"
	// A record of a manifest starts with these optional fields, in this order.
	comparerTag        = 1
	minUnflushedLogTag = 2
)

// VerifyFiles returns errkind.Corrupt if the database would open with a gap in its writes. A replica recovers from any
// prefix of its writes, but would serve a gap as current data. It must precede pebble.Open, which takes a damaged
// record for the end of its file, replays the later logs, and deletes the tables that it has no record of.
func (fileSystem *ChecksumFS) VerifyFiles() error {
	names, err := fileSystem.List(fileSystem.directory)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	manifestName, err := atomicfs.ReadMarker(fileSystem, fileSystem.directory, manifestMarkerName)
	switch {
	case err != nil:
		return err
	case manifestName == "" && slices.ContainsFunc(names, isDataFile):
		return errkind.Corrupt.Errorf(
			"the database has tables or write-ahead logs, but no file marker.%s.*", manifestMarkerName,
		)
	case manifestName == "":
		return fileSystem.verifyChecksums(names, func(string) bool { return false })
	case !slices.Contains(names, manifestName):
		return errkind.Corrupt.Errorf("%s is missing", manifestName)
	case hasForeignMarker(names, manifestName):
		return errkind.Corrupt.Errorf(
			"there are several files marker.%s.*, so one copy of the database was written over another",
			manifestMarkerName,
		)
	}
	minLogNumber, hasInvalidRecord, err := fileSystem.scanManifest(manifestName)
	if err != nil {
		return err
	}
	err = fileSystem.verifyChecksums(names, func(name string) bool {
		logNumber, _, isLog := wal.ParseLogFilename(name)
		return name == manifestName || isLog && logNumber >= minLogNumber
	})
	if _, hasChecksum := fileSystem.checksumNames.Load(manifestName); err == nil && hasInvalidRecord && !hasChecksum {
		return errkind.Corrupt.Errorf(
			"%s has an invalid record, and no checksum file shows that the record was never synced", manifestName,
		)
	}
	return err
}

func isDataFile(name string) bool {
	return strings.HasSuffix(name, tableSuffix) || strings.HasSuffix(name, logSuffix)
}

func isManifestMarker(name string) bool {
	return strings.HasPrefix(name, "marker."+manifestMarkerName+".")
}

// hasForeignMarker reports whether names has a second marker, and a log after the manifest that may belong to that
// marker's copy. A second marker alone is what a crash could leave before disk format 3, which added moveMarker.
func hasForeignMarker(names []string, manifestName string) bool {
	manifestNumber, _ := strconv.ParseUint(strings.TrimPrefix(manifestName, manifestPrefix), 10, 64)
	markerCount, hasLaterLog := 0, false
	for _, name := range names {
		if isManifestMarker(name) {
			markerCount++
		}
		logNumber, _, isLog := wal.ParseLogFilename(name)
		hasLaterLog = hasLaterLog || isLog && uint64(logNumber) > manifestNumber
	}
	return markerCount > 1 && hasLaterLog
}

// verifyChecksums verifies the checksums among names whose file satisfies isLive, and then removes the others.
func (fileSystem *ChecksumFS) verifyChecksums(names []string, isLive func(fileName string) bool) error {
	var obsoleteNames []string
	for _, name := range names {
		switch checksum, isChecksum := parseChecksumName(name); {
		case !isChecksum:
		case !isLive(checksum.fileName):
			obsoleteNames = append(obsoleteNames, name)
		case !slices.Contains(names, checksum.fileName):
			return errkind.Corrupt.Errorf("%s is missing", checksum.fileName)
		default:
			if err := fileSystem.verifyChecksum(checksum); err != nil {
				return err
			}
			fileSystem.checksumNames.Store(checksum.fileName, name)
		}
	}
	for _, name := range obsoleteNames {
		if err := fileSystem.Remove(fileSystem.getPath(name)); err != nil {
			return err
		}
	}
	return nil
}

func (fileSystem *ChecksumFS) verifyChecksum(expected prefixChecksum) error {
	file, err := fileSystem.Open(fileSystem.getPath(expected.fileName))
	if err != nil {
		return err
	}
	defer file.Close()
	actual := prefixChecksum{fileName: expected.fileName}
	switch _, err := io.Copy(&actual, io.LimitReader(file, expected.byteCount)); {
	case err != nil:
		return err
	case actual.byteCount < expected.byteCount:
		return errkind.Corrupt.Errorf(
			"%s has %d bytes, but %d were synced", expected.fileName, actual.byteCount, expected.byteCount,
		)
	case actual.crc != expected.crc:
		return errkind.Corrupt.Errorf(
			"the %d synced bytes of %s have the checksum %08x, not %08x", expected.byteCount, expected.fileName,
			actual.crc, expected.crc,
		)
	}
	return nil
}

// scanManifest reads the records up to the first invalid one, as Pebble does. minLogNumber is that of the oldest log
// that Pebble replays.
func (fileSystem *ChecksumFS) scanManifest(name string) (minLogNumber wal.NumWAL, hasInvalidRecord bool, err error) {
	file, err := fileSystem.Open(fileSystem.getPath(name))
	if err != nil {
		return 0, false, err
	}
	defer file.Close()
	for records := record.NewReader(file, 0); ; {
		var edit []byte
		reader, err := records.Next()
		if err == nil {
			edit, err = io.ReadAll(reader)
		}
		switch {
		case record.IsInvalidRecord(err):
			return minLogNumber, true, nil
		case errors.Is(err, io.EOF):
			return minLogNumber, false, nil
		case err != nil:
			return 0, false, err
		}
		minLogNumber = max(minLogNumber, decodeMinLogNumber(edit))
	}
}

// decodeMinLogNumber returns 0 unless the manifest record edit sets the oldest unflushed log. Pebble exports no
// decoder.
func decodeMinLogNumber(edit []byte) wal.NumWAL {
	if len(edit) > 0 && edit[0] == comparerTag {
		nameLength, byteCount := binary.Uvarint(edit[1:])
		edit = edit[1+max(byteCount, 0):]
		edit = edit[min(nameLength, uint64(len(edit))):]
	}
	if len(edit) == 0 || edit[0] != minUnflushedLogTag {
		return 0
	}
	number, _ := binary.Uvarint(edit[1:])
	return wal.NumWAL(number)
}
