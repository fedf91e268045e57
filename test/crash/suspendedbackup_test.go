package crash

import (
	"context"
	"fmt"
	"path/filepath"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/erasure"
	"restripe/internal/metadata"
	"restripe/internal/tablet"
)

// hookContext calls onValue in each lookup. Every call to a node begins with a lookup of its class.
type hookContext struct {
	context.Context
	onValue func()
}

func (ctx hookContext) Value(key any) any {
	ctx.onValue()
	return ctx.Context.Value(key)
}

func TestBackupThatIsSuspendedBeforeItsLastExportFailsAfterARestore(t *testing.T) {
	c := startCluster(t, newClusterOptions(erasure.Nested, wideProfile))
	earlierDirectory, directory := c.backUpMetadata(), filepath.Join(t.TempDir(), "backup")
	suspended, result := make(chan struct{}), make(chan error, 1)
	restoreCtx, resumeBackup := context.WithCancel(t.Context())
	defer resumeBackup()
	reportSuspension := sync.OnceFunc(func() { close(suspended) })
	// A backup creates the file of the root directly before its last export.
	backupCtx := hookContext{t.Context(), func() {
		if paths, _ := filepath.Glob(filepath.Join(directory, fmt.Sprintf("tablet-%d.*", metadata.RootTablet))); len(paths) > 0 {
			reportSuspension()
			<-restoreCtx.Done()
		}
	}}
	pinned := c.newPinnedAdmin()
	go func() {
		_, err := pinned.BackUpMetadata(backupCtx, directory)
		result <- err
	}()
	select {
	case <-suspended:
	case err := <-result:
		t.Fatalf("the backup has ended without a suspension: %v", err)
	}

	c.wipeMetadata()
	c.restoreMetadata(earlierDirectory)
	resumeBackup()
	require.ErrorIs(t, <-result, tablet.ErrOtherRestoreEpoch)
	require.NoDirExists(t, directory)
}
