// Package usage measures and limits what customers store and request.
//
// Each object tablet counts the bytes of its buckets in the transactions that change them. The root's leader sums
// those counters in memory, derives the remaining quotas, and integrates the sums over time. Gateways report their
// requests to it. The root stores one Activity per day and bucket.
package usage

import (
	"cmp"
	"context"
	"sync"
	"sync/atomic"
	"time"

	"restripe/internal/base/clock"
	"restripe/internal/base/errkind"
	"restripe/internal/base/release"
	"restripe/internal/cluster/access"
	"restripe/internal/cluster/mapclient"
	"restripe/internal/metadata"
	"restripe/internal/tablet"
)

// measurementInterval, with the poll of the gateways, bounds the delay of a quota.
const measurementInterval = 5 * time.Second

// Methods of the root tablet.
const (
	// GetStorage returns what the buckets hold now.
	GetStorage tablet.Method[StorageRequest, Storage] = "usage.GetStorage"
	// GetActivity returns the records of one day, ordered by customer and bucket.
	GetActivity tablet.Method[ActivityRequest, []DailyRecord] = "usage.GetActivity"
)

// StorageRequest selects one customer, or all for "".
type StorageRequest struct {
	Customer string
	// AcceptsCached asks for the latest periodic measurement instead of a new one.
	AcceptsCached bool
	// Limit, unless 0, is the number of buckets in a page, and After the last name of the previous page. Only the first
	// page has the customers. They need release.Level5.
	Limit int    `cbor:",omitempty"`
	After string `cbor:",omitempty"`
}

// Storage is one measurement.
type Storage struct {
	MeasuredAt time.Time
	// Customers has those with a valid key, a limit or a suspension, in no order. Buckets is ordered by name.
	Customers []access.Customer
	Buckets   []BucketStorage
	// Gap is empty if Buckets is exact. Otherwise it names the tablets whose figures are old or missing.
	Gap string
}

// CollectStorage joins the pages of request. Later ones come from the latest measurement, which may be a newer one.
func CollectStorage(request StorageRequest, getPage func(StorageRequest) (Storage, error)) (Storage, error) {
	page, err := getPage(request)
	storage := page
	for err == nil && request.Limit > 0 && len(page.Buckets) == request.Limit {
		request.AcceptsCached, request.After = true, page.Buckets[request.Limit-1].Name
		page, err = getPage(request)
		storage.Buckets, storage.Gap = append(storage.Buckets, page.Buckets...), cmp.Or(storage.Gap, page.Gap)
	}
	return storage, err
}

// BucketStorage is the sum of a bucket's counters.
type BucketStorage struct {
	_              struct{} `cbor:",toarray"`
	Customer, Name string
	Usage          metadata.BucketUsage
}

// ActivityRequest selects one customer, or all for "".
type ActivityRequest struct {
	Day      Day
	Customer string
	// Limit, unless 0, is the size of a page, and After the last key of the previous page. They need release.Level5.
	Limit int       `cbor:",omitempty"`
	After *DailyKey `cbor:",omitempty"`
}

// Service is the part of this package that runs on a metadata server.
type Service struct {
	cluster *mapclient.Client
	// ledger is that of the latest leadership of the root, or nil.
	ledger   atomic.Pointer[ledger]
	recounts recountRunner
	shares   shareAllocator
}

// NewService returns a service that finds the tablets through client.
func NewService(client *mapclient.Client) *Service {
	return &Service{cluster: client, recounts: recountRunner{permit: make(chan struct{}, 1)}}
}

// RegisterHandlers makes host serve the methods of this package.
func (service *Service) RegisterHandlers(host *tablet.Host) {
	getCounters.Handle(host, service.recounts.serveCounters)
	handleOnLedger(service, host, GetStorage, (*ledger).getStorage)
	handleOnLedger(service, host, GetActivity, (*ledger).getActivity)
	handleOnLedger(service, host, getBilledBytes, (*ledger).getBilledBytes)
	reportTraffic.Handle(host, serveTrafficReport)
	exchangeShares.Handle(host, service.shares.serveExchange)
}

// handleOnLedger waits for the ledger of the leader, which starts just after the leadership.
func handleOnLedger[Request, Response any](
	service *Service, host *tablet.Host, method tablet.Method[Request, Response],
	serve func(*ledger, context.Context, Request) (Response, error),
) {
	method.Handle(host, func(
		ctx context.Context, leader *tablet.Leader, _ tablet.RequestID, request Request,
	) (response Response, err error) {
		if leader.GetID() != metadata.RootTablet {
			return response, errkind.Invalid.Errorf("%s is a method of the root tablet", method)
		}
		for err == nil {
			if current := service.ledger.Load(); current != nil && current.leader == leader {
				return serve(current, ctx, request)
			}
			err = clock.Sleep(ctx, 10*time.Millisecond)
		}
		return response, err
	})
}

// RunLeader returns when ctx, the context of the leadership, ends.
func (service *Service) RunLeader(ctx context.Context, leader *tablet.Leader) {
	if leader.GetID() != metadata.RootTablet {
		service.recounts.runLeader(ctx, leader)
		return
	}
	getLevel := func() release.Level { return service.cluster.GetMap().FormatVersion }
	current := newLedger(leader, remoteTablets{service.cluster}, getLevel)
	service.ledger.Store(current)
	defer service.ledger.CompareAndSwap(current, nil)
	var tasks sync.WaitGroup
	defer tasks.Wait()
	tasks.Go(func() { clock.RunPeriodically(ctx, "store the byte-hours", flushInterval, current.accrual.flushShards) })
	clock.RunPeriodically(ctx, "measure the usage", measurementInterval, func(ctx context.Context) error {
		// A cluster that is not initialized, or is being restored, has no map.
		if service.cluster.GetMap().Version == 0 {
			return nil
		}
		_, err := current.measureStorage(ctx, false)
		return err
	})
}
