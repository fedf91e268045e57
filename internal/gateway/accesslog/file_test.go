package accesslog

import (
	"context"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"restripe/internal/config"
)

var testLine = strings.Repeat("x", 1023) + "\n"

func writeLines(t *testing.T, file *File, byteCount int) {
	for range byteCount / len(testLine) {
		_, err := file.Write([]byte(testLine))
		require.NoError(t, err)
	}
}

func closeFile(t *testing.T, file *File) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	file.FlushUntilDone(ctx)
}

func TestFullBufferDropsWholeLines(t *testing.T) {
	path := filepath.Join(t.TempDir(), "access.jsonl")
	file, err := Open(path, 1<<30)
	require.NoError(t, err)
	writeLines(t, file, maxBufferSize+10*len(testLine))
	require.Equal(t, 10, file.droppedCount)
	closeFile(t, file)
	info, err := os.Stat(path)
	require.NoError(t, err)
	require.EqualValues(t, maxBufferSize, info.Size())
	require.EqualValues(t, 0o600, info.Mode())
}

func TestRotationBoundsDiskUse(t *testing.T) {
	directory := t.TempDir()
	file, err := Open(filepath.Join(directory, "access.jsonl"), config.MinAccessLogSize)
	require.NoError(t, err)
	for range 5 {
		writeLines(t, file, maxBufferSize*3/4)
		require.NoError(t, file.flushLines())
	}
	closeFile(t, file)
	// Old files are deleted in the background.
	require.Eventually(t, func() bool {
		entries, err := os.ReadDir(directory)
		return err == nil && len(entries) == 2
	}, time.Minute, time.Millisecond)
}

func TestOpenReportsUnusablePath(t *testing.T) {
	_, err := Open(filepath.Join(os.DevNull, "access.jsonl"), 0)
	require.ErrorContains(t, err, "open access log")
}
