package server

import (
	"bytes"
	"fmt"
	"math"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"restripe/internal/base/errkind"
	"restripe/internal/base/statefile"
	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/cluster/access"
	"restripe/internal/rpc"
	"restripe/internal/rpc/rpctest"
	"restripe/internal/storage"
)

func TestUnreadableLineageFileIsRefused(t *testing.T) {
	for content, expectedError := range map[string]string{
		`{"format_version":4,"tokens":[1]}`: "/node/root-lineage.json has format 4, and this binary reads formats 1 " +
			"to 3",
		`{"format_version":1,"tok`: "read /node/root-lineage.json: ",
	} {
		directory := nodeDirectory{vfs.NewMem(), "/node"}
		require.NoError(t, directory.fileSystem.MkdirAll(directory.path, 0o700))
		require.NoError(t, directory.replaceFile(lineageFileName, []byte(content)))
		_, err := directory.loadLineageGuard()
		require.ErrorContains(t, err, expectedError)
	}
}

func TestFlippedBitDoesNotChangeTheLoadedLineage(t *testing.T) {
	directory := nodeDirectory{vfs.NewMem(), "/node"}
	require.NoError(t, directory.fileSystem.MkdirAll(directory.path, 0o700))
	expected := storage.Lineage{RestoreEpoch: 2, Tokens: []uint64{1234567}, MovedBytes: 4096}
	require.NoError(t, directory.saveLineage(expected))
	loaded, err := directory.loadLineage()
	require.NoError(t, err)
	require.Equal(t, expected, loaded)
	encoded, err := directory.readFile(lineageFileName)
	require.NoError(t, err)
	for bitIndex := range 8 * len(encoded) {
		corrupted := slices.Clone(encoded)
		corrupted[bitIndex/8] ^= 1 << (bitIndex % 8)
		require.NoError(t, directory.replaceFile(lineageFileName, corrupted))
		if loaded, err := directory.loadLineage(); err == nil {
			require.Equal(t, expected, loaded, "%s", corrupted)
		}
	}
}

// F1331.
func TestProtectionRecordIsStoredOnAFullDisk(t *testing.T) {
	path, credentials := t.TempDir(), rpctest.NewCredentials(t)
	var isFull, mayGrow bool
	directory := nodeDirectory{errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		isAppend := operation.Kind == errorfs.OpFileWriteAt && operation.Offset > 0
		if isFull && (operation.Kind == errorfs.OpFileWrite || isAppend && !mayGrow) {
			return syscall.ENOSPC
		}
		return nil
	})), path}
	storeAndReload := func(rack string) (string, error) {
		var file, reloaded protectionFile
		require.NoError(t, file.loadRecord(directory, credentials))
		_, err := file.storeRecord(t.Context(), cluster.ProtectionRecord{Labels: cluster.NodeLabels{Rack: rack}})
		require.NoError(t, reloaded.loadRecord(directory, credentials))
		return reloaded.getRecord().Labels.Rack, err
	}
	for index, rack := range []string{"first", "a longer name", "short"} {
		isFull, mayGrow = index > 0, true
		stored, err := storeAndReload(rack)
		require.NoError(t, err)
		require.Equal(t, rack, stored)
	}
	mayGrow = false
	longName := strings.Repeat("r", 8<<10)
	stored, err := storeAndReload(longName)
	require.NoError(t, err)
	require.Equal(t, longName, stored)
	require.NoFileExists(t, filepath.Join(path, protectionFormat.FileName+statefile.TemporarySuffix))
	stored, err = storeAndReload(strings.Repeat("r", 2*protectionFormat.SpareBytes))
	require.ErrorIs(t, err, syscall.ENOSPC)
	require.Equal(t, longName, stored)
}

// F1606.
func TestSpareBytesHoldAFullRestrictionLogAndRevokedSerials(t *testing.T) {
	const subjectLength, serialCount = 128, 400
	require.Error(t, access.ValidateKeyPair(strings.Repeat("k", subjectLength+1), "secret-key"))
	var record cluster.ProtectionRecord
	record.Restrictions.ChangeCount = math.MaxUint64 / 10 * 9
	empty, err := protectionFormat.Encode(record)
	require.NoError(t, err)
	for index := 0; record.Restrictions.DroppedNumber == 0; index++ {
		record.Restrictions = record.Restrictions.AddEntry(cluster.KeyRevocation, fmt.Sprintf("%0*d", subjectLength, index))
	}
	for index := range serialCount {
		record.RevokedSerials = record.RevokedSerials.AddSerials(rpc.SerialNumber(fmt.Sprintf("f%031x", index)))
	}
	full, err := protectionFormat.Encode(record)
	require.NoError(t, err)
	require.LessOrEqual(t, len(full)-len(empty), protectionFormat.SpareBytes)
}

func TestRootFileRefusesCorruptionAndUnknownFormats(t *testing.T) {
	content := rootFileContent{FormatVersion: rootFormatVersion, Witnesses: []topology.Peer{{ID: 1, Address: "a:1"}}}
	encoded := encodeRootFile(content)
	decoded, err := decodeRootFile(encoded)
	require.NoError(t, err)
	require.Equal(t, content.Witnesses, decoded.Witnesses)
	for offset := range encoded {
		flipped := bytes.Clone(encoded)
		flipped[offset] ^= 1
		for _, damaged := range [][]byte{flipped, encoded[:offset]} {
			_, err = decodeRootFile(damaged)
			require.ErrorIs(t, err, errkind.Corrupt)
		}
	}
	_, err = decodeRootFile(encodeRootFile(rootFileContent{FormatVersion: 2}))
	require.ErrorContains(t, err, "has format 2")
}
