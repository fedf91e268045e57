package object_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"restripe/internal/gateway/object"
	"restripe/internal/metadata"
)

// The copies exceed both budgets while each holds a share of the other, and their source is deleted before they write.
// Every other copy fails in its commit.
func testConcurrentCopies(t *testing.T, c *testCluster) {
	const copyCount = 12
	g, clients, data := c.createBucket(t), newStalledClients(t), generateBytes(1, 17<<20)
	g.SetMemoryBudgets(stallTestBudget)
	require.NoError(t, g.putBytes("source", data))
	clients.startRequests(g, copyCount, func(index int, stall func()) {
		download, err := g.GetObject(g.ctx, object.GetRequest{Bucket: g.bucket, Key: "source"})
		if !assert.NoError(t, err) {
			return
		}
		defer download.Body.Close()
		condition := metadata.WriteCondition{IfMatch: []string{"", "*"}[index%2]}
		err = download.StreamBody(func(body object.Body) error {
			stall()
			_, err := g.putBody(fmt.Sprint(index), body, condition)
			return err
		})
		assert.ErrorIs(t, err, []error{nil, metadata.ErrNoSuchKey}[index%2])
	})
	g.deleteKeys("source")
	require.NoError(t, c.admin.CollectGarbage(c.ctx, true))
	clients.finishRequests()
	for index := 0; index < copyCount; index += 2 {
		g.requireBytes(fmt.Sprint(index), nil, data)
	}
}
