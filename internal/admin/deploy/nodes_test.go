package deploy

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/config"
)

// testDeployment runs WriteFiles repeatedly in one directory.
type testDeployment struct {
	t         *testing.T
	directory string
	options   Options
	notices   []string
}

func newTestDeployment(t *testing.T) *testDeployment {
	deployment := &testDeployment{t: t, directory: t.TempDir(), options: NewDefaultOptions()}
	deployment.options.ReportNotice = func(notice string) { deployment.notices = append(deployment.notices, notice) }
	return deployment
}

func (deployment *testDeployment) writeFiles(list string) ([]config.Server, error) {
	hosts, err := ParseHosts(list)
	require.NoError(deployment.t, err)
	deployment.notices = nil
	return WriteFiles(deployment.directory, hosts, deployment.options)
}

// loadNodes writes the files of list, and returns what they hold.
func (deployment *testDeployment) loadNodes(list string) []config.Server {
	nodes, err := deployment.writeFiles(list)
	require.NoError(deployment.t, err)
	for index, node := range nodes {
		nodes[index], err = config.LoadServer(getConfigPath(deployment.directory, node))
		require.NoError(deployment.t, err)
	}
	return nodes
}

// editFile replaces the line of key in the file of node a-0 by line.
func (deployment *testDeployment) editFile(key, line string) {
	path := filepath.Join(deployment.directory, "hosts/a/a-0.yaml")
	content, err := os.ReadFile(path)
	require.NoError(deployment.t, err)
	content = regexp.MustCompile(`(?m)^`+key+`:.*\n`).ReplaceAll(content, nil)
	require.NoError(deployment.t, os.WriteFile(path, fmt.Appendln(content, line), 0o600))
}

func describeNodes(nodes []config.Server) (lines []string) {
	for _, node := range nodes {
		lines = append(lines,
			fmt.Sprint(node.Name, " ", node.Directory, " ", node.Roles, " ", node.Cohort, " ", node.LinkBandwidth))
	}
	return lines
}

func TestCohortsMetadataDisksAndLinksOfHosts(t *testing.T) {
	const list = "a cohort=old disks=/a,/b:1 disk-cohorts=/b:1/:new metadata_disk=/ssd link_bandwidth=40Gbit\n" +
		"b\nc roles=metadata\nd roles=storage\n"
	deployment := newTestDeployment(t)
	deployment.options.Disks, deployment.options.MetadataDisk, deployment.options.GatewayCount = []string{"/a"},
		"/nvme", 1
	expected := []string{
		"a-0 /a [storage] old 20Gbit", "a-1 /b:1 [storage] new 20Gbit", "a-2 /ssd [metadata gateway] old 20Gbit",
		"b-0 /a [storage] default 10Gbit", "b-1 /nvme [metadata] default 10Gbit",
		"c-0 /nvme [metadata] default 10Gbit", "d-0 /a [storage] default 10Gbit",
	}
	nodes := deployment.loadNodes(list)
	require.Equal(t, expected, describeNodes(nodes))
	require.Equal(t, []string{"a:7102", "b:7101", "c:7100"}, nodes[0].Seeds)

	deployment.options.MetadataDisk = ""
	require.Equal(t, expected, describeNodes(deployment.loadNodes(list)), "the metadata disks outlast the option")
	require.Empty(t, deployment.notices)

	for list, expectedMessage := range map[string]string{
		"a disk_cohorts=/c:new": `host a: disk_cohorts names "/c"`,
		"a metadata_disk=/a/":   `disk "/a/" is listed twice`,
	} {
		_, err := deployment.writeFiles(list)
		require.ErrorContains(t, err, expectedMessage)
	}
}

func TestMovedMetadataRoleIsReported(t *testing.T) {
	deployment := newTestDeployment(t)
	deployment.loadNodes("a disks=/a")
	expected := []string{"a-0 /a [storage] default 10Gbit", "a-1 /ssd [metadata gateway] default 10Gbit"}
	require.Equal(t, expected, describeNodes(deployment.loadNodes("a disks=/a metadata_disk=/ssd")))
	require.Equal(t, []string{movedRoleNotice + " in the file of a-1."}, deployment.notices)
}

func TestRepeatedRunKeepsEdits(t *testing.T) {
	for name, test := range map[string]struct {
		key, line, nextList string
		isEarlierRelease    bool
		getValue            func(config.Server) any
		expected            any
		expectedNotice      string
	}{
		"capacity": {
			"capacity", "capacity: 2TiB # edited", "a", false, getCapacity, config.Size(2 << 40),
			"Kept the edited capacity",
		},
		"cohort":    {"cohort", "cohort: 007", "a", false, getCohort, "007", "Kept the edited cohort"},
		"other key": {"cohort", "cohort: old", "a rack=r9", false, getCohort, "old", "Kept the edited cohort"},
		"same key": {
			"cohort", "cohort: old", "a cohort=new", false, getCohort, "new", "Replaced the edited cohort",
		},
		"list": {
			"trusted_proxies", "trusted_proxies: [10.0.0.1, '::1']", "a", false, getProxies, "10.0.0.1/32,::1/128",
			"Kept the edited trusted_proxies",
		},
		"list of a lost role": {
			"trusted_proxies", "trusted_proxies: [10.0.0.1]", "a roles=metadata", false, getProxies, "", "Replaced",
		},
		"adopted edit": {"cohort", "cohort: old", "a cohort=old", false, getCohort, "old", ""},
		"no edit":      {"capacity", "", "a cohort=new", false, getCohort, "new", ""},
		"deleted key":  {"access_log_file", "", "a", false, getAccessLog, "", "Kept the edited access_log_file"},
		"lost role": {
			"access_log_file", "access_log_file: /log", "a roles=metadata", false, getAccessLog, "", "Replaced",
		},
		"other disk": {
			"capacity", "capacity: 2TiB", "a disks=/b", false, getCapacity, config.Size(0), "empty disk",
		},
		"address": {
			"address", "address: b:1", "a", false, getAddress, "a:7100", "Replaced the edited address",
		},
		"earlier capacity": {
			"capacity", "capacity: 2TiB", "a", true, getCapacity, config.Size(2 << 40), "Kept the edited capacity",
		},
		"earlier cohort": {"cohort", "cohort: old", "a", true, getCohort, "old", "Kept the edited cohort"},
		"earlier list":   {"cohort", "cohort: old", "a cohort=new", true, getCohort, "new", "Changed cohort"},
	} {
		t.Run(name, func(t *testing.T) {
			deployment := newTestDeployment(t)
			deployment.loadNodes("a")
			deployment.editFile(test.key, test.line)
			if test.isEarlierRelease {
				require.NoError(t, os.Remove(filepath.Join(deployment.directory, generatedFile.FileName)))
			}
			require.Equal(t, test.expected, test.getValue(deployment.loadNodes(test.nextList)[0]))
			require.Equal(t, test.expectedNotice == "", len(deployment.notices) == 0, deployment.notices)
			require.Contains(t, strings.Join(deployment.notices, "\n"), test.expectedNotice)
			require.Equal(t, test.expected, test.getValue(deployment.loadNodes(test.nextList)[0]), "after another run")
		})
	}
}

func getCapacity(node config.Server) any  { return node.Capacity }
func getCohort(node config.Server) any    { return node.Cohort }
func getAccessLog(node config.Server) any { return node.AccessLogFile }
func getProxies(node config.Server) any   { return node.TrustedProxies.String() }
func getAddress(node config.Server) any   { return node.Address }

func TestSizingWarnings(t *testing.T) {
	for name, test := range map[string]struct {
		storageCount, serverCount, rackCount, gatewayCount int
		hasMetadataDisks                                   bool
		expected                                           []string
	}{
		"small":       {18, 18, 6, 3, false, nil},
		"few servers": {8, 8, 4, 1, false, []string{"needs 12 metadata servers, and has 8", "needs 2 gateways"}},
		"few racks":   {18, 18, 3, 3, false, []string{"can have 9"}},
		"default roles": {
			4020, 18, 33, 3, false,
			[]string{
				"needs 33 metadata servers", "needs 10 gateways", "18 of the metadata servers share",
				"needs 36 tablets",
			},
		},
		"site": {4020, 33, 33, 10, true, nil},
	} {
		var nodes []config.Server
		addNodes := func(count int, roles ...config.Role) {
			for index := range count {
				nodes = append(nodes, config.Server{Rack: fmt.Sprint(index % test.rackCount), Roles: roles})
			}
		}
		addNodes(test.gatewayCount, config.RoleGateway)
		if test.hasMetadataDisks {
			addNodes(test.serverCount, config.RoleMetadata)
			addNodes(test.storageCount, config.RoleStorage)
		} else {
			addNodes(test.serverCount, config.RoleMetadata, config.RoleStorage)
			addNodes(test.storageCount-test.serverCount, config.RoleStorage)
		}
		warnings := ListSizingWarnings(nodes)
		require.Len(t, warnings, len(test.expected), "%s: %q", name, warnings)
		for index, expected := range test.expected {
			require.Contains(t, warnings[index], expected, name)
		}
	}
}

func TestJournalDiskGivesEachDiskADirectoryAndStays(t *testing.T) {
	const list = "a disks=/a,/b metadata_disk=/ssd\nb disks=/a"
	deployment := newTestDeployment(t)
	listJournals := func(list string) (directories []string) {
		for _, node := range deployment.loadNodes(list) {
			directories = append(directories, node.JournalDirectory)
		}
		return directories
	}
	require.Equal(t, []string{"", "", "", ""}, listJournals(list))
	deployment.options.JournalDisk = "/flash"
	expected := []string{"/flash/a-0", "/flash/a-1", "", "/nvme/b-0"}
	require.Equal(t, expected, listJournals(list+" journal_disk=/nvme"))
	require.Contains(t, strings.Join(deployment.notices, "\n"), "move its journal's files")
	deployment.options.JournalDisk = ""
	require.Equal(t, expected, listJournals(list))
	require.Empty(t, deployment.notices)

	deployment.editFile("journal_directory", "")
	require.Empty(t, listJournals(list)[0])
	_, err := deployment.writeFiles(list + " journal_disk=/a")
	require.ErrorContains(t, err, "must be outside directory")
}

func TestSeedsOutlastEveryMoveOfTheMetadataRole(t *testing.T) {
	deployment := newTestDeployment(t)
	for _, list := range []string{
		"a disks=/a,/b", "a disks=/a,/b metadata_disk=/ssd", "a disks=/a,/b metadata_disk=/ssd",
		"a disks=/b metadata_disk=/ssd", "a disks=/b,/c,/d metadata_disk=/nvme", "a disks=/d metadata_disk=/ssd",
	} {
		addresses := map[string]bool{}
		for _, node := range deployment.loadNodes(list) {
			require.Equal(t, []string{"a:7100"}, node.Seeds, list)
			require.False(t, addresses[node.Address], list)
			addresses[node.Address] = true
		}
	}
}

// F1314.
func TestAdministratorsGetTheNewSeedsAndKeepTheirOtherKeys(t *testing.T) {
	deployment := newTestDeployment(t)
	deployment.loadNodes("a")
	paths := []string{
		filepath.Join(deployment.directory, AdminFileName),
		filepath.Join(deployment.directory, config.AdministratorsSubdirectory, "alice.yaml"),
	}
	expected := config.Admin{Seeds: []string{"a:7100"}, CredentialsFile: "/own.pem", MasterKeyFile: "/vault/master.key"}
	for _, path := range paths {
		require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o700))
		require.NoError(t, config.WriteFile(path, expected))
	}
	deployment.loadNodes("a\nb")
	require.Equal(t, []string{"Give each administrator its copy: the seeds have changed in the file of alice."},
		deployment.notices)
	expected.Seeds = []string{"a:7100", "b:7100"}
	for _, path := range paths {
		actual, err := config.LoadAdmin(path)
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	}
}

// F1316.
func TestNewDiskNamesTheNodesWhosePartOfTheLinkChanges(t *testing.T) {
	deployment := newTestDeployment(t)
	deployment.options.LinkBandwidth = 1_000_000_001
	for range 2 {
		deployment.loadNodes("a disks=/a,/b,/c\nb")
		require.Empty(t, deployment.notices)
	}
	deployment.loadNodes("a disks=/a,/b,/c\nb disks=/var/lib/restripe,/b")
	require.Equal(t, []string{changedLinkNotice + " in the file of b-0."}, deployment.notices)
}

// F1262.
func TestSeedsOutlastTheIndexThatTheirPortCameFrom(t *testing.T) {
	for _, hasRecords := range []bool{true, false} {
		deployment := newTestDeployment(t)
		deployment.loadNodes("a disks=/a,/b metadata_disk=/ssd")
		deployment.loadNodes("a disks=/a metadata_disk=/ssd")
		if !hasRecords {
			require.NoError(t, os.Remove(filepath.Join(deployment.directory, generatedFile.FileName)))
		}
		for range 3 {
			require.Equal(t, []string{"a:7102"}, deployment.loadNodes("a disks=/a metadata_disk=/nvme")[0].Seeds)
		}
		deployment.options.Port = 7000
		require.Equal(t, []string{"a:7001"}, deployment.loadNodes("a disks=/a metadata_disk=/nvme")[0].Seeds)
	}
}

// F1263.
func TestOnlyAReusedNameIsCheckedForRevocation(t *testing.T) {
	deployment := newTestDeployment(t)
	var checkedNames []string
	var checkErr error
	deployment.options.ReissueRevokedFile = func(node config.Server) (bool, error) {
		checkedNames = append(checkedNames, node.Name)
		return false, checkErr
	}
	listCheckedNames := func(list string) []string {
		checkedNames = nil
		deployment.loadNodes(list)
		return checkedNames
	}
	require.Empty(t, listCheckedNames("a disks=/a"))
	require.Empty(t, listCheckedNames("a disks=/a,/b\nb"))
	require.Equal(t, []string{"a-1"}, listCheckedNames("a disks=/a,/c\nb"))
	require.Equal(t, []string{uncheckedNameNotice + " in the file of a-1."}, deployment.notices)
	require.Empty(t, listCheckedNames("a disks=/a,/c\nb"))
	require.Empty(t, listCheckedNames("a disks=/a\nb"))
	require.Equal(t, []string{"a-1"}, listCheckedNames("a disks=/a,/c\nb"))

	require.NoError(t, os.RemoveAll(filepath.Join(deployment.directory, hostsSubdirectory, "b")))
	checkErr = os.ErrDeadlineExceeded
	_, err := deployment.writeFiles("a disks=/a,/c\nb")
	require.ErrorIs(t, err, checkErr)
	checkErr = nil
	require.Equal(t, []string{"b-0"}, listCheckedNames("a disks=/a,/c\nb"))
}

// F1564. A disk that already stores shards has no replica either.
func TestEveryMoveOfTheMetadataRoleIsReported(t *testing.T) {
	for _, test := range []struct{ firstFields, secondFields, expectedName string }{
		{"disks=/a,/b", "disks=/b", "a-1"},
		{"disks=/a,/b", "disks=/c,/b", "a-0"},
		{"disks=/a,/b", "disks=/a metadata_disk=/b", "a-1"},
		{"disks=/a,/b", "disks=/b,/a,/c", ""},
		{"disks=/a,/b", "disks=/b metadata_disk=/a", ""},
		{"disks=/a,/b roles=storage", "disks=/b roles=storage,metadata", ""},
	} {
		deployment := newTestDeployment(t)
		deployment.loadNodes("a " + test.firstFields + "\nb")
		deployment.loadNodes("a " + test.secondFields + "\nb")
		if test.expectedName == "" {
			require.NotContains(t, strings.Join(deployment.notices, "\n"), movedRoleNotice, test)
		} else {
			require.Contains(t, deployment.notices, movedRoleNotice+" in the file of "+test.expectedName+".", test)
		}
	}
}
