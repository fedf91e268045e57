package server

import (
	"context"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"restripe/internal/base/topology"
	"restripe/internal/config"
	"restripe/internal/rpc"
	"restripe/internal/rpc/rpctest"
)

func TestShardCallsRequireTheRoleThatMakesThem(t *testing.T) {
	authority, err := rpc.NewAuthority()
	require.NoError(t, err)
	endpoints := map[config.Role]*rpctest.Endpoint{}
	for index, role := range []config.Role{config.RoleGateway, config.RoleStorage, config.RoleMetadata, config.RoleAdmin} {
		encoded, err := authority.IssueCredentials(string(role), role)
		require.NoError(t, err)
		credentials, err := rpc.ParseCredentials(encoded)
		require.NoError(t, err)
		endpoints[role] = rpctest.StartEndpoint(t, credentials, topology.Peer{ID: topology.NodeID(index + 1)})
	}
	const authorizeMethod rpc.Method[string, struct{}] = "test.Authorize"
	node := endpoints[config.RoleStorage]
	authorizeMethod.Handle(node.Server, func(ctx context.Context, method string) (struct{}, error) {
		return struct{}{}, authorizeNodeCall(ctx, method)
	})
	expectedRoles := map[string][]config.Role{
		"storage.Inspect":       {config.RoleMetadata, config.RoleAdmin},
		"storage.ListUnwritten": {config.RoleMetadata, config.RoleAdmin},
		"storage.Write":         {config.RoleGateway, config.RoleStorage},
	}
	for _, method := range []string{"storage.Punch", "storage.Delete", "storage.EraseJournal", "storage.PollJob", "pack.BuildRow", "coordinator.Sweep"} {
		expectedRoles[method] = []config.Role{config.RoleMetadata}
	}
	for method, roles := range expectedRoles {
		for role, caller := range endpoints {
			_, err := authorizeMethod.Call(t.Context(), caller.Client, node.Peer, method)
			if slices.Contains(roles, role) {
				assert.NoError(t, err, "%s by %s", method, role)
			} else {
				assert.ErrorIs(t, err, errMissingRole, "%s by %s", method, role)
			}
		}
	}
}
