package tablet

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/codec"
	"restripe/internal/rpc"
	"restripe/internal/tablet/wire"
)

// callerAuditor passes on the caller of each call of getCountMethod.
type callerAuditor struct {
	Auditor
	callers chan *rpc.Caller
}

func (callerAuditor) IsAudited(method string, _ *rpc.Caller) bool {
	return method == string(getCountMethod)
}

func (auditor callerAuditor) RunCall(ctx context.Context, _ *Leader, call Call, run func(context.Context) error) error {
	auditor.callers <- call.Caller
	return run(ctx)
}

func TestRelayedCallIsAuditedWithItsFirstCaller(t *testing.T) {
	auditor := callerAuditor{callers: make(chan *rpc.Caller, 100)}
	firstHops := make(chan *rpc.Caller, 1)
	recordFirstHop := func(ctx context.Context, method string, isRelayed bool) error {
		if method == string(getCountMethod) && !isRelayed {
			firstHops <- rpc.GetCaller(ctx)
		}
		return nil
	}
	c := startCluster(t, 3, 3, HostOptions{Auditor: auditor, AuthorizeCall: recordFirstHop})
	requireTrue(c, fillMethod, fillRequest{Key: "key"})
	// Only the leader runs the handler, so each member is the destination in turn.
	for index, deadline := 0, time.Now().Add(time.Minute); time.Now().Before(deadline); index++ {
		request := wire.CallRequest{
			Format: wire.Format, Tablet: testTablet, Method: string(getCountMethod), Body: codec.Encode("key"),
			Request: RequestID{BaseIndex: 1}, RelayTo: c.peers[(index+1)%3].ID, Caller: &rpc.Caller{Name: "forged"},
		}
		_, err := wire.CallMethod.Call(t.Context(), c.client, c.peers[index%3], request)
		require.NoError(t, err)
		if firstHop := <-firstHops; len(auditor.callers) > 0 {
			require.Equal(t, firstHop, <-auditor.callers)
			return
		}
	}
	t.Fatal("no leader has run the call")
}
