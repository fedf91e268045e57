package server

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestUnreadableLineageFileIsRefused(t *testing.T) {
	for content, expectedError := range map[string]string{
		`{"format_version":3,"tokens":[1]}`: "/node/root-lineage.json has format 3, and this binary reads formats 1 to 2",
		`{"format_version":1,"tok`:          "read /node/root-lineage.json: ",
	} {
		directory := nodeDirectory{vfs.NewMem(), "/node"}
		require.NoError(t, directory.fileSystem.MkdirAll(directory.path, 0o700))
		require.NoError(t, directory.replaceFile(lineageFileName, []byte(content)))
		_, err := directory.loadLineageGuard()
		require.ErrorContains(t, err, expectedError)
	}
}
