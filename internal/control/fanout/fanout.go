// Package fanout calls many tablets or storage nodes with bounded concurrency.
package fanout

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/cluster/mapclient"
	"restripe/internal/tablet"
)

const (
	// NodeTaskTimeout bounds each task of RunOnNodes.
	NodeTaskTimeout   = 10 * time.Second
	nodeConcurrency   = 32
	tabletConcurrency = 128
)

// RunOnNodes runs task for each of peers until NodeTaskTimeout, or until that node is down.
func RunOnNodes(
	ctx context.Context, client *mapclient.Client, peers []topology.Peer, task func(context.Context, topology.Peer),
) {
	var tasks errgroup.Group
	tasks.SetLimit(nodeConcurrency)
	for _, peer := range peers {
		tasks.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, NodeTaskTimeout)
			defer cancel()
			ctx, unbind := client.BindToNode(ctx, peer.ID)
			defer unbind()
			task(ctx, peer)
			return nil
		})
	}
	_ = tasks.Wait()
}

// CallTablets calls method on all object tablets, and add on one response at a time.
func CallTablets[Request, Response any](
	ctx context.Context, client *mapclient.Client, clusterMap *cluster.Map, method tablet.Method[Request, Response],
	request Request, add func(Response),
) error {
	var mutex sync.Mutex
	var calls errgroup.Group
	calls.SetLimit(tabletConcurrency)
	for _, id := range clusterMap.ListObjectTablets() {
		calls.Go(func() error {
			response, err := method.Call(ctx, client.Router, id, request)
			if err == nil {
				mutex.Lock()
				defer mutex.Unlock()
				add(response)
			}
			return err
		})
	}
	return calls.Wait()
}
