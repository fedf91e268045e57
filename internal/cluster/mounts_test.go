package cluster

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFindHidingMountPoint(t *testing.T) {
	for _, test := range []struct {
		former, current []string
		expected        string
	}{
		{[]string{"/"}, []string{"/mnt/a/"}, "/mnt/a/"},
		{[]string{"/mnt/a/"}, []string{"/mnt/a/", "/mnt/a/shards/"}, "/mnt/a/shards/"},
		{[]string{"/mnt/a/", "/"}, []string{"/mnt/a/", "/flash/"}, "/flash/"},
		{[]string{"/mnt/a/", "/"}, []string{"/mnt/a/", "/"}, ""},
		{[]string{"/mnt/a/"}, []string{"/"}, ""},
		{nil, []string{"/mnt/a/"}, ""},
	} {
		former := Mounts{"/mnt/a", test.former}
		mountPoint, _ := former.FindHidingMountPoint(Mounts{"/mnt/a", test.current})
		require.Equal(t, test.expected, mountPoint, test)
		_, isHidden := former.FindHidingMountPoint(Mounts{"/mnt/b", test.current})
		require.False(t, isHidden)
		mountPoint, _ = Mounts{"/mnt/a", test.current}.FindMissingMountPoint(former)
		require.Equal(t, test.expected, mountPoint, test)
	}
}
