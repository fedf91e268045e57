package tablet

import (
	"bytes"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"restripe/internal/base/errkind"
	"restripe/internal/base/topology"
	"restripe/internal/tablet/wire"
)

func TestUnknownDiskFormatAndForeignDiskAreRefused(t *testing.T) {
	t.Parallel()
	node := startCluster(t, 1, 1, HostOptions{}).nodes[0]
	options := node.host.options
	options.FileSystem, options.Self.ID = node.copyDisk(), 2
	_, err := OpenHost(options)
	require.ErrorContains(t, err, "belongs to node")

	require.NoError(t, node.host.database.Set([]byte(identityKey), []byte{diskFormat + 1}, pebble.Sync))
	options.FileSystem, options.Self = node.copyDisk(), node.peer
	_, err = OpenHost(options)
	require.ErrorContains(t, err, "disk format 5 is unknown")
}

func TestUnknownWireFormatIsRefused(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 1, HostOptions{})
	_, callErr := wire.CallMethod.Call(t.Context(), c.client, c.peers[0], wire.CallRequest{Format: 5})
	_, snapshotErr := snapshotMethod.Call(t.Context(), c.client, c.peers[0], snapshotRequest{Format: 5})
	_, bootstrapErr := bootstrapMethod.Call(
		t.Context(), c.client, c.peers[0], bootstrapRequest{Format: 5, Members: c.peers},
	)
	for _, err := range []error{callErr, snapshotErr, bootstrapErr} {
		require.ErrorContains(t, err, "wire format 5 is unknown")
	}
}

func TestInvalidMembersAreRefused(t *testing.T) {
	member := topology.Peer{ID: 1, Address: "127.0.0.1:1"}
	for _, members := range [][]topology.Peer{nil, {{ID: 1}}, {{Address: member.Address}}, {member, member}} {
		require.ErrorIs(t, checkMembers(members), errkind.Invalid)
	}
}

func FuzzReadRecords(f *testing.F) {
	f.Add([]byte{1, 'k', 1, 'v', 0})
	f.Add([]byte{0xff, 0xff, 0xff, 0xff, 0x7f})
	f.Fuzz(func(t *testing.T, stream []byte) {
		size := 0
		err := readRecords(bytes.NewReader(stream), func(key, value []byte) error {
			size += 2 + len(key) + len(value)
			return nil
		})
		if err == nil {
			require.Less(t, size, len(stream), "an accepted stream holds its records and a terminator")
		}
	})
}
