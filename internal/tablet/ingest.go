package tablet

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"restripe/internal/tablet/pebblefs"
)

// tableFileCount numbers the tableFiles of this process.
var tableFileCount atomic.Uint64

// tableFile is a sorted table that Pebble can ingest, which bypasses the write-ahead log and the compactions.
type tableFile struct {
	*sstable.Writer
	fileSystem vfs.FS
	path       string
}

// createTableFile uses a name that Pebble deletes when it opens directory.
func createTableFile(fileSystem vfs.FS, directory string) (*tableFile, error) {
	path := fileSystem.PathJoin(directory, fmt.Sprintf("temporary.%06d.dbtmp", tableFileCount.Add(1)))
	file, err := fileSystem.Create(path, pebblefs.CompactionCategory)
	if err != nil {
		return nil, err
	}
	options := newPebbleOptions()
	options.EnsureDefaults()
	writerOptions := options.MakeWriterOptions(len(options.Levels)-1, options.FormatMajorVersion.MaxTableFormat())
	return &tableFile{sstable.NewWriter(objstorageprovider.NewFileWritable(file), writerOptions), fileSystem, path}, nil
}

// ingestInto syncs the table and moves it into database. After an error the file is deleted.
func (table *tableFile) ingestInto(ctx context.Context, database *pebble.DB) error {
	err := table.Close()
	if err == nil {
		err = database.Ingest(ctx, []string{table.path})
	}
	if err != nil {
		return errors.Join(err, table.fileSystem.Remove(table.path))
	}
	return nil
}

// discardTable deletes a table that ingestInto has not been called on.
func (table *tableFile) discardTable() error {
	_ = table.Close()
	return table.fileSystem.Remove(table.path)
}
