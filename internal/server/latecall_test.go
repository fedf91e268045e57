package server

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"restripe/internal/base/codec"
	"restripe/internal/base/topology"
	"restripe/internal/cluster/access"
	"restripe/internal/cluster/mapclient"
	"restripe/internal/cluster/usage"
	"restripe/internal/control/controller"
	"restripe/internal/control/coordinator"
	"restripe/internal/control/ranges"
	"restripe/internal/metadata"
	"restripe/internal/metadata/bucketmeta"
	"restripe/internal/metadata/keyspace"
	"restripe/internal/rpc/rpctest"
	"restripe/internal/tablet"
	"restripe/internal/tablet/routing"
	"restripe/internal/tablet/wire"
)

const replayTablet tablet.ID = 1

// replayFixture is one tablet with the handlers of a metadata server.
type replayFixture struct {
	t            *testing.T
	endpoint     *rpctest.Endpoint
	host         *tablet.Host
	leader       *tablet.Leader
	restoreEpoch atomic.Uint32
	// router is that of a node, and has had an answer in restore epoch 0.
	router *routing.Router
}

func newReplayFixture(t *testing.T) *replayFixture {
	t.Parallel()
	endpoint := rpctest.StartEndpoint(t, rpctest.NewCredentials(t), topology.Peer{ID: 1})
	f, leaders := &replayFixture{t: t, endpoint: endpoint}, make(chan *tablet.Leader, 1)
	host, err := tablet.OpenHost(tablet.HostOptions{
		Directory: "metadata", FileSystem: vfs.NewMem(), Self: endpoint.Peer, Server: endpoint.Server,
		Client: endpoint.Client, GetRestoreEpoch: f.restoreEpoch.Load,
		OnLeadership: func(_ context.Context, leader *tablet.Leader) { leaders <- leader },
	})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, host.Close()) })
	client := mapclient.New(endpoint.Client, []string{endpoint.Peer.Address})
	registerTabletHandlers(host, endpoint.Server, client, controller.NewService(endpoint.Peer.ID, client),
		coordinator.NewService(client),
		ranges.NewService(client, func(context.Context, *tablet.Leader) error { return nil }))
	usage.NewService(client).RegisterHandlers(host)
	require.NoError(t, tablet.Bootstrap(t.Context(), endpoint.Client, replayTablet, []topology.Peer{endpoint.Peer}))
	f.host, f.leader, f.router = host, <-leaders, client.Router
	_, err = f.leader.GetConfirmedTime(t.Context())
	require.NoError(t, err)
	f.router.EnableAnswerPinning()
	requireCall(f, access.ListKeys, "")
	return f
}

func requireCall[Request, Response any](
	f *replayFixture, method tablet.Method[Request, Response], request Request,
) Response {
	f.t.Helper()
	response, err := method.Call(f.t.Context(), f.router, replayTablet, request)
	require.NoError(f.t, err)
	return response
}

// newAttempt returns what a router would send now.
func (f *replayFixture) newAttempt(method string, request any) wire.CallRequest {
	probe := wire.CallRequest{Format: wire.Format, Tablet: replayTablet}
	attempt := probe
	attempt.Method, attempt.Body = method, codec.Encode(request)
	attempt.Request.BaseIndex = f.sendAttempt(probe).Applied
	attempt.Deadline = wire.Deadline(time.Now().Add(time.Hour).UnixMicro())
	return attempt
}

func (f *replayFixture) sendAttempt(attempt wire.CallRequest) wire.CallReply {
	f.t.Helper()
	reply, err := wire.CallMethod.Call(f.t.Context(), f.endpoint.Client, f.endpoint.Peer, attempt)
	require.NoError(f.t, err)
	return reply
}

// isView relies on a quorum read, which has no access to a transaction.
func (f *replayFixture) isView(method string) bool {
	attempt := f.newAttempt(method, nil)
	attempt.IsQuorumRead, attempt.Body = true, []byte{0xff}
	return f.sendAttempt(attempt).Disposition == wire.DispositionAnswered
}

// replaysWithoutDeadline has a case for each method that accepts an attempt of any age. It shows what refuses an
// obsolete one.
var replaysWithoutDeadline = map[string]func(*replayFixture){
	"ranges.ImportChunk": replayChunkAfterBucketDeletion,
	// The server also refuses this method once its restore has finished.
	string(metadata.RestoreRecords): func(f *replayFixture) {
		_, err := metadata.RestoreRecords.Call(f.t.Context(), f.router, replayTablet, metadata.RestoreBatch{Epoch: 1})
		require.ErrorIs(f.t, err, tablet.ErrOtherRestoreEpoch)
	},
}

// F731: the calls of a transfer arrive again after the deletion of their bucket, within their deadlines.
func replayChunkAfterBucketDeletion(f *replayFixture) {
	const (
		prepareDestination tablet.Method[metadata.MarkerRequest, metadata.Empty] = "metadata.PrepareDestination"
		importChunk        tablet.Method[metadata.Chunk, metadata.Empty]         = "ranges.ImportChunk"
	)
	marker := metadata.MarkerRequest{Bucket: bucketmeta.BucketID{1}}
	chunk := metadata.Chunk{
		BatchID: metadata.BatchID{Bucket: marker.Bucket, Number: 2}, Region: keyspace.Region{Slots: keyspace.AllSlots},
		IsLast: true,
	}
	listObjects := func() error {
		_, err := metadata.ListObjects.Call(f.t.Context(), f.router, replayTablet,
			metadata.ListRequest{Bucket: marker.Bucket, ListQuery: metadata.ListQuery{Limit: 1}})
		return err
	}
	requireCall(f, prepareDestination, marker)
	requireCall(f, importChunk, chunk)
	require.NoError(f.t, listObjects())
	for _, action := range []metadata.MarkerAction{metadata.CloseMarker, metadata.RemoveMarker} {
		requireCall(f, metadata.UpdateMarker, metadata.MarkerRequest{Bucket: marker.Bucket, Action: action, DeletionEpoch: 1})
	}
	f.sendAttempt(f.newAttempt(string(prepareDestination), marker))
	f.sendAttempt(f.newAttempt(string(importChunk), chunk))
	require.ErrorIs(f.t, listObjects(), bucketmeta.ErrNoSuchBucket)
}

func TestEveryMethodRefusesALateAttemptOrHasAReplay(t *testing.T) {
	f := newReplayFixture(t)
	var acceptingMethods []string
	for _, method := range f.host.ListMethods() {
		attempt := f.newAttempt(method, nil)
		// A handler that runs refuses this body, and so has no effect on the other cases.
		attempt.Body, attempt.Deadline = []byte{0xff}, wire.Deadline(time.Now().Add(-time.Second).UnixMicro())
		if f.sendAttempt(attempt).Disposition != wire.DispositionLate && !f.isView(method) {
			acceptingMethods = append(acceptingMethods, method)
		}
	}
	require.Len(t, acceptingMethods, len(replaysWithoutDeadline), "%v", acceptingMethods)
	for _, method := range acceptingMethods {
		require.Contains(t, replaysWithoutDeadline, method)
		replaysWithoutDeadline[method](f)
	}
}

// F732 to F735.
func TestEveryMethodRefusesANodeWithStateOfAnEarlierRestoreEpoch(t *testing.T) {
	f := newReplayFixture(t)
	f.restoreEpoch.Store(1)
	// A node raises this bound when it hears of the restore, before it exits.
	for _, minEpoch := range []uint32{0, 1} {
		f.router.SetMinRestoreEpoch(minEpoch)
		for _, method := range f.host.ListMethods() {
			_, err := routing.Call[any](t.Context(), f.router, replayTablet, method, nil)
			require.ErrorIs(t, err, tablet.ErrOtherRestoreEpoch, method)
			_, err = routing.CallView[any](t.Context(), f.router, replayTablet, method, nil)
			require.ErrorIs(t, err, tablet.ErrOtherRestoreEpoch, method)
		}
	}
	_, err := access.ListKeys.Call(routing.WithAnyRestoreEpoch(t.Context()), f.router, replayTablet, "")
	require.NoError(t, err)
}

func (f *replayFixture) createSuspendedCustomer() (suspension, resumption access.CustomerChange) {
	requireCall(f, access.ChangeCustomer, access.CustomerChange{Name: "acme", QuotaBytes: new(int64(1))})
	suspension = access.CustomerChange{Name: "acme", IsSuspended: new(true)}
	requireCall(f, access.ChangeCustomer, suspension)
	return suspension, access.CustomerChange{Name: "acme", IsSuspended: new(false)}
}

// F783: the first call of a command has no deadline, and may be of any age.
func TestAttemptWithoutADeadlineHasNoEffect(t *testing.T) {
	f := newReplayFixture(t)
	_, resumption := f.createSuspendedCustomer()
	attempt := f.newAttempt(string(access.ChangeCustomer), resumption)
	attempt.Deadline = 0
	assert.Equal(t, wire.DispositionLate, f.sendAttempt(attempt).Disposition)
	require.True(t, requireCall(f, access.GetCustomerRecord, "acme").IsSuspended)

	f.router = mapclient.New(f.endpoint.Client, []string{f.endpoint.Peer.Address}).Router
	require.False(t, requireCall(f, access.ChangeCustomer, resumption).IsSuspended)
}

// F783, for attempts that arrive within their deadlines.
func TestAbandonedAttemptUndoesNoLaterChangeOfAccess(t *testing.T) {
	f := newReplayFixture(t)
	suspension, resumption := f.createSuspendedCustomer()
	key := access.Key{AccessKey: "access", SecretKey: "secret", Customer: "acme", Grants: map[string]access.Rights{}}
	require.NoError(t, tablet.UpdateLocally(t.Context(), f.leader, "", func(transaction *tablet.Transaction) error {
		return access.PutKey(transaction, key)
	}))
	grant := access.GrantRequest{AccessKey: key.AccessKey, Grant: access.Grant{Bucket: "bucket", Rights: access.AllRights}}
	attempts := []wire.CallRequest{
		f.newAttempt(string(access.ChangeCustomer), resumption), f.newAttempt(string(access.ResetCustomer), "acme"),
		f.newAttempt(string(access.SetGrant), grant),
	}
	requireCall(f, access.ChangeCustomer, suspension)
	grant.Rights = 0
	expectedKey := requireCall(f, access.SetGrant, grant)
	for index, attempt := range attempts {
		attempt.Request.Random[0] = byte(index)
		assert.Equal(t, wire.DispositionExpired, f.sendAttempt(attempt).Disposition, attempt.Method)
	}
	require.True(t, requireCall(f, access.GetCustomerRecord, "acme").IsSuspended)
	require.Equal(t, expectedKey.Grants, requireCall(f, access.ListKeys, "acme")[0].Grants)
}
