package replica

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"restripe/internal/base/errkind"
)

func listSampleMessages() []Message {
	newRaft := func(kind raftpb.MessageType, entries ...*raftpb.Entry) *RaftMessage {
		return &RaftMessage{Body: &raftpb.Message{Type: &kind, Term: new(uint64(7)), Entries: entries}}
	}
	return []Message{
		{Raft: newRaft(raftpb.MsgApp, &raftpb.Entry{Data: []byte("data")}), Poller: 3},
		{Raft: newRaft(raftpb.MsgHeartbeat), IsIdle: true},
		{Raft: newRaft(raftpb.MsgHeartbeatResp), Last: &EntryID{Term: 7, Index: 1 << 40}},
		{Raft: newRaft(raftpb.MsgVote), Fences: []Fence{{Member: 2, Term: 5}}},
		{Confirmation: &Confirmation{Term: 7, Round: 300}},
		{Confirmation: &Confirmation{Term: 7, Round: 300, IsResponse: true}},
		{Poll: &Poll{MinTerm: 9}},
		{KeepAliveTerm: 7},
	}
}

func TestMessagesSurviveTheirEncodingAndTruncationsAreRefused(t *testing.T) {
	for _, expected := range listSampleMessages() {
		data := AppendMessage(nil, expected)
		for size := range len(data) {
			decoder := NewDecoder(data[:size])
			decoder.ReadMessage()
			require.ErrorIs(t, decoder.GetError(), errkind.Invalid, "%d of the bytes %x", size, data)
		}
		decoder := NewDecoder(data)
		actual := decoder.ReadMessage()
		require.NoError(t, decoder.GetError())
		require.False(t, decoder.HasMore())
		clear(data)
		if expected.Raft != nil {
			require.True(t, proto.Equal(expected.Raft.Body, actual.Raft.Body))
			actual.Raft = expected.Raft
		}
		require.Equal(t, expected, actual)
	}
}

func FuzzReadMessage(f *testing.F) {
	for _, message := range listSampleMessages() {
		f.Add(AppendMessage(nil, message))
	}
	f.Add([]byte{flagLimit})
	f.Fuzz(func(t *testing.T, data []byte) {
		decoder := NewDecoder(data)
		decoder.ReadMessage()
		if err := decoder.GetError(); err != nil {
			require.ErrorIs(t, err, errkind.Invalid)
			require.False(t, decoder.HasMore())
		} else {
			require.Less(t, data[0]&0x7f, byte(flagLimit))
		}
	})
}
