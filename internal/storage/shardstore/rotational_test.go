package shardstore

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRotationalFlagComesFromDiskOfDevice(t *testing.T) {
	for _, test := range []struct {
		disk, partition, flag string
		expected              bool
	}{
		{"ata1/block/sda", "", "1\n", true},
		{"ata1/block/sda", "sda1", "1\n", true},
		{"nvme/nvme0n1", "nvme0n1p1", "0\n", false},
		{"virtio1/block/vda", "", "1\n", false},
	} {
		diskPath, linkPath := filepath.Join(t.TempDir(), test.disk), filepath.Join(t.TempDir(), "8:0")
		require.False(t, isRotationalDevice(linkPath))
		for _, name := range []string{"queue", test.partition} {
			require.NoError(t, os.MkdirAll(filepath.Join(diskPath, name), 0o700))
		}
		require.NoError(t, os.WriteFile(filepath.Join(diskPath, "queue", "rotational"), []byte(test.flag), 0o600))
		require.NoError(t, os.Symlink(filepath.Join(diskPath, test.partition), linkPath))
		require.Equal(t, test.expected, isRotationalDevice(linkPath), test.disk)
	}
}
