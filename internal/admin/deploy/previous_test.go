package deploy

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/config"
)

func newRackHosts(rackSizes ...int) (hosts []Host) {
	for rack, size := range rackSizes {
		for range size {
			hosts = append(hosts, Host{Name: fmt.Sprint("host", len(hosts)), Rack: fmt.Sprint("r", rack)})
		}
	}
	return hosts
}

func TestGatewaysAreInDistinctRacksAlsoAfterTheirHostsLeave(t *testing.T) {
	directory, hosts := t.TempDir(), newRackHosts(6, 3, 3, 3, 3, 3)
	for range 2 {
		nodes, err := WriteFiles(directory, hosts, NewDefaultOptions())
		require.NoError(t, err)
		require.Len(t, slices.Compact(listRacksWithRole(nodes, config.RoleGateway)), 3)
		for _, node := range nodes {
			hosts = slices.DeleteFunc(hosts, func(host Host) bool {
				return node.Name == host.getNodeName(0) && node.S3Address != ""
			})
		}
	}
}

func TestDisksKeepTheirNodesAndRemovedOnesLeaveNoFile(t *testing.T) {
	directory := t.TempDir()
	deployDisks := func(disks ...string) (descriptions []string) {
		_, err := WriteFiles(directory, []Host{{Name: "h", Disks: disks}}, NewDefaultOptions())
		require.NoError(t, err)
		paths, err := filepath.Glob(filepath.Join(directory, "hosts/h/*.yaml"))
		require.NoError(t, err)
		for _, path := range paths {
			node, err := config.LoadServer(path)
			require.NoError(t, err)
			descriptions = append(descriptions,
				fmt.Sprintf("%s %s %s %d", node.Name, node.Address, node.Directory, len(node.Roles)))
		}
		return descriptions
	}
	deployDisks("/a", "/b")
	require.Equal(t, []string{"h-0 h:7100 /a/ 3", "h-1 h:7101 /b 1", "h-2 h:7102 /c 1"}, deployDisks("/c", "/a/", "/b"))
	require.Equal(t, []string{"h-1 h:7100 /b 3"}, deployDisks("/b"))
	require.Equal(t, []string{"h-0 h:7101 /d 1", "h-1 h:7100 /b 3"}, deployDisks("/d", "/b"))
}

func TestRolesAreNotAssignedAgainWithoutTheEarlierFiles(t *testing.T) {
	directory := t.TempDir()
	_, err := WriteFiles(directory, newRackHosts(2, 2), NewDefaultOptions())
	require.NoError(t, err)
	require.NoError(t, os.RemoveAll(filepath.Join(directory, hostsSubdirectory)))
	_, err = WriteFiles(directory, newRackHosts(2, 2, 2), NewDefaultOptions())
	require.ErrorContains(t, err, "the earlier roles of host host0 are unknown")
}

func TestNodesKeepTheirNamesWhenAddressAndDiskOrderChange(t *testing.T) {
	t.Chdir(t.TempDir())
	deployLine := func(line string) (descriptions []string) {
		hosts, err := ParseHosts(line)
		require.NoError(t, err)
		nodes, err := WriteFiles("deployment", hosts, NewDefaultOptions())
		require.NoError(t, err)
		for _, node := range nodes {
			descriptions = append(descriptions,
				fmt.Sprintf("%s %s %s %s", node.Name, node.GetHost(), node.Address, node.Directory))
		}
		return descriptions
	}
	require.Equal(t, []string{"h-0 h h:7100 data/a", "h-1 h h:7101 data/b"}, deployLine("h disks=data/a,data/b"))
	require.Equal(t, []string{"h-0 h 10.0.0.9:7100 data/a", "h-1 h 10.0.0.9:7101 data/b"},
		deployLine("h address=10.0.0.9 disks=data/b,data/a"))
	require.Equal(t, []string{"h-1 h [fd00::9]:7100 data/b"}, deployLine("h address=fd00::9 disks=data/b"))
}
