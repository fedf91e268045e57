package membership

import (
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/release"
	"restripe/internal/cluster"
	"restripe/internal/config"
	"restripe/internal/control/coordinator/mapstore"
	"restripe/internal/control/coordinator/roottest"
	"restripe/internal/rpc"
)

// L33.
func TestLossOfARoleRevokesTheReplacedCertificate(t *testing.T) {
	both := []config.Role{config.RoleStorage, config.RoleGateway}
	f := roottest.NewWithNodes(t,
		cluster.Node{NodeInfo: cluster.NodeInfo{ID: 1, Name: "first", Roles: both, CertificateSerial: "a1"}})
	restartNode := func(serial rpc.SerialNumber, roles []config.Role) cluster.SerialSet {
		return f.MustEditMap(func(editor mapstore.Editor) error {
			node := editor.Nodes[1]
			info := node.NodeInfo
			info.Incarnation, info.CertificateSerial, info.Roles = info.Incarnation+1, serial, roles
			editor.UpdateNode(node, mapstore.ApplyInfo(node, info))
			return nil
		}).RevokedSerials
	}
	require.Empty(t, restartNode("a1", both[:1]), "the node still has the certificate")
	require.Empty(t, restartNode("a2", both))
	require.Equal(t, cluster.SerialSet("a2"), restartNode("a3", both[:1]))

	// F1081: the node gets its new configuration two restarts before its new certificate.
	expected := f.MustEditMap(func(editor mapstore.Editor) error {
		next := editor.Config
		next.FormatVersion = release.Level5
		editor.PutConfig(next)
		return nil
	}).RevokedSerials
	for _, roles := range [][]config.Role{both, both[:1], both[:1]} {
		require.Equal(t, expected, restartNode("a4", roles))
	}
	expected = expected.AddSerials("a4")
	require.Equal(t, expected, restartNode("a5", both[:1]))
	require.Equal(t, expected, restartNode("a6", both[:1]), "a rotation revokes nothing")
}
