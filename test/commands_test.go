package test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/admin"
)

func TestInvalidCommandsFailWithOneLine(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	for commandLine, expectedMessage := range map[string]string{
		"statsu":                                  `unknown command "statsu"`,
		"dev":                                     "needs a subcommand",
		"dev upp":                                 `unknown command "upp"`,
		"dev up":                                  "--dir is required",
		"dev up --dir new --nodes 8":              "profile 6+3 needs at least 9 nodes",
		"dev up --dir new --profile 5+3":          "must divide",
		"dev up --dir new --parity-basis flat":    `invalid parity basis "flat"`,
		"dev up --dir new --chunk-size 1000":      "chunk size 1000",
		"dev up --dir new --conversion-cap 10":    `invalid percentage "10"`,
		"dev up --dir new --link-bandwidth fast":  `invalid bandwidth "fast"`,
		"dev up --dir new --base-port 65530":      "base port 65530",
		"dev down --dir new":                      "holds no cluster",
		"dev start-node --dir new":                "at least one node name",
		"status":                                  "RESTRIPE_CONFIG",
		"status --config missing.yaml":            "missing.yaml",
		"status --jsno":                           "--jsno",
		"server --config missing.yaml":            "missing.yaml",
		"convert --all":                           "--to is required",
		"convert --to 12+3":                       "exactly one of --all and --cohort",
		"convert --to 12+3 --all --cohort c0":     "exactly one of --all and --cohort",
		"convert --to twelve --all":               `invalid profile "twelve"`,
		"convert pasue":                           `unknown command "pasue"`,
		"wait healthy --timeout soon":             `"soon"`,
		"deploy --dir new missing.txt":            "missing.txt",
		"init --config missing.yaml --tablets -1": "tablet count -1",
	} {
		command := newCommand(t, nil, executable, strings.Fields(commandLine)...)
		command.Dir = directory
		requireFailure(t, command, expectedMessage)
	}
	requireEmptyDirectory(t, directory)
}

func TestAdminCommands(t *testing.T) {
	cluster := startCluster(t)
	requireFailure(t, cluster.newAdminCommand("convert", "status"), "restripe: ")
	requireFailure(t, cluster.newAdminCommand("convert", "--to", "5+3", "--all"), "5+3")
	requireFailure(t, cluster.newAdminCommand("convert", "--to", "12+3", "--cohort", "c7"), "c7")
	objects := cluster.putObjects("objects/", mixedSizes)

	plan := cluster.runConversion("12+3", "--dry-run")
	require.Equal(t, admin.ConversionPlanned, plan.State)
	require.Equal(t, sumSizes(objects), plan.LogicalBytes)
	require.Equal(t, sumSizes(objects), cluster.getStatus().LogicalBytesByProfile["6+3"], "a dry run changes nothing")

	require.Contains(t, cluster.runAdminCommand("convert", "--to", "12+3", "--cohort", "c0", "--wait"), "full rewrite")
	require.Equal(t, admin.ConversionFinished, decodeJSON[admin.ConversionReport](t, cluster.runAdminCommand("convert", "status", "--json")).State)
	require.Zero(t, cluster.convertAndWait("12+3").LogicalBytes, "nothing has to change")

	reencoded := cluster.runConversion("6+3", "--wait", "--reencode")
	require.GreaterOrEqual(t, reencoded.Measured.DiskReadBytes, sumSizes(objects))
	cluster.runAdminCommand("scrub", "--wait")
	cluster.verifyObjects(objects)

	require.NoError(t, cluster.client.DeleteObjects(t.Context(), objects[len(objects)-1:]))
	cluster.runAdminCommand("gc", "--wait")
	require.Equal(t, sumSizes(objects[:len(objects)-1]), cluster.getStatus().LogicalBytes)

	const gzipMagic = "\x1f\x8b"
	require.True(t, strings.HasPrefix(cluster.runAdminCommand("node", "profile", "n05", "--duration", "100ms"), gzipMagic))
	require.True(t, strings.HasPrefix(cluster.runAdminCommand("node", "profile", "n05", "--kind", "heap"), gzipMagic))
	requireFailure(t, cluster.newAdminCommand("node", "profile", "n05", "--kind", "disk"), `profile kind "disk" is unknown`)
	requireFailure(t, cluster.newAdminCommand("node", "profile", "n99"), `no node is named "n99"`)

	require.NoError(t, cluster.openProcessControl().KillNodes("n00", "n01", "n02"))
	require.Contains(t, cluster.runAdminCommand("status"), "n17")
}
