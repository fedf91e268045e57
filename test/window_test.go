package test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"restripe/internal/admin"
)

// formatWindow returns a window of two hours that opens at startTime.
func formatWindow(t *testing.T, startTime time.Time, zone string) string {
	location, err := time.LoadLocation(zone)
	require.NoError(t, err)
	return fmt.Sprintf("%s-%s %s", startTime.In(location).Format("15:04"), startTime.Add(2*time.Hour).In(location).Format("15:04"), zone)
}

func (cluster *testCluster) listWaves() []*admin.ConversionReport {
	return decodeJSON[admin.ConversionHistory](cluster.t, cluster.runAdminCommand("convert", "history", "--json")).Waves
}

func TestConversionWindowAndHistory(t *testing.T) {
	cluster := startCluster(t, "--profile", "12+3", "--tablets", "1", "--repair-delay", "1h")
	objects := cluster.putObjects("rows/", slices.Repeat([]int64{12 * mebibyte}, 2))
	cluster.waitUntilHealthy()
	require.Equal(t, []*admin.ConversionReport{}, cluster.listWaves())
	requireFailure(t, cluster.newAdminCommand("settings", "--conversion-window", "nights"), "22:00-06:00")
	require.Regexp(t, `After a rack loss: +no further node loss: without rack r\d`, cluster.runAdminCommand("status"))

	opening := time.Now().Add(6 * time.Hour).Truncate(time.Minute)
	closed := formatWindow(t, opening, "Asia/Kolkata")
	require.Contains(t, cluster.runAdminCommand("settings", "--conversion-window", closed), closed)
	require.Greater(t, cluster.runConversion("6+3", "--dry-run").WindowSeconds, (5 * time.Hour).Seconds())
	started := cluster.runConversion("6+3")
	require.Equal(t, admin.ConversionWaiting, started.State)
	require.Equal(t, admin.ConversionWaiting, cluster.getConversion().State)
	require.True(t, opening.Equal(started.ResumesAt), started.ResumesAt)

	// A drain, a scrub and the end of a pause all happen outside the window, and none of them starts the conversion.
	name := cluster.findFullestNode()
	plan := decodeJSON[admin.DrainPlan](t, cluster.runAdminCommand("node", "drain", name, "--dry-run", "--json"))
	require.True(t, plan.IsPossible && plan.StoredBytes > 0 && plan.DurationSeconds > 0, "%+v", plan)
	require.GreaterOrEqual(t, plan.CopiedBytesByCohort["c0"], plan.StoredBytes)
	requireFailure(t, cluster.newAdminCommand("node", "drain", "--rack", "r0,r1,r2,r3", "--dry-run"), "the drain is refused")
	require.False(t, slices.ContainsFunc(cluster.getStatus().Nodes, func(node admin.NodeStatus) bool { return node.IsDraining }))
	cluster.runAdminCommand("node", "drain", name, "--wait")
	cluster.runAdminCommand("convert", "pause")
	require.Equal(t, admin.ConversionPaused, cluster.getConversion().State)
	cluster.runAdminCommand("convert", "resume")
	cluster.runAdminCommand("scrub", "--wait")
	waitUntil(t, "the wave waits", func() bool { return cluster.getConversion().State == admin.ConversionWaiting })
	require.Zero(t, cluster.getConversion().Measured)
	require.Equal(t, map[string]int64{"12+3": sumSizes(objects)}, cluster.getStatus().LogicalBytesByProfile)

	// A pause outlasts the opening of the window.
	cluster.runConversion("4+3")
	cluster.runAdminCommand("convert", "pause")
	cluster.runAdminCommand("settings", "--conversion-window", formatWindow(t, time.Now().Add(-time.Hour), "Asia/Kolkata"))
	require.Equal(t, admin.ConversionPaused, cluster.getConversion().State)
	split := cluster.convertAndWait("6+3")
	require.Contains(t, cluster.runAdminCommand("settings", "--conversion-window", "always"), "always")
	cluster.runAdminCommand("node", "drain", name, "--cancel")
	cluster.convertAndWait("12+3")

	waves := cluster.listWaves()
	var states []string
	for _, wave := range waves {
		states = append(states, fmt.Sprint(wave.WaveID, " ", wave.State))
	}
	require.Equal(t, []string{"4 finished", "3 finished", "2 superseded", "1 superseded"}, states)
	require.Equal(t, split, *waves[1])
	require.Equal(t, cluster.getConversion(), *waves[0])
	require.Contains(t, cluster.runAdminCommand("convert", "history"), "c0 to 4+3")

	require.NoError(t, cluster.openProcessControl().KillNodes("n05", "n11", "n17"))
	waitUntil(t, "the rack heads the problems", func() bool {
		problems := cluster.getStatus().Problems
		return len(problems) > 0 && problems[0] == "rack r5 is down, with 3 nodes"
	})
	require.Len(t, cluster.listWaves(), 4)
	cluster.verifyObjects(objects)
}

// findFullestNode returns the name of the node with the most bytes in shards, gateways excepted.
func (cluster *testCluster) findFullestNode() string {
	nodes := decodeJSON[admin.NodeReport](cluster.t, cluster.runAdminCommand("node", "list", "--json")).Nodes
	nodes = slices.DeleteFunc(nodes, func(node admin.NodeEntry) bool { return slices.Contains(node.Roles, "gateway") })
	return slices.MaxFunc(nodes, func(a, b admin.NodeEntry) int { return int(a.StoredBytes - b.StoredBytes) }).Name
}
