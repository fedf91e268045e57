package transport

import (
	"context"
	"io"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"restripe/internal/base/topology"
	"restripe/internal/base/wakeup"
	"restripe/internal/rpc"
	"restripe/internal/rpc/rpctest"
	"restripe/internal/tablet/replica"
)

func newDelayedAppend(to topology.Peer, index uint64) replica.Envelope {
	body := &raftpb.Message{Type: raftpb.MsgApp.Enum(), Index: new(index - 1), Entries: []*raftpb.Entry{{}}}
	return replica.Envelope{To: to, MayWait: true, Message: replica.Message{Raft: &replica.RaftMessage{Body: body}}}
}

func TestDelayedAppendsLeaveWithAnUrgentOneOrALateCommit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		endpoint, peer := &Endpoint{}, topology.Peer{ID: 2}
		l := &link{wakeup: wakeup.NewSignal(), maxDelay: maxAppendDelay}
		endpoint.links.Store(linkKey{peer: peer, kind: appendLink}, l)
		appends := endpoint.NewDelayedAppends()
		sendDelayed := func(index uint64) {
			endpoint.SendMessage(1, newDelayedAppend(peer, index))
			appends.NoteEnvelope(newDelayedAppend(peer, index))
			appends.UpdateTimer(index - 1)
		}
		requireFrame := func(expectedDelay time.Duration, expectedCount int) {
			t.Helper()
			startedAt := time.Now()
			select {
			case <-appends.timer.C:
				appends.ExpediteAll()
				<-l.wakeup
			case <-l.wakeup:
			}
			require.Equal(t, expectedDelay, time.Since(startedAt))
			require.Len(t, l.takeMessages(targetFrameBytes), expectedCount)
		}

		sendDelayed(1)
		appends.UpdateTimer(1)
		requireFrame(maxAppendDelay, 1)

		sendDelayed(2)
		requireFrame(replica.MaxMessageDelay, 1)

		sendDelayed(3)
		sendDelayed(4)
		appends.UpdateTimer(3)
		requireFrame(replica.MaxMessageDelay, 2)

		sendDelayed(5)
		urgent := newDelayedAppend(peer, 1)
		urgent.MayWait = false
		endpoint.SendMessage(2, urgent)
		requireFrame(0, 2)
	})
}

func TestStreamWhoseFramesAreNotAcknowledgedIsReplacedEarly(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	credentials := rpctest.NewCredentials(t)
	sender := rpctest.StartEndpoint(t, credentials, topology.Peer{ID: 1})
	receiver := rpctest.StartEndpoint(t, credentials, topology.Peer{ID: 2})
	var hasShortStream atomic.Bool
	discardFrames := func(
		_ context.Context, request messagesRequest, payload io.Reader, respond rpc.Responder[struct{}],
	) error {
		startedAt := time.Now()
		if _, err := io.Copy(io.Discard, payload); err != nil {
			return err
		}
		if request.Link == heartbeatLink && time.Since(startedAt) < streamDuration/2 {
			hasShortStream.Store(true)
		}
		return respond(struct{}{}, nil)
	}
	messagesMethod.HandleStream(receiver.Server, discardFrames)
	endpoint := NewEndpoint(t.Context(), Options{
		Self: sender.Peer, Client: sender.Client, StartTask: func(task func()) bool { go task(); return true },
		GetRestoreEpoch: func() uint32 { return 0 }, IsLowOnSpace: func() bool { return false },
		ListAddresses: func(topology.NodeID) []string { return nil }, OnBrokenStream: func(topology.Peer) {},
	})
	heartbeat := replica.Message{Raft: &replica.RaftMessage{Body: &raftpb.Message{Type: raftpb.MsgHeartbeat.Enum()}}}
	require.Eventually(t, func() bool {
		endpoint.SendMessage(1, replica.Envelope{To: receiver.Peer, Message: heartbeat})
		return hasShortStream.Load()
	}, 30*time.Second, replica.TickInterval, "a stream of heartbeats has ended early")
}

func TestUnknownWireFormatIsRefused(t *testing.T) {
	err := (&Endpoint{}).receiveMessages(t.Context(), messagesRequest{Format: 5}, nil, nil)
	require.ErrorContains(t, err, "wire format 5 is unknown")
}
