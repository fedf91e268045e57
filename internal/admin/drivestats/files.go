package drivestats

import (
	"archive/zip"
	"context"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
)

// ReadPath adds a CSV file, or all .csv files in a directory tree or a .zip archive. An error names the file.
func (collector *Collector) ReadPath(ctx context.Context, path string) error {
	if strings.EqualFold(filepath.Ext(path), ".zip") {
		archive, err := zip.OpenReader(path)
		if err != nil {
			return fmt.Errorf("%s: %w", path, err)
		}
		defer archive.Close()
		return collector.readTree(ctx, archive, path)
	}
	if information, err := os.Stat(path); err == nil && information.IsDir() {
		return collector.readTree(ctx, os.DirFS(path), path)
	}
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	return collector.readAndCloseFile(ctx, file, path)
}

// readTree skips hidden files, such as the ._NAME.csv that macOS adds to an archive.
func (collector *Collector) readTree(ctx context.Context, tree fs.FS, rootPath string) error {
	fileCount := 0
	err := fs.WalkDir(tree, ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil {
			return fmt.Errorf("%s: %w", rootPath, err)
		}
		if entry.IsDir() || strings.HasPrefix(entry.Name(), ".") || !strings.EqualFold(filepath.Ext(name), ".csv") {
			return nil
		}
		file, err := tree.Open(name)
		if err != nil {
			return fmt.Errorf("%s: %w", rootPath, err)
		}
		fileCount++
		return collector.readAndCloseFile(ctx, file, filepath.Join(rootPath, name))
	})
	if err == nil && fileCount == 0 {
		return fmt.Errorf("%s contains no .csv file", rootPath)
	}
	return err
}

func (collector *Collector) readAndCloseFile(ctx context.Context, file fs.File, path string) error {
	defer file.Close()
	if err := collector.ReadCSV(ctx, file); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}
