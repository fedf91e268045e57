package server

import (
	"errors"
	"io"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// nodeDirectory is the directory that holds all of a node's state.
type nodeDirectory struct {
	fileSystem vfs.FS
	path       string
}

func (directory nodeDirectory) readFile(name string) ([]byte, error) {
	file, err := directory.fileSystem.Open(filepath.Join(directory.path, name))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return io.ReadAll(file)
}

// replaceFile writes a file atomically and durably.
func (directory nodeDirectory) replaceFile(name string, content []byte) error {
	path := filepath.Join(directory.path, name)
	temporaryPath := path + ".tmp"
	file, err := directory.fileSystem.Create(temporaryPath, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.Write(content)
	if err = errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	if err := directory.fileSystem.Rename(temporaryPath, path); err != nil {
		return err
	}
	return directory.syncEntries()
}

// syncEntries makes the directory's entries durable, and its own entry in its parent.
func (directory nodeDirectory) syncEntries() error {
	for _, path := range []string{directory.path, filepath.Dir(directory.path)} {
		opened, err := directory.fileSystem.OpenDir(path)
		if err != nil {
			return err
		}
		if err := errors.Join(opened.Sync(), opened.Close()); err != nil {
			return err
		}
	}
	return nil
}
