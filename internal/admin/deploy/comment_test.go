package deploy

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCommentStartsOnlyAtStartOfField(t *testing.T) {
	hosts, err := ParseHosts("#a\nb disks=/mnt/d#1,/mnt/d#2 rack=r1 #two disks\nc\t# rack=r2")
	require.NoError(t, err)
	require.Len(t, hosts, 2)
	require.Len(t, hosts[0].Disks, 2)
	require.Equal(t, "r1", hosts[0].Rack)
	require.Equal(t, Host{Name: "c"}, hosts[1])

	_, err = ParseHosts("a#b")
	require.ErrorContains(t, err, `invalid host "a#b"`)
}
