package drivestats

import (
	"archive/zip"
	"compress/gzip"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
)

// ReadPath adds a CSV file, which gzip may have compressed, or all of them in a directory tree or a .zip archive.
// An error names the file.
func (collector *Collector) ReadPath(ctx context.Context, path string) error {
	information, err := os.Stat(path)
	if err != nil {
		return err
	}
	previousCount := collector.fileCount
	if information.IsDir() {
		err = collector.readDirectory(ctx, path)
	} else {
		err = collector.readFile(ctx, path)
	}
	if err == nil && collector.fileCount == previousCount {
		return fmt.Errorf("%s contains no .csv file", path)
	}
	return err
}

func (collector *Collector) readDirectory(ctx context.Context, directory string) error {
	return fs.WalkDir(os.DirFS(directory), ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil {
			return fmt.Errorf("%s: %w", directory, err)
		}
		if entry.IsDir() {
			return nil
		}
		path := filepath.Join(directory, name)
		return collector.readMember(path, func() error { return collector.readFile(ctx, path) })
	})
}

func (collector *Collector) readFile(ctx context.Context, path string) error {
	if hasExtension(path, ".zip") {
		return collector.readArchive(ctx, path)
	}
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	return addPath(path, collector.readStream(ctx, file, path))
}

// readArchive does not use the archive as an fs.FS, which refuses names that have backslashes or are not UTF-8.
func (collector *Collector) readArchive(ctx context.Context, archivePath string) error {
	archive, err := zip.OpenReader(archivePath)
	if err != nil {
		return addPath(archivePath, err)
	}
	defer archive.Close()
	for _, member := range archive.File {
		path := archivePath + "/" + strings.ReplaceAll(member.Name, `\`, "/")
		if strings.HasSuffix(path, "/") {
			continue
		}
		err := collector.readMember(path, func() error { return addPath(path, collector.readArchiveFile(ctx, member)) })
		if err != nil {
			return err
		}
	}
	return nil
}

func (collector *Collector) readArchiveFile(ctx context.Context, member *zip.File) error {
	if hasExtension(member.Name, ".zip") {
		return errors.New("an archive within an archive is not read: extract it")
	}
	file, err := member.Open()
	if err != nil {
		return err
	}
	defer file.Close()
	return collector.readStream(ctx, file, member.Name)
}

// readMember calls read for a file of a directory or an archive. Its content decides whether it is data: a file
// without the header is added to IgnoredPaths, unless its name says that it is CSV.
func (collector *Collector) readMember(path string, read func() error) error {
	name := strings.ToLower(filepath.Base(path))
	// macOS and LibreOffice create these beside the user's files.
	if strings.HasPrefix(name, "._") || name == ".ds_store" || strings.HasPrefix(name, ".~lock.") {
		return nil
	}
	err := read()
	if errors.Is(err, errNoHeader) && !strings.Contains(name, ".csv") {
		collector.IgnoredPaths = append(collector.IgnoredPaths, path)
		return nil
	}
	return err
}

func (collector *Collector) readStream(ctx context.Context, input io.Reader, name string) error {
	if hasExtension(name, ".gz") {
		decompressed, err := gzip.NewReader(input)
		if err != nil {
			return err
		}
		input = decompressed
	}
	if err := collector.ReadCSV(ctx, input); err != nil {
		return err
	}
	collector.fileCount++
	return nil
}

func hasExtension(path, extension string) bool {
	return strings.EqualFold(filepath.Ext(path), extension)
}

func addPath(path string, err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%s: %w", path, err)
}
