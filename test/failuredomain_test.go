package test

import (
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/devtools/workload"
	"restripe/internal/erasure"
)

// requireRackTolerantRows counts the chunks of each stripe of each row by rack, and returns the profiles of the rows.
func (cluster *testCluster) requireRackTolerantRows(objects []workload.Object) (profiles []string) {
	cluster.t.Helper()
	for _, object := range objects {
		for _, row := range cluster.locateObject(object.Key).Rows {
			profile, err := erasure.ParseProfile(row.Profile)
			require.NoError(cluster.t, err)
			profiles = append(profiles, row.Profile)
			for stripe := range 12 / profile.DataCount {
				rackNodes := map[string][]string{}
				for _, chunk := range row.Chunks {
					slot, err := strconv.Atoi(strings.TrimPrefix(chunk.Role, "d"))
					isInStripe := err != nil || slot/profile.DataCount == stripe
					if isInStripe && !chunk.IsRetiring && !slices.Contains(rackNodes[chunk.Rack], chunk.Node) {
						rackNodes[chunk.Rack] = append(rackNodes[chunk.Rack], chunk.Node)
					}
					require.LessOrEqual(cluster.t, len(rackNodes[chunk.Rack]), profile.ParityCount,
						"a %s stripe of %s has the nodes %v", profile, object.Key, rackNodes)
				}
			}
		}
	}
	return slices.Compact(slices.Sorted(slices.Values(profiles)))
}

// rowFillingSizes has a full row, and enough small objects for a packed row that uses every slot.
var rowFillingSizes = append(slices.Repeat([]int64{900 << 10}, 14), 12*mebibyte)

// Rack r0 has 4 nodes and the others 3, so 15 nodes remain and cannot hold a rack-tolerant 12+3 stripe.
func TestWritesAndMovesDuringMaintenanceSurviveRackLoss(t *testing.T) {
	cluster := startCluster(t, "--nodes", "16", "--racks", "5", "--cohorts", "1", "--profile", "12+3", "--tablets", "1")
	objects := cluster.putObjects("before", rowFillingSizes)
	cluster.runAdminCommand("node", "maintenance", "start", "n14", "--wait")
	objects = append(objects, cluster.putObjects("during", rowFillingSizes)...)
	cluster.runAdminCommand("gc", "--wait")
	require.Equal(t, []string{"12+3", "6+3"}, cluster.requireRackTolerantRows(objects))

	cluster.runAdminCommand("node", "maintenance", "end", "n14")
	waitUntil(t, "all rows are 12+3", func() bool {
		return slices.Equal([]string{"12+3"}, cluster.requireRackTolerantRows(objects))
	})
	cluster.verifyObjects(objects)
}

func TestWritesDuringRackOutageSurviveLossOfAnotherRack(t *testing.T) {
	runForEachBasis(t, func(t *testing.T, basis erasure.Basis) {
		cluster := startCluster(t, "--nodes", "14", "--racks", "3", "--cohorts", "1", "--gateways", "1",
			"--tablets", "1", "--parity-basis", string(basis))
		stopped := cluster.killRackNodes("r2")
		objects := cluster.putObjects("during", rowFillingSizes)
		require.Equal(t, []string{"3+3"}, cluster.requireRackTolerantRows(objects))

		cluster.runAdminCommand("convert", "pause")
		cluster.restartNodes(stopped)
		stopped = cluster.killRackNodes("r1")
		cluster.verifyObjects(objects)

		cluster.restartNodes(stopped)
		cluster.runAdminCommand("convert", "resume")
		waitUntil(t, "all rows are 6+3", func() bool {
			return slices.Equal([]string{"6+3"}, cluster.requireRackTolerantRows(objects))
		})
		cluster.killRackNodes("r2")
		cluster.verifyObjects(objects)
	})
}

// Three racks survive the loss of one at 6+3, and not at 12+3.
func TestOnlyTheFailureDomainSettingLowersTheTolerance(t *testing.T) {
	cluster := startCluster(t, "--nodes", "15", "--racks", "3", "--tablets", "1")
	getDomain := func() string {
		return decodeJSON[map[string]string](t, cluster.runAdminCommand("settings", "--json"))["failure_domain"]
	}
	objects := cluster.putObjects("objects/", []int64{3 * mebibyte})
	require.Equal(t, "rack", getDomain())
	cluster.requireCommandFailure("convert --to 12+3 --all", "restripe settings --failure-domain node")
	cluster.requireCommandFailure("settings --failure-domain room", "room")

	cluster.runAdminCommand("settings", "--failure-domain", "node")
	require.Equal(t, "node", getDomain())
	require.Contains(t, cluster.runAdminCommand("status"), "the failure domain has been lowered to node")
	cluster.runAdminCommand("convert", "--to", "12+3", "--all", "--wait")
	cluster.requireCommandFailure("settings --failure-domain rack", "too few racks")
	require.Equal(t, "node", getDomain())

	cluster.runAdminCommand("convert", "--to", "6+3", "--all", "--wait")
	waitUntil(t, "the split has raised the failure domain", func() bool { return getDomain() == "rack" })
	cluster.verifyObjects(objects)
}
