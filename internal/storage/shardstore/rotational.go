package shardstore

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/sys/unix"
)

func (directory osDirectory) IsRotational() bool {
	var status unix.Stat_t
	err := runSyscall(directory.File, "fstat", func(descriptor int) error { return unix.Fstat(descriptor, &status) })
	linkPath := fmt.Sprintf("/sys/dev/block/%d:%d", unix.Major(status.Dev), unix.Minor(status.Dev))
	return err == nil && isRotationalDevice(linkPath)
}

// isRotationalDevice takes a link to the directory of a disk or of a partition in sysfs.
func isRotationalDevice(linkPath string) bool {
	devicePath, err := filepath.EvalSymlinks(linkPath)
	// A virtio disk reports that it is rotational whatever stores it.
	if err != nil || strings.Contains(devicePath, "/virtio") {
		return false
	}
	for _, diskPath := range []string{devicePath, filepath.Dir(devicePath)} {
		if content, err := os.ReadFile(filepath.Join(diskPath, "queue", "rotational")); err == nil {
			return strings.TrimSpace(string(content)) == "1"
		}
	}
	return false
}
