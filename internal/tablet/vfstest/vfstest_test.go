package vfstest

import (
	"errors"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestNestedOperationsDoNotDeadlockWithCrashClone(t *testing.T) {
	disk, results := CloneSafeFS{vfs.NewCrashableMem()}, make(chan error, 1)
	go func() {
		for t.Context().Err() == nil {
			CrashClone(disk.MemFS, vfs.CrashCloneCfg{})
		}
	}()
	runOperations := func() error {
		lock, err := disk.Lock("lock")
		if err != nil {
			return err
		}
		if err := errors.Join(lock.Close(), disk.Link("lock", "link")); err != nil {
			return err
		}
		file, err := disk.ReuseForWrite("link", "reused", vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		return errors.Join(file.Close(), disk.RemoveAll("reused"))
	}
	go func() {
		var err error
		for count := 0; count < 5000 && err == nil; count++ {
			err = runOperations()
		}
		results <- err
	}()
	select {
	case err := <-results:
		require.NoError(t, err)
	case <-time.After(time.Minute):
		t.Fatal("the operations have deadlocked")
	}
}
