package server

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"restripe/internal/base/errkind"
	"restripe/internal/base/topology"
	"restripe/internal/cluster/audit"
	"restripe/internal/cluster/mapclient"
	"restripe/internal/config"
	"restripe/internal/metadata"
	"restripe/internal/rpc"
	"restripe/internal/rpc/rpctest"
	"restripe/internal/tablet"
	"restripe/internal/tablet/routing"
)

// A method that is added to the exceptions of getAuditMode must be added here too, with its reason.
func TestEveryAdministrativeMethodIsAudited(t *testing.T) {
	const isReadOnly = "it changes nothing, and returns no secret"
	reasons := map[string]string{
		"access.GetCustomer": isReadOnly, "access.GetRing": isReadOnly, "access.ListKeys": isReadOnly,
		"access.ListKeyPage": isReadOnly,
		"audit.ListEvents":   isReadOnly, "controller.CheckDamage": isReadOnly, "metadata.ListBucketRecords": isReadOnly,
		"controller.ListDamagedObjects": isReadOnly, "coordinator.ListPendingProtectionNodes": isReadOnly,
		"metadata.FindRunningBatch": isReadOnly, "metadata.GetBucketNames": isReadOnly,
		"upgrade.ListRefusals": isReadOnly,
		"credentials.List":     isReadOnly, "usage.GetActivity": isReadOnly, "usage.GetStorage": isReadOnly,
		"controller.FlushOutbox":    "it only hastens background work",
		"metadata.RestoreRecords":   "coordinator.FinishRestore has the event",
		"metadata.UpdateSuspension": "tablet.export has the event",

		"restore.Begin":       "coordinator.FinishRestore has the event",
		"restore.InspectNode": isReadOnly,
		"tablet.declareLost":  "node.DeclareLost has the event",
		"tablet.export":       "Auditor.RecordExport writes the event",
	}
	administrator := &rpc.Caller{Roles: []config.Role{config.RoleAdmin}}
	for method, roles := range rolesByTabletMethod {
		if !slices.ContainsFunc(roles, isServerRole) && reasons[method] == "" {
			assert.Equal(t, audit.RecordAlways, getAuditMode(method, administrator), method)
		}
	}
	for method := range reasons {
		assert.True(t, rolesByTabletMethod[method] != nil || slices.Contains(adminNodeMethods, method),
			"no method has the name %s", method)
	}
	for _, method := range adminNodeMethods {
		assert.NotEmpty(t, reasons[method], "node method %s bypasses the root, and so has no event", method)
	}
}

func TestNewMethodGetsOneEventPerSuccessfulCall(t *testing.T) {
	authority, err := rpc.NewAuthority()
	require.NoError(t, err)
	encoded, err := authority.IssueCredentials("alice", config.RoleAdmin)
	require.NoError(t, err)
	credentials, err := rpc.ParseCredentials(encoded)
	require.NoError(t, err)
	endpoint := rpctest.StartEndpoint(t, credentials, topology.Peer{ID: 1})
	client := mapclient.New(endpoint.Client, []string{endpoint.Peer.Address})
	host, err := tablet.OpenHost(tablet.HostOptions{
		Directory: "metadata", FileSystem: vfs.NewMem(), Self: endpoint.Peer, Server: endpoint.Server,
		Client: endpoint.Client, Auditor: audit.NewRecorder(client, getAuditMode),
	})
	require.NoError(t, err)
	defer host.Close()
	audit.RegisterHandlers(host)
	const otherTablet = metadata.RootTablet + 1
	for _, id := range []tablet.ID{metadata.RootTablet, otherTablet} {
		require.NoError(t, tablet.Bootstrap(t.Context(), endpoint.Client, id, []topology.Peer{endpoint.Peer}))
	}
	listPeers := func(tablet.ID) []topology.Peer { return []topology.Peer{endpoint.Peer} }
	router := routing.NewRouter(endpoint.Client, listPeers)

	const method tablet.Method[string, uint64] = "test.Change"
	changeKey, headKey := []byte("change"), []byte{0xe1}
	method.Handle(host, func(
		ctx context.Context, leader *tablet.Leader, id tablet.RequestID, kind string,
	) (uint64, error) {
		update := func(transaction *tablet.Transaction) (uint64, error) {
			transaction.Put(changeKey, nil)
			if kind == "refused" {
				return 0, errkind.Invalid.Errorf("refused")
			}
			return 0, nil
		}
		switch kind {
		case "no transaction":
			return 0, nil
		case "no request ID":
			return tablet.Update(ctx, leader, tablet.RequestID{}, "", update)
		case "retried":
			_, _ = tablet.Update(ctx, leader, id, "", update)
		}
		if _, err := tablet.Update(ctx, leader, id, "", update); err != nil {
			return 0, err
		}
		// The result is the distance between the Raft indexes of the change and of its event.
		return tablet.View(ctx, leader, func(reader tablet.Reader) (uint64, error) {
			_, changeIndex, _ := reader.Get(changeKey)
			_, eventIndex, err := reader.Get(headKey)
			return eventIndex - changeIndex, err
		})
	})
	var expected []string
	for _, kind := range []string{"transaction", "retried", "no request ID", "no transaction"} {
		indexDistance, err := method.Call(t.Context(), router, metadata.RootTablet, kind)
		require.NoError(t, err)
		require.Zero(t, indexDistance, kind)
		expected = append(expected, `alice {"value":"`+kind+`"}`)
	}
	_, err = method.Call(t.Context(), router, metadata.RootTablet, "refused")
	require.ErrorIs(t, err, errkind.Invalid)
	_, err = method.Call(t.Context(), router, otherTablet, "other tablet")
	require.NoError(t, err)
	expected = append(expected, `alice {"value":"other tablet"}`)

	// F1694: the first attempt of a router that has no time is refused, and repeated.
	require.Eventually(t, host.GetLeader(otherTablet).GetClock().HasTime, time.Minute, time.Millisecond)
	_, err = method.Call(t.Context(), routing.NewRouter(endpoint.Client, listPeers), otherTablet, "new router")
	require.NoError(t, err)
	expected = append(expected, `alice {"value":"new router"}`)

	page, err := audit.ListEvents.Call(t.Context(), router, metadata.RootTablet, audit.Query{})
	require.NoError(t, err)
	var actual []string
	for _, event := range page.Events {
		actual = append(actual, event.Caller.Name+" "+event.Arguments)
	}
	require.Equal(t, expected, actual)
}
