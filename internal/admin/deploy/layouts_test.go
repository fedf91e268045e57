package deploy

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/cluster"
	"restripe/internal/config"
)

// newMembers returns a FetchMembers for a cluster in which nodes are up.
func newMembers(nodes []config.Server) func() ([]cluster.Node, bool) {
	var members []cluster.Node
	for _, node := range nodes {
		member := cluster.Node{State: cluster.NodeUp}
		member.Name, member.Roles = node.Name, node.Roles
		members = append(members, member)
	}
	return func() ([]cluster.Node, bool) { return members, true }
}

// F1564, F1566.
func TestOriginalArgumentsUndoAMistakenRun(t *testing.T) {
	if testing.Short() {
		t.Skip("writes the files of about 500 runs")
	}
	const roles = "a roles=storage,metadata,gateway "
	mistakes := []string{
		roles + "disks=/b", roles + "disks=/x", roles + "disks=/x,/b,/y", roles + "disks=/c,/b,/a",
		"a roles=storage disks=/a,/b", "a roles=metadata disks=/a,/b", roles + "disks=/a metadata_disk=/b",
	}
	// The last list of each history has the original arguments.
	for _, history := range [][]string{
		{"disks=/a,/b"}, {"disks=/b", "disks=/a,/b"}, {"disks=/d,/b", "disks=/b", "disks=/a,/b"},
		{"disks=/a,/b", "disks=/a,/b metadata_disk=/ssd"},
	} {
		for index, mistake := range mistakes {
			deployment, original := newTestDeployment(t), ""
			for _, fields := range history {
				original = roles + fields + "\nb roles=metadata"
				deployment.loadNodes(original)
			}
			deployment.editFile("capacity", "capacity: 2TiB")
			expected := deployment.loadNodes(original)
			if index%2 == 0 {
				deployment.options.FetchMembers = newMembers(expected)
			}
			for _, mistakenRuns := range [][]string{{mistake}, {mistake, mistake, roles + "disks=/z"}, nil} {
				for _, list := range mistakenRuns {
					deployment.loadNodes(list + "\nb roles=metadata")
				}
				require.Equal(t, expected, deployment.loadNodes(original), "%q, then %q", history, mistakenRuns)
				for _, port := range []int{7101, 7099} {
					deployment.options.Port = port
					deployment.loadNodes(original)
					deployment.options.Port = 7100
					require.Equal(t, expected, deployment.loadNodes(original), "%q, then port %d", history, port)
				}
			}
		}
	}
}

// F1585.
func TestDeletedFieldIsKeptOnlyIfTheHostRunsWithIt(t *testing.T) {
	const original = "a disks=/a,/b\nb roles=metadata,gateway"
	for _, field := range []string{"metadata_disk=/ssd", "roles=storage"} {
		deployment := newTestDeployment(t)
		expected := deployment.loadNodes(original)
		deployment.options.MetadataHostCount, deployment.options.GatewayCount = 1, 1
		changedList := "a disks=/a,/b " + field + "\nb roles=metadata,gateway"
		deployment.options.FetchMembers = newMembers(expected)
		deployment.loadNodes(changedList)
		require.Equal(t, expected, deployment.loadNodes(original), field)

		expected = deployment.loadNodes(changedList)
		deployment.options.FetchMembers = newMembers(expected)
		require.Equal(t, expected, deployment.loadNodes(original), field)
	}
}

func TestCorrectedRunEqualsOneWithoutTheMistake(t *testing.T) {
	deployment := newTestDeployment(t)
	deployment.options.FetchMembers = newMembers(deployment.loadNodes("a disks=/a,/b"))
	deployment.loadNodes("a disks=/c")
	require.Equal(t, []string{"a-0 /a 7100 true", "a-1 /b 7101 false", "a-2 /c 7102 false"},
		describeLayout(deployment.loadNodes("a disks=/a,/b,/c")))
	require.Contains(t, deployment.notices, returnedRoleNotice+" in the file of a-0.")
}

func TestLayoutInUseIsNotUndone(t *testing.T) {
	deployment := newTestDeployment(t)
	deployment.loadNodes("a disks=/a,/b")
	deployment.options.FetchMembers = newMembers(deployment.loadNodes("a disks=/b"))
	require.Contains(t, deployment.notices, movedRoleNotice+" in the file of a-1.")
	require.Equal(t, []string{"a-0 /a 7101 false", "a-1 /b 7100 true"}, describeLayout(deployment.loadNodes("a disks=/a,/b")))

	// Disk /c has replaced /a under its name, which the cluster does not show.
	deployment.options.FetchMembers = newMembers(deployment.loadNodes("a disks=/c,/b"))
	require.Equal(t, []string{"a-0 /c 7101 false", "a-1 /b 7100 true", "a-2 /a 7102 false"},
		describeLayout(deployment.loadNodes("a disks=/a,/b,/c")))
	require.Contains(t, deployment.notices, takenNameNotice+" in the file of a-0.")
}

func TestUnchangedListKeepsTheDiskOfAHostWithoutShards(t *testing.T) {
	deployment := newTestDeployment(t)
	deployment.loadNodes("a roles=metadata disks=/a,/b")
	deployment.loadNodes("a roles=metadata disks=/b")
	expected := deployment.loadNodes("a roles=metadata disks=/a,/b")
	require.Contains(t, deployment.notices, takenNameNotice+" in the file of a-0.")
	require.Equal(t, expected, deployment.loadNodes("a roles=metadata disks=/a,/b"))
	require.Empty(t, deployment.notices)
}

func TestNewDiskAtThePathOfARemovedNodeLacksItsEdits(t *testing.T) {
	deployment := newTestDeployment(t)
	deployment.loadNodes("a roles=storage disks=/a,/b\nb")
	deployment.editFile("capacity", "capacity: 2TiB")
	deployment.options.FetchMembers = newMembers(deployment.loadNodes("a roles=storage disks=/b\nb"))
	require.Zero(t, deployment.loadNodes("a roles=storage disks=/a,/b\nb")[0].Capacity)
}

func TestSecondMoveOfTheMetadataRoleKeepsOtherPorts(t *testing.T) {
	deployment := newTestDeployment(t)
	deployment.loadNodes("a disks=/a,/b")
	deployment.loadNodes("a disks=/a,/b metadata_disk=/ssd")
	require.Equal(t, []string{"a-0 /a 7102 false", "a-1 /b 7101 false", "a-2 /ssd 7103 false", "a-3 /nvme 7100 true"},
		describeLayout(deployment.loadNodes("a disks=/a,/b,/ssd metadata_disk=/nvme")))
}

func TestLoweredPortAppliesToFilesOfAnEarlierRelease(t *testing.T) {
	deployment := newTestDeployment(t)
	deployment.loadNodes("a disks=/a,/b")
	require.NoError(t, os.Remove(filepath.Join(deployment.directory, layoutsFile.FileName)))
	deployment.options.Port = 7099
	require.Equal(t, []string{"a-0 /a 7099 true", "a-1 /b 7100 false"}, describeLayout(deployment.loadNodes("a disks=/a,/b")))
}

// describeLayout returns the name, directory and port of each node of host a, and whether it is the first seed.
func describeLayout(nodes []config.Server) (lines []string) {
	for _, node := range nodes {
		lines = append(lines, fmt.Sprint(node.Name, " ", node.Directory, " ", node.Address[len("a:"):], " ",
			node.Address == node.Seeds[0]))
	}
	return lines
}
