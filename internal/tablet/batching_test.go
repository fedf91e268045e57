package tablet

import (
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/tablet/kv"
)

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
