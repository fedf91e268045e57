package membership

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/knownbug"
	"restripe/internal/base/release"
	"restripe/internal/cluster"
	"restripe/internal/config"
	"restripe/internal/control/coordinator/mapstore"
	"restripe/internal/control/coordinator/roottest"
	"restripe/internal/rpc"
)

// L33, F1081, F1381, F1462.
func TestChangeOfRolesRevokesTheReplacedCertificate(t *testing.T) {
	storage, gateway := []config.Role{config.RoleStorage}, []config.Role{config.RoleGateway}
	both := []config.Role{config.RoleStorage, config.RoleGateway}
	type report struct {
		serial              rpc.SerialNumber
		roles, surplusRoles []config.Role
		address, holder     string
		isRestart           bool
	}
	for name, test := range map[string]struct {
		reports  []report
		expected cluster.SerialSet
	}{
		"rotation": {[]report{{serial: "a", roles: both}, {serial: "b", roles: both}}, ""},
		"loss":     {[]report{{serial: "a", roles: both}, {serial: "b", roles: storage, isRestart: true}}, "a"},
		"gain":     {[]report{{serial: "a", roles: storage}, {serial: "b", roles: both, isRestart: true}}, "a"},
		"loss with another port": {[]report{
			{serial: "a", roles: both}, {serial: "b", roles: storage, address: "host:7101", isRestart: true},
		}, "a"},
		"configuration without the certificate": {[]report{
			{serial: "a", roles: both}, {serial: "a", roles: storage, surplusRoles: gateway, isRestart: true},
		}, ""},
		"configuration before the certificate": {[]report{
			{serial: "a", roles: both}, {serial: "a", roles: storage, surplusRoles: gateway, isRestart: true},
			{serial: "b", roles: storage, isRestart: true}, {serial: "c", roles: storage},
		}, "a"},
		"reloaded gain that is undone": {[]report{
			{serial: "a", roles: storage}, {serial: "b", roles: storage, surplusRoles: gateway},
			{serial: "c", roles: storage, isRestart: true},
		}, "a b"},
		"late report": {[]report{
			{serial: "a", roles: storage}, {serial: "b", roles: storage, surplusRoles: gateway}, {serial: "a", roles: storage},
		}, "a"},
		"gain at level 5": {[]report{
			{serial: "a", roles: storage, holder: "first"}, {serial: "b", roles: both, holder: "first", isRestart: true},
		}, "a"},
		"file of a node that has not started": {[]report{
			{serial: "a", roles: storage, holder: "first"},
			{serial: "b", roles: storage, surplusRoles: gateway, holder: "third"},
			{serial: "a", roles: storage, holder: "first", isRestart: true},
		}, ""},
		"loss with two wrong files": {[]report{
			{serial: "a", roles: both, holder: "first"}, {serial: "b", roles: storage, holder: "third", isRestart: true},
			{serial: "other", roles: storage, surplusRoles: gateway, holder: "second"},
			{serial: "c", roles: storage, holder: "first", isRestart: true},
		}, "a"},
		"rotation with a wrong file": {[]report{
			{serial: "a", roles: storage, holder: "first"},
			{serial: "b", roles: storage, surplusRoles: gateway, holder: "third"},
			{serial: "c", roles: storage, holder: "first", isRestart: true},
		}, ""},
		"wrong file from before level 5": {[]report{
			{serial: "b", roles: storage}, {serial: "b", roles: storage, holder: "third"},
			{serial: "a", roles: both, holder: "first", isRestart: true},
		}, ""},
		"file of another node": {[]report{
			{serial: "a", roles: storage}, {serial: "other", roles: storage, surplusRoles: gateway},
			{serial: "a", roles: storage, isRestart: true},
		}, ""},
	} {
		t.Run(name, func(t *testing.T) {
			f := roottest.NewWithNodes(t, cluster.Node{NodeInfo: cluster.NodeInfo{ID: 1, Name: "first"}},
				cluster.Node{NodeInfo: cluster.NodeInfo{ID: 2, Name: "second", Roles: both, CertificateSerial: "other"}})
			for _, report := range test.reports {
				f.MustEditMap(func(editor mapstore.Editor) error {
					node := editor.Nodes[1]
					info := node.NodeInfo
					info.CertificateSerial, info.Address = report.serial, report.address
					info.Roles, info.SurplusRoles, info.CertificateHolder = report.roles, report.surplusRoles, report.holder
					if report.isRestart {
						info.Incarnation++
					}
					editor.UpdateNode(node, mapstore.ApplyInfo(node, info, release.Level5))
					return nil
				})
			}
			require.Equal(t, test.expected, f.GetMap().RevokedSerials)
		})
	}
}

// reportOwnCertificate returns a root in which a node has lost a role, and has run with a wrong file
// and then with its own. A second node has its certificate secondSerial meanwhile.
func reportOwnCertificate(t *testing.T, secondSerial rpc.SerialNumber) roottest.Fixture {
	storage, both := []config.Role{config.RoleStorage}, []config.Role{config.RoleStorage, config.RoleGateway}
	f := roottest.NewWithNodes(t,
		cluster.Node{NodeInfo: cluster.NodeInfo{
			ID: 1, Name: "first", Roles: both, CertificateSerial: "former", CertificateHolder: "first",
		}},
		cluster.Node{NodeInfo: cluster.NodeInfo{
			ID: 2, Name: "second", Roles: storage, CertificateSerial: secondSerial, CertificateHolder: "first",
		}})
	for _, certificate := range []cluster.NodeCertificate{
		{Holder: "second", Serial: "other"}, {Holder: "first", Serial: "current"},
	} {
		f.MustEditMap(func(editor mapstore.Editor) error {
			node := editor.Nodes[1]
			info := node.NodeInfo
			info.Roles, info.CertificateSerial, info.CertificateHolder = storage, certificate.Serial, certificate.Holder
			editor.UpdateNode(node, mapstore.ApplyInfo(node, info, release.Level5))
			return nil
		})
	}
	return f
}

// F1605.
func TestExchangeOfFilesRevokesTheReplacedCertificate(t *testing.T) {
	require.Equal(t, cluster.SerialSet("former"), reportOwnCertificate(t, "current").GetMap().RevokedSerials)
}

func TestReplacedCertificateOfARunningNodeIsNotRevoked(t *testing.T) {
	f := reportOwnCertificate(t, "former")
	require.Empty(t, f.GetMap().RevokedSerials)

	edited := f.MustEditMap(func(editor mapstore.Editor) error {
		node := editor.Nodes[2]
		info := node.NodeInfo
		info.CertificateSerial, info.CertificateHolder = "other", "second"
		editor.UpdateNode(node, mapstore.ApplyInfo(node, info, release.Level5))
		return nil
	})
	var violation error
	if edited.RevokedSerials != "former" {
		violation = errors.New("the replaced certificate is still valid after both nodes have loaded their own")
	}
	knownbug.ExpectFailure(t, "F1605", violation)
}

func TestNewDiskWithOtherRolesRevokesTheReplacedCertificate(t *testing.T) {
	info := cluster.NodeInfo{
		ID: 1, Name: "first", Roles: []config.Role{config.RoleStorage, config.RoleGateway}, CertificateSerial: "a",
	}
	f := roottest.NewWithNodes(t, cluster.Node{NodeInfo: info})
	info.ID, info.Roles, info.CertificateSerial = 2, info.Roles[:1], "b"
	edited := f.MustEditMap(func(editor mapstore.Editor) error {
		return ClaimName(editor, mapstore.IndexNameHolders(editor.Map), info)
	})
	require.Equal(t, cluster.SerialSet("a"), edited.RevokedSerials)
}

// F1462.
func TestNewDiskWithAWrongFileKeepsTheOwnCertificate(t *testing.T) {
	info := cluster.NodeInfo{
		ID: 1, Name: "first", Roles: []config.Role{config.RoleStorage, config.RoleGateway}, CertificateSerial: "a",
	}
	f := roottest.NewWithNodes(t, cluster.Node{NodeInfo: info})
	claimName := func(editor mapstore.Editor) error {
		return ClaimName(editor, mapstore.IndexNameHolders(editor.Map), info)
	}
	info.ID, info.Roles, info.CertificateSerial, info.CertificateHolder = 2, info.Roles[:1], "b", "third"
	require.Empty(t, f.MustEditMap(claimName).RevokedSerials)
	info.CertificateSerial, info.CertificateHolder = "c", "first"
	edited := f.MustEditMap(claimName)
	require.Equal(t, cluster.SerialSet("a"), edited.RevokedSerials)
	require.Nil(t, edited.Nodes[2].LastOwnCertificate)
}

// F1462.
func TestExchangeOfNamesRevokesNoCertificateOfTheFormerName(t *testing.T) {
	first := cluster.NodeInfo{
		ID: 1, Name: "first", Roles: []config.Role{config.RoleStorage, config.RoleGateway}, CertificateSerial: "a",
		CertificateHolder: "first",
	}
	renamed := first
	renamed.Name, renamed.Roles = "second", first.Roles[:1]
	f := roottest.NewWithNodes(t, cluster.Node{NodeInfo: first},
		cluster.Node{NodeInfo: cluster.NodeInfo{ID: 2, Name: "second"}})
	first.CertificateSerial, first.CertificateHolder = "b", "third"
	renamed.CertificateSerial, renamed.CertificateHolder = "c", "second"
	for _, info := range []cluster.NodeInfo{first, {ID: 2, Name: "first"}, renamed} {
		require.Empty(t, f.MustEditMap(func(editor mapstore.Editor) error {
			return ClaimName(editor, mapstore.IndexNameHolders(editor.Map), info)
		}).RevokedSerials)
	}
}
