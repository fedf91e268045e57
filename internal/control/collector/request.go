package collector

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"restripe/internal/base/clock"
	"restripe/internal/cluster"
	"restripe/internal/cluster/mapclient"
	"restripe/internal/control/fencing"
	"restripe/internal/tablet"
	"restripe/internal/tablet/table"
)

// CollectionID identifies a request. The epoch alone does not, because a restore can make the root issue it again.
type RequestID struct {
	Epoch       uint64    `cbor:"1,keyasint"`
	RequestedAt time.Time `cbor:"2,keyasint,omitzero"`
}

// collectionTable holds the last request that the tablet has accepted, and the last whose garbage it has freed.
const (
	collectionTable     = table.Table[RequestID](fencing.CounterTable)
	acceptedRequestKey  = "accepted"
	collectedRequestKey = "collected"
)

// findIndex returns the Raft index at which id was stored under key, or 0 if the key has another request.
func (id RequestID) findIndex(ctx context.Context, leader *tablet.Leader, key string) (uint64, error) {
	return tablet.View(ctx, leader, func(reader tablet.Reader) (uint64, error) {
		stored, _, err := collectionTable.Get(reader, []byte(key))
		if err != nil || stored.Epoch != id.Epoch || !stored.RequestedAt.Equal(id.RequestedAt) {
			return 0, err
		}
		return collectionTable.GetVersion(reader, []byte(key))
	})
}

func (id RequestID) storeRecord(ctx context.Context, leader *tablet.Leader, key string) error {
	return tablet.UpdateLocally(ctx, leader, "", func(transaction *tablet.Transaction) error {
		collectionTable.Put(transaction, []byte(key), id)
		return nil
	})
}

// Request is an administrator's request as one tablet has accepted it.
type Request struct {
	RequestID
	PackingEpoch uint64
	// Index is the Raft index of the acceptance. Every deletion that preceded the request has a lower one, whatever
	// the clocks of the root and of earlier leaders have shown.
	index uint64
}

// requestQueue passes the requests of the cluster map to the collector, and then to the compactor. A request covers
// all earlier ones, so each stage takes only the latest. Both requests are nil before the first one.
type requestQueue struct {
	accepted  atomic.Pointer[Request]
	collected atomic.Pointer[Request]
	// changed follows each change of those fields.
	changed clock.Signal
}

// acceptRequests accepts each request as soon as the map has it, also while an earlier one is being served, so that
// later deletions keep their delay. prepare enqueues the garbage that a request implies.
func (queue *requestQueue) acceptRequests(
	ctx context.Context, client *mapclient.Client, leader *tablet.Leader, prepare func(context.Context) error,
) {
	var acceptedEpoch uint64
	clock.RunPeriodically(ctx, "accept a collection request", collectionCheckInterval, func(ctx context.Context) error {
		for {
			clusterMap, changed := client.WatchMap()
			if clusterMap.CollectionEpoch > acceptedEpoch {
				if err := queue.acceptRequest(ctx, leader, &clusterMap.Config, prepare); err != nil {
					return err
				}
				acceptedEpoch = clusterMap.CollectionEpoch
			}
			select {
			case <-changed:
			case <-ctx.Done():
				return nil
			}
		}
	})
}

// acceptRequest resumes the request of config where an earlier leader has left it.
func (queue *requestQueue) acceptRequest(
	ctx context.Context, leader *tablet.Leader, config *cluster.Config, prepare func(context.Context) error,
) error {
	request := &Request{
		RequestID:    RequestID{config.CollectionEpoch, config.CollectionRequestedAt},
		PackingEpoch: config.PackingEpoch,
	}
	defer queue.changed.Notify()
	collectedIndex, err := request.findIndex(ctx, leader, collectedRequestKey)
	if err != nil {
		return err
	}
	// A request without a time is of records format 1 or 2, which do not record that it has been served.
	if collectedIndex != 0 || request.RequestedAt.IsZero() {
		queue.collected.Store(request)
		return nil
	}
	request.index, err = request.findIndex(ctx, leader, acceptedRequestKey)
	if err == nil && request.index == 0 {
		if err := prepare(ctx); err != nil {
			return err
		}
		storeErr := request.storeRecord(ctx, leader, acceptedRequestKey)
		request.index, err = request.findIndex(ctx, leader, acceptedRequestKey)
		err = errors.Join(storeErr, err)
	}
	if err == nil {
		queue.accepted.Store(request)
	}
	return err
}

// getPendingRequest returns the latest request, or nil if its garbage has been freed.
func (queue *requestQueue) getPendingRequest() *Request {
	if accepted := queue.accepted.Load(); accepted != queue.collected.Load() {
		return accepted
	}
	return nil
}

// markCollected records that the garbage of request has been freed.
func (queue *requestQueue) markCollected(ctx context.Context, leader *tablet.Leader, request *Request) error {
	err := request.storeRecord(ctx, leader, collectedRequestKey)
	if err == nil {
		queue.collected.Store(request)
		queue.changed.Notify()
	}
	return err
}
