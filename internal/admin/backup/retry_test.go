package backup

import (
	"context"
	"io"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/errkind"
	"restripe/internal/erasure"
	"restripe/internal/shard"
	"restripe/internal/storage"
	"restripe/internal/storage/pack"
)

func TestRetriesEndAtOutageTimeoutOrOtherError(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for kind, expectedDuration := range map[errkind.Kind]time.Duration{
			errkind.Unavailable: outageTimeout + retryInterval, errkind.Corrupt: 0,
		} {
			startedAt := time.Now()
			require.ErrorIs(t, retryWhileUnavailable(t.Context(), func() error {
				return kind.Errorf("injected error")
			}), kind)
			require.Equal(t, expectedDuration, time.Since(startedAt))
		}
	})
}

// startProxyWithOutage returns the address of a proxy to target, which closes all connections for a second after the
// first.
func startProxyWithOutage(t *testing.T, target string) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	context.AfterFunc(t.Context(), func() { _ = listener.Close() })
	forwardBytes := func(destination, source net.Conn) {
		defer destination.Close()
		_, _ = io.Copy(destination, source)
	}
	var isUp atomic.Bool
	go func() {
		for client, err := listener.Accept(); err == nil; client, err = listener.Accept() {
			if !isUp.Load() {
				time.AfterFunc(time.Second, func() { isUp.Store(true) })
				_ = client.Close()
			} else if server, err := net.Dial("tcp", target); err == nil {
				go forwardBytes(server, client)
				go forwardBytes(client, server)
			}
		}
	}()
	return listener.Addr().String()
}

func TestSurveyCallsWaitForUnreachableNode(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	for name, call := range map[string]func(context.Context, *volumeSearch, storage.Location) error{
		"inspection": func(ctx context.Context, search *volumeSearch, _ storage.Location) error {
			_, err := search.inspectFiles(ctx, packedVolume)
			return err
		},
		"verification": func(ctx context.Context, search *volumeSearch, file storage.Location) error {
			_, err := search.isBlockStored(ctx, file, 0)
			return err
		},
		"written blocks": func(ctx context.Context, search *volumeSearch, _ storage.Location) error {
			_, err := search.listWrittenCandidates(ctx, shard.NewRanges(0, 1))
			return err
		},
		"read": func(ctx context.Context, search *volumeSearch, file storage.Location) error {
			_, _, err := search.readRowPrefix(ctx,
				pack.StoredRow{
					Sources: []storage.Location{file}, Shape: shard.RowShape{ChunkBlocks: 1, UsedSlots: 1},
				}, 1)
			return err
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			volume := newTestVolume(t, erasure.Nested, wideProfile)
			volume.appendRow(volume.newMembers(1, 100))
			node := volume.nodes[1]
			found, err := newSurvey(volume.ctx, volume.client, nodeSet{1: node})
			require.NoError(t, err)
			node.Info.Address = startProxyWithOutage(t, node.Info.Address)
			found.nodes[1] = node
			search := &volumeSearch{
				copySearch: &copySearch{survey: found}, id: packedVolume,
				allocated: []shard.Ranges{shard.NewRanges(0, 1)},
			}
			require.NoError(t, call(volume.ctx, search, found.locateFile(packedVolume, found.files[packedVolume][0])))
		})
	}
}
