package deploy

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/errkind"
	"restripe/internal/base/keyring"
	"restripe/internal/config"
	"restripe/internal/rpc"
)

func TestParseHostsAcceptsTypedFiles(t *testing.T) {
	hosts, err := ParseHosts("\ufeff# rack A\r\n\r\n Host1\tRack=A  disks=/a,/b # two disks\r10.0.0.2 " +
		"ROLES=Gateway,metadata cohort=old")
	require.NoError(t, err)
	require.Equal(t, []Host{
		{Name: "host1", Rack: "A", Disks: []string{"/a", "/b"}},
		{Name: "10.0.0.2", Cohort: "old", Roles: []config.Role{config.RoleGateway, config.RoleMetadata}},
	}, hosts)

	// Windows PowerShell redirects output as UTF-16.
	hosts, err = ParseHosts("\xff\xfea\x00\r\x00\n\x00")
	require.NoError(t, err)
	require.Equal(t, []Host{{Name: "a"}}, hosts)
}

func TestParseHostsNamesTheCause(t *testing.T) {
	for text, expectedMessage := range map[string]string{
		"# nothing":                        "no hosts",
		"a\nb\nA":                          "line 3: host a is already on line 1",
		"a zone=1":                         `line 1: unknown key "zone"`,
		"a rack = 1":                       `line 1: invalid field "rack"`,
		"a rack=1 rack=2":                  `invalid field "rack=2"`,
		"a disks=/a, /b":                   `invalid field "disks=/a,"`,
		`a disks="/a,/b"`:                  `line 1: disk "\"/a" contains '"'`,
		"a disks=/mnt/{a,b}":               `contains '{'`,
		"a disks=\u201c/a\u201d":           "contains '\u201c'",
		"a disks=/a\u200b":                 `contains '\u200b'`,
		"a disks=/a,/b,/a/":                `disk "/a/" is listed twice`,
		"192.168.001.010":                  "without leading zeros",
		"a address=10.0.1":                 `invalid address "10.0.1"`,
		"a address=b:7100":                 `invalid address "b:7100"`,
		"a\nb address=A":                   "line 2: address a is already on line 1",
		"a disks=/mnt/*":                   `contains '*'`,
		"a disks=/a;/b":                    `contains ';'`,
		"a disks=~/a":                      `contains '~'`,
		"a rack=R1\nb rack=r1":             `line 2: rack "r1" differs from an earlier line's "R1" only in letter case`,
		"a cohort=x\nb cohort=X":           `line 2: cohort "X" differs`,
		"a disk_cohorts=/a":                "expected DIRECTORY:COHORT",
		"a disk_cohorts=/a:x,/a/:y":        "twice",
		"a disk_cohorts=/a:x\nb cohort=X":  `line 2: cohort "X" differs`,
		"a metadata_disk=/a,/b":            "one directory",
		"a metadata_disk=/a roles=storage": "roles does not include metadata",
		"a link_bandwidth=fast":            "invalid bandwidth",
		"a disks=/a,/b,rack=r1":            "follows a comma",
		"a disks=/a:/b":                    "colon instead of a comma",
		"a disks=/a:new,/b":                "item of disk_cohorts",
		"a disks=/a:2024":                  "item of disk_cohorts",
		"a disks=/mnt/a..f":                "a range",
		"a disks=/mnt/a,b,c":               "incomplete path",
		"a journal_disk=/a:/b":             "colon instead of a comma",
		"../a":                             `invalid host "../a"`,
	} {
		_, err := ParseHosts(text)
		require.ErrorIs(t, err, errkind.Invalid, text)
		require.ErrorContains(t, err, expectedMessage)
	}
}

// F813.
func TestParseHostsAcceptsUnusualDisks(t *testing.T) {
	_, err := ParseHosts("a disks=/mnt/pci-0000:00:1f.2-ata-1,/mnt/bay:left/,/mnt/a=b/,../a,/mnt/b/../c")
	require.NoError(t, err)
}

func FuzzParseHosts(f *testing.F) {
	f.Add("a rack=1 disks=/a,/b\r\n#\nb roles=storage")
	f.Fuzz(func(t *testing.T, text string) {
		hosts, _ := ParseHosts(text)
		for _, host := range hosts {
			require.True(t, filepath.IsLocal(host.Name) && filepath.Base(host.Name) == host.Name, host.Name)
		}
	})
}

func listRacksWithRole(nodes []config.Server, role config.Role) (racks []string) {
	for _, node := range nodes {
		if slices.Contains(node.Roles, role) {
			racks = append(racks, node.Rack)
		}
	}
	return racks
}

func TestWriteFilesSpreadsRolesAndKeepsThem(t *testing.T) {
	directory, options := t.TempDir(), NewDefaultOptions()
	options.MetadataHostCount, options.GatewayCount, options.Disks = 4, 2, []string{"/disk0", "/disk1"}
	var hosts []Host
	for index := range 9 {
		hosts = append(hosts, Host{Name: fmt.Sprintf("host%d", index), Rack: fmt.Sprintf("r%d", index/3)})
	}
	nodes, err := WriteFiles(directory, hosts, options)
	require.NoError(t, err)
	require.Len(t, nodes, 18)
	require.Equal(t, []string{"r0", "r0", "r1", "r2"}, listRacksWithRole(nodes, config.RoleMetadata))
	require.Equal(t, []string{"r1", "r2"}, listRacksWithRole(nodes, config.RoleGateway))

	extended, err := WriteFiles(directory, append([]Host{{Name: "new", Rack: "r3"}}, hosts...), options)
	require.NoError(t, err)
	require.Equal(t, nodes, extended[2:])
	var clusterIDs []string
	for _, path := range []string{"hosts/new/new-1.yaml", "hosts/host0/host0-1.yaml"} {
		node, err := config.LoadServer(filepath.Join(directory, path))
		require.NoError(t, err)
		require.Equal(t, config.DefaultLinkBandwidth/2, node.LinkBandwidth)
		require.True(t, node.SharesLink)
		credentials, err := rpc.LoadCredentials(node.CredentialsFile)
		require.NoError(t, err)
		clusterIDs = append(clusterIDs, credentials.GetClusterID())
	}
	require.Equal(t, clusterIDs[0], clusterIDs[1])

	require.NoError(t, os.Remove(filepath.Join(directory, "authority.key")))
	_, err = WriteFiles(directory, hosts, options)
	require.ErrorContains(t, err, "but not its authority.key")
}

func TestWriteFilesWritesNothingForAnInvalidList(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "output")
	_, err := WriteFiles(directory, []Host{{Name: "a"}, {Name: "b", Roles: []config.Role{"disk"}}}, NewDefaultOptions())
	require.ErrorContains(t, err, `node b-0: unknown role "disk"`)
	require.NoDirExists(t, directory)
}

func TestWriteFilesChecksTheDefaultDisks(t *testing.T) {
	options := NewDefaultOptions()
	options.Disks = []string{"/mnt/disk*"}
	_, err := WriteFiles(t.TempDir(), []Host{{Name: "a"}}, options)
	require.ErrorContains(t, err, `disk "/mnt/disk*" contains '*'`)
}

func TestWriteFilesChecksTheS3Domain(t *testing.T) {
	hosts, options := []Host{{Name: "gateway.example.test"}}, NewDefaultOptions()
	for domain, expectedMessage := range map[string]string{
		"example.test": "its own host name", "s3.example.test:9000": "must be a DNS name",
	} {
		options.S3Domain = domain
		_, err := WriteFiles(t.TempDir(), hosts, options)
		require.ErrorContains(t, err, expectedMessage)
	}
	options.S3Domain = "s3.example.test"
	nodes, err := WriteFiles(t.TempDir(), hosts, options)
	require.NoError(t, err)
	require.Equal(t, options.S3Domain, nodes[0].S3Domain)
}

func TestWriteFilesConfiguresOnlyGatewaysForHTTPS(t *testing.T) {
	options := NewDefaultOptions()
	options.GatewayCount, options.S3KeyFile = 1, "/etc/s3.key"
	hosts := []Host{{Name: "a"}, {Name: "b"}}
	_, err := WriteFiles(t.TempDir(), hosts, options)
	require.ErrorContains(t, err, "s3_key_file is set, but s3_certificate_file is not")

	options.S3CertificateFile = "/etc/s3.pem"
	nodes, err := WriteFiles(t.TempDir(), hosts, options)
	require.NoError(t, err)
	var files [][]string
	for _, node := range nodes {
		files = append(files, []string{node.S3CertificateFile, node.S3KeyFile, node.AccessLogFile})
	}
	require.ElementsMatch(t, [][]string{{"/etc/s3.pem", "/etc/s3.key", "/var/lib/restripe/access.jsonl"}, {"", "", ""}},
		files)
}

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

func TestMasterKeyReachesOnlyGatewaysAndIsNeverReplaced(t *testing.T) {
	directory := t.TempDir()
	hosts, err := ParseHosts("a roles=gateway\nb roles=metadata,storage")
	require.NoError(t, err)
	writeFiles := func() error {
		_, err := WriteFiles(directory, hosts, NewDefaultOptions())
		return err
	}
	readKeys := func(path string) keyring.MasterKeys {
		keys, err := keyring.ReadMasterKeys(path)
		require.NoError(t, err)
		return keys
	}
	adminPath := filepath.Join(directory, config.MasterKeyFileName)
	gatewayPath := filepath.Join(directory, hostsSubdirectory, "a", config.MasterKeyFileName)
	require.NoError(t, writeFiles())
	first := readKeys(adminPath)
	require.Len(t, first, 1)
	require.Equal(t, first, readKeys(gatewayPath))
	require.NoFileExists(t, filepath.Join(directory, hostsSubdirectory, "b", config.MasterKeyFileName))

	added, err := config.AddMasterKey(adminPath)
	require.NoError(t, err)
	require.NoError(t, writeFiles())
	require.Equal(t, append(first, added), readKeys(gatewayPath))

	require.NoError(t, config.WriteMasterKeys(adminPath, first))
	require.ErrorContains(t, writeFiles(), "lacks master key "+added.String())
	require.NoError(t, os.Remove(adminPath))
	require.ErrorContains(t, writeFiles(), "lacks master key "+first[0].String())
	require.Len(t, readKeys(gatewayPath), 2)

	// This is the directory of an earlier release.
	require.NoError(t, os.Remove(gatewayPath))
	require.NoError(t, writeFiles())
	require.NoFileExists(t, adminPath)
	require.NoFileExists(t, gatewayPath)
}

// F1002.
// F1330: the directory of a former gateway never gets a later key, so it cannot show that its own has been retired.
func TestDirectoryOfAFormerGatewayKeepsItsRetiredMasterKey(t *testing.T) {
	directory, options := t.TempDir(), NewDefaultOptions()
	keys := keyring.MasterKeys{keyring.GenerateMasterKey(), keyring.GenerateMasterKey()}
	rotated, err := keyring.NewRing(keys[:1]).RotateKeys(keys)
	require.NoError(t, err)
	deployKeys := func(gatewayHost string, masters keyring.MasterKeys, ringErr error) error {
		hosts, err := ParseHosts(gatewayHost + " roles=gateway\nb roles=metadata,storage")
		require.NoError(t, err)
		require.NoError(t, config.WriteMasterKeys(filepath.Join(directory, config.MasterKeyFileName), masters))
		options.FetchKeyRing = func() (keyring.Ring, error) { return rotated, ringErr }
		_, err = WriteFiles(directory, hosts, options)
		return err
	}
	require.NoError(t, deployKeys("former", keys[:1], nil))
	require.ErrorContains(t, deployKeys("current", keys[1:], os.ErrDeadlineExceeded), "lacks master key",
		"no listed host has a copy that could show the loss of a key")
	require.NoError(t, deployKeys("current", keys, nil))
	require.NoError(t, deployKeys("current", keys[1:], nil))
	require.NoError(t, deployKeys("current", keys[1:], os.ErrDeadlineExceeded))
	copied, err := keyring.ReadMasterKeys(filepath.Join(directory, hostsSubdirectory, "former", config.MasterKeyFileName))
	require.NoError(t, err)
	require.Equal(t, keys[:1], copied)
}

// F1420.
func TestReturningGatewayLosesOnlyARetiredMasterKey(t *testing.T) {
	keys := keyring.MasterKeys{keyring.GenerateMasterKey(), keyring.GenerateMasterKey()}
	first := keyring.NewRing(keys[:1])
	rotated, err := first.RotateKeys(keys)
	require.NoError(t, err)
	rotatedWithLoss, err := first.RotateKeys(keys[1:])
	require.NoError(t, err)
	const remainingHosts = "b roles=metadata,storage,gateway"
	const allHosts = "a roles=gateway\n" + remainingHosts
	for _, isDeletedBeforeReturn := range []bool{false, true} {
		directory, options := t.TempDir(), NewDefaultOptions()
		deployKeys := func(hostList string, masters keyring.MasterKeys, ring keyring.Ring) error {
			hosts, err := ParseHosts(hostList)
			require.NoError(t, err)
			require.NoError(t, config.WriteMasterKeys(filepath.Join(directory, config.MasterKeyFileName), masters))
			options.FetchKeyRing = func() (keyring.Ring, error) { return ring, nil }
			_, err = WriteFiles(directory, hosts, options)
			return err
		}
		require.NoError(t, deployKeys(allHosts, keys[:1], first))
		require.NoError(t, deployKeys(remainingHosts, keys, first))
		if isDeletedBeforeReturn {
			require.NoError(t, deployKeys(remainingHosts, keys[1:], rotated))
		}
		require.ErrorContains(t, deployKeys(allHosts, keys[1:], first), "has not retired")
		require.ErrorContains(t, deployKeys(allHosts, keys[1:], rotatedWithLoss), "has not retired")
		require.ErrorContains(t, deployKeys(allHosts, keys[:1], first), "has not retired")
		require.NoError(t, deployKeys(allHosts, keys[1:], rotated))
		copied, err := keyring.ReadMasterKeys(filepath.Join(directory, hostsSubdirectory, "a", config.MasterKeyFileName))
		require.NoError(t, err)
		require.Equal(t, keys[1:], copied)
	}
}

func TestOnlyARetiredMasterKeyLeavesTheGateways(t *testing.T) {
	directory, options := t.TempDir(), NewDefaultOptions()
	hosts, err := ParseHosts("a roles=gateway\nb roles=metadata,storage")
	require.NoError(t, err)
	keys := keyring.MasterKeys{keyring.GenerateMasterKey(), keyring.GenerateMasterKey()}
	deployKeys := func(masters keyring.MasterKeys, ring keyring.Ring, ringErr error) error {
		require.NoError(t, config.WriteMasterKeys(filepath.Join(directory, config.MasterKeyFileName), masters))
		options.FetchKeyRing = func() (keyring.Ring, error) { return ring, ringErr }
		_, err := WriteFiles(directory, hosts, options)
		return err
	}
	first := keyring.NewRing(keys[:1])
	rotated, err := first.RotateKeys(keys)
	require.NoError(t, err)
	rotatedWithLoss, err := first.RotateKeys(keys[1:])
	require.NoError(t, err)
	require.NoError(t, deployKeys(keys, keyring.Ring{}, os.ErrDeadlineExceeded))

	require.ErrorContains(t, deployKeys(keys[1:], rotated, os.ErrDeadlineExceeded), "lacks master key")
	require.ErrorContains(t, deployKeys(keys[1:], first, nil), "has not retired")
	require.ErrorContains(t, deployKeys(keys[1:], rotatedWithLoss, nil), "has not retired")
	require.ErrorContains(t, deployKeys(keys[:1], first, nil), "has not retired")
	require.ErrorContains(t, deployKeys(keys[:1], rotated, nil), "has not retired")
	require.NoError(t, deployKeys(keys[1:], rotated, nil))
	copied, err := keyring.ReadMasterKeys(filepath.Join(directory, hostsSubdirectory, "a", config.MasterKeyFileName))
	require.NoError(t, err)
	require.Equal(t, keys[1:], copied)
}
