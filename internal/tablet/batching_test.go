package tablet

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"restripe/internal/base/topology"
	"restripe/internal/tablet/kv"
	"restripe/internal/tablet/replica"
)

func newDelayedAppend(to topology.Peer, index uint64) replica.Envelope {
	body := &raftpb.Message{Type: raftpb.MsgApp.Enum(), Index: new(index - 1), Entries: []*raftpb.Entry{{}}}
	return replica.Envelope{To: to, MayWait: true, Message: replica.Message{Raft: &replica.RaftMessage{Body: body}}}
}

func TestDelayedAppendsLeaveWithAnUrgentOneOrALateCommit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		host, peer := &Host{}, topology.Peer{ID: 2}
		l := &link{wakeup: newSignal(), maxDelay: maxAppendDelay}
		host.links.Store(linkKey{peer: peer, kind: appendLink}, l)
		appends := newDelayedAppends(host.expediteAppends)
		sendDelayed := func(index uint64) {
			host.sendMessage(1, newDelayedAppend(peer, index))
			appends.noteEnvelope(newDelayedAppend(peer, index))
			appends.updateTimer(index - 1)
		}
		requireFrame := func(expectedDelay time.Duration, expectedCount int) {
			t.Helper()
			startedAt := time.Now()
			select {
			case <-appends.timer.C:
				appends.expediteAll()
				<-l.wakeup
			case <-l.wakeup:
			}
			require.Equal(t, expectedDelay, time.Since(startedAt))
			require.Len(t, l.takeMessages(targetFrameBytes), expectedCount)
		}

		sendDelayed(1)
		appends.updateTimer(1)
		requireFrame(maxAppendDelay, 1)

		sendDelayed(2)
		requireFrame(replica.MaxMessageDelay, 1)

		sendDelayed(3)
		sendDelayed(4)
		appends.updateTimer(3)
		requireFrame(replica.MaxMessageDelay, 2)

		sendDelayed(5)
		urgent := newDelayedAppend(peer, 1)
		urgent.MayWait = false
		host.sendMessage(2, urgent)
		requireFrame(0, 2)
	})
}

func TestReleasesShareOneEntry(t *testing.T) {
	t.Parallel()
	const releaseCount = 50
	_, leader := startCluster(t, 1, 1, HostOptions{}).waitForLeader()
	ids := make([]RequestID, releaseCount)
	for index := range ids {
		ids[index] = RequestID{BaseIndex: leader.driver.status.Load().Applied, Random: [len(kv.RequestID{}.Random)]byte{byte(index)}}
		_, err := incrementCount(t.Context(), leader, ids[index], "key")
		require.NoError(t, err)
	}
	firstIndex := leader.driver.status.Load().Applied
	for _, id := range ids {
		_, err := receiveRelease(t.Context(), leader, RequestID{}, []RequestID{id})
		require.NoError(t, err)
	}
	_, err := incrementCount(t.Context(), leader, RequestID{}, "key")
	require.NoError(t, err)
	byteCount, err := leader.GetByteCount()
	require.NoError(t, err)
	require.EqualValues(t, len("ukey")+8+8, byteCount, "a proposal takes the releases along")
	require.Less(t, leader.driver.status.Load().Applied, firstIndex+releaseCount/2)
}
