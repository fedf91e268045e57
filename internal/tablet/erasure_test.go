package tablet

import (
	"bytes"
	"crypto/rand"
	"io"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// hasStoredText reports whether a file of the node contains text. It is also true if the files change meanwhile.
func (node *testNode) hasStoredText(t *testing.T, text string) bool {
	names, err := node.disk.List("metadata")
	require.NoError(t, err)
	return slices.ContainsFunc(names, func(name string) bool {
		file, err := node.disk.Open(node.disk.PathJoin("metadata", name))
		if err != nil {
			return true
		}
		defer file.Close()
		content, _ := io.ReadAll(file)
		return bytes.Contains(content, []byte(text))
	})
}

func TestErasureKeyRemovesOverwrittenValuesFromEveryDisk(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	c := startCluster(t, 3, 3, HostOptions{Retention: time.Second, ErasureKey: []byte("erase")})
	putValue := func(key, value string) {
		waitUntil(t, "the write is committed", func() bool {
			_, leader := c.findLeader()
			if leader == nil {
				return false
			}
			_, err := Update(t.Context(), leader, RequestID{}, "", func(transaction *Transaction) (bool, error) {
				transaction.Put([]byte(key), []byte(value))
				return true, nil
			})
			return err == nil
		})
	}
	secret := rand.Text()
	putValue("key", secret)
	for _, node := range c.nodes {
		waitUntil(t, "the node has stored the value", func() bool { return node.hasStoredText(t, secret) })
	}
	_, followers := c.waitForCurrentMembers()
	c.crashNodes(followers[0])
	putValue("key", "sealed")
	putValue("erase", "requested")
	c.startNode(followers[0])
	for _, node := range c.nodes {
		waitUntil(t, "the node has erased the value", func() bool { return !node.hasStoredText(t, secret) })
	}
}
