package test

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"restripe/internal/devtools/devcluster"
)

// Each client reads one object, and keeps its connection open.
func TestIdleClientsDoNotExhaustGatewayDescriptors(t *testing.T) {
	const descriptorLimit, requestTimeout = 512, 5 * time.Second
	cluster := startCluster(t, "--tablets", "1", "--nodes", "9", "--racks", "3")
	objects := cluster.putObjects("objects/", []int64{1})
	nodes := cluster.readManifest().Nodes
	gateway := nodes[slices.IndexFunc(nodes, func(node devcluster.Node) bool { return node.S3Address != "" })]
	require.NoError(t, unix.Prlimit(gateway.PID, unix.RLIMIT_NOFILE, &unix.Rlimit{Cur: descriptorLimit, Max: descriptorLimit}, nil))
	var violation error
	for index := 0; index <= descriptorLimit && violation == nil; index++ {
		ctx, cancel := context.WithTimeout(t.Context(), requestTimeout)
		if err := cluster.newGatewayClient("http://"+gateway.S3Address).VerifyObjects(ctx, objects); err != nil {
			violation = fmt.Errorf("GET beside %d idle connections: %w", index, err)
		}
		cancel()
	}
	require.NoError(t, violation)
}
