package shardstore

import (
	"time"

	"restripe/internal/base/clock"
	"restripe/internal/base/timing"
)

// timedFileSystem registers each call in calls while it runs, so that a disk that hangs is found whichever operation
// meets it first.
type timedFileSystem struct {
	FileSystem
	calls     *clock.CallTracker
	durations timing.Histograms
}

func (fileSystem timedFileSystem) OpenDirectory(path string) (Directory, error) {
	directory, err := fileSystem.FileSystem.OpenDirectory(path)
	if err != nil {
		return nil, err
	}
	return timedDirectory{directory, fileSystem.calls, fileSystem.durations}, nil
}

type timedDirectory struct {
	directory Directory
	calls     *clock.CallTracker
	durations timing.Histograms
}

func (timed timedDirectory) OpenFile(name string, mode OpenMode) (File, error) {
	defer timed.calls.StartCall().Finish()
	file, err := timed.directory.OpenFile(name, mode)
	if err != nil {
		return nil, err
	}
	return timedFile{file, timed.calls, timed.durations}, nil
}

func (timed timedDirectory) ListFiles() ([]string, error) {
	defer timed.calls.StartCall().Finish()
	return timed.directory.ListFiles()
}

func (timed timedDirectory) RemoveFile(name string) error {
	defer timed.calls.StartCall().Finish()
	return timed.directory.RemoveFile(name)
}

func (timed timedDirectory) Sync() error {
	defer timed.calls.StartCall().Finish()
	return timed.directory.Sync()
}

func (timed timedDirectory) GetDiskSpace() (DiskSpace, error) {
	defer timed.calls.StartCall().Finish()
	return timed.directory.GetDiskSpace()
}

func (timed timedDirectory) IsDetached() bool {
	defer timed.calls.StartCall().Finish()
	return timed.directory.IsDetached()
}

func (timed timedDirectory) IsRotational() bool { return timed.directory.IsRotational() }

func (timed timedDirectory) Close() error {
	defer timed.calls.StartCall().Finish()
	return timed.directory.Close()
}

type timedFile struct {
	file      File
	calls     *clock.CallTracker
	durations timing.Histograms
}

func (timed timedFile) ReadVectors(vectors [][]byte, offset int64) (int, error) {
	defer timed.calls.StartCall().Finish()
	defer timed.durations.AddTimeSince("read", time.Now())
	return timed.file.ReadVectors(vectors, offset)
}

func (timed timedFile) WriteVectors(vectors [][]byte, offset int64) (int, error) {
	defer timed.calls.StartCall().Finish()
	defer timed.durations.AddTimeSince("write", time.Now())
	return timed.file.WriteVectors(vectors, offset)
}

func (timed timedFile) Sync() error {
	defer timed.calls.StartCall().Finish()
	defer timed.durations.AddTimeSince("sync", time.Now())
	return timed.file.Sync()
}

func (timed timedFile) WriteBack(offset, length int64) {
	defer timed.calls.StartCall().Finish()
	timed.file.WriteBack(offset, length)
}

func (timed timedFile) PunchHole(offset, length int64) error {
	defer timed.calls.StartCall().Finish()
	return timed.file.PunchHole(offset, length)
}

func (timed timedFile) SeekData(offset int64) (int64, error) {
	defer timed.calls.StartCall().Finish()
	return timed.file.SeekData(offset)
}

func (timed timedFile) SeekHole(offset int64) (int64, error) {
	defer timed.calls.StartCall().Finish()
	return timed.file.SeekHole(offset)
}

func (timed timedFile) IsWritten(offset, length int64) bool {
	defer timed.calls.StartCall().Finish()
	return timed.file.IsWritten(offset, length)
}

func (timed timedFile) DropCache(offset, length int64) {
	defer timed.calls.StartCall().Finish()
	timed.file.DropCache(offset, length)
}

func (timed timedFile) GetInfo() (FileInfo, error) {
	defer timed.calls.StartCall().Finish()
	return timed.file.GetInfo()
}

func (timed timedFile) IsDetached() (bool, error) {
	defer timed.calls.StartCall().Finish()
	return timed.file.IsDetached()
}

func (timed timedFile) CountPreallocatedBytes(sizeBytes int64) int64 {
	defer timed.calls.StartCall().Finish()
	return timed.file.CountPreallocatedBytes(sizeBytes)
}

func (timed timedFile) ReleasePreallocation() error {
	defer timed.calls.StartCall().Finish()
	return timed.file.ReleasePreallocation()
}

func (timed timedFile) Close() error {
	defer timed.calls.StartCall().Finish()
	return timed.file.Close()
}
