package tablet

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/errkind"
	"restripe/internal/tablet/wire"
)

func TestCallIsAuthorizedAtEachHop(t *testing.T) {
	const errDirect, errRelayed errkind.Kind = "denied at the first hop", "denied after the relay"
	c := startCluster(t, 3, 3, HostOptions{AuthorizeCall: func(_ context.Context, method string, isRelayed bool) error {
		switch {
		case method == string(incrementMethod) && !isRelayed:
			return errDirect
		case method == string(getCountMethod) && isRelayed:
			return errRelayed
		}
		return nil
	}})
	requireTrue(c, fillMethod, fillRequest{Key: "key"})
	_, err := incrementMethod.Call(t.Context(), c.router, testTablet, "key")
	require.ErrorIs(t, err, errDirect)

	for method, expected := range map[Method[string, int64]]error{incrementMethod: errDirect, getCountMethod: errRelayed} {
		request := wire.CallRequest{Format: wire.Format, Tablet: testTablet, Method: string(method), RelayTo: c.peers[1].ID}
		reply, err := wire.CallMethod.Call(t.Context(), c.client, c.peers[0], request)
		require.NoError(t, err)
		require.ErrorIs(t, reply.Error.DecodeError(), expected)
	}
}
