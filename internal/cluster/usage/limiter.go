package usage

import (
	"context"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"restripe/internal/base/budget"
	"restripe/internal/base/clock"
	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/cluster/access"
	"restripe/internal/cluster/mapclient"
	"restripe/internal/config"
	"restripe/internal/metadata"
)

const (
	// A request above its customer's rate waits for up to maxRequestDelay, behind at most maxWaitingRequests others.
	maxRequestDelay    = 5 * time.Second
	maxWaitingRequests = 1024
	// burstDuration is the time whose tokens a bucket holds.
	burstDuration = 200 * time.Millisecond
	// maxTokenSleep lets a waiter notice a new share.
	maxTokenSleep = 100 * time.Millisecond
	// idleTimeout is when a gateway forgets a limit that it no longer uses.
	idleTimeout = 5 * time.Second
	// A gateway that has not had to wait asks for demandMargin times its use, and for at least minDemand.
	demandMargin = 1.25
	minDemand    = 0.01
)

// Limiter applies the request rates and bandwidths of customers on one gateway. A limit holds for the whole cluster:
// the root divides it among the gateways by their demand. While the root is unavailable, the shares stay as they are.
type Limiter struct {
	gateway topology.NodeID
	// countGateways gives the share with which a limit starts.
	countGateways func() int
	exchange      func(context.Context, demandReport) ([]float64, error)
	// getCustomer returns the current limits of a customer, and makes no call.
	getCustomer func(name string) access.Customer

	mutex   sync.Mutex
	buckets map[limitKey]*tokenBucket
}

// tokenBucket is a gateway's share of one limit. Limiter.mutex guards all fields but turn.
type tokenBucket struct {
	// turn has capacity 1, and serves the waiters in order.
	turn        chan struct{}
	tokens      *rate.Limiter
	limit       int64
	share       float64
	waiterCount int
	usedAt      time.Time
	// takenCount and hasWaited cover the time from measuredAt.
	takenCount int
	hasWaited  bool
	measuredAt time.Time
}

// NewLimiter returns the limiter of a gateway.
func NewLimiter(gateway topology.NodeID, client *mapclient.Client, keys *access.Cache) *Limiter {
	isGateway := func(node cluster.Node) bool {
		return node.State == cluster.NodeUp && node.HasRole(config.RoleGateway)
	}
	return &Limiter{
		gateway: gateway, buckets: map[limitKey]*tokenBucket{}, getCustomer: keys.GetCustomer,
		countGateways: func() int { return len(client.GetMap().ListNodes(isGateway)) },
		exchange: func(ctx context.Context, report demandReport) ([]float64, error) {
			return exchangeShares.Call(ctx, client.Router, metadata.RootTablet, report)
		},
	}
}

// WaitForRequest returns once a request of customer, which has a request rate, may start. It fails with
// budget.ErrQueueFull if that takes too long.
func (limiter *Limiter) WaitForRequest(ctx context.Context, customer access.Customer) error {
	bucket, waiterCount := limiter.addWaiter(limitKey{Customer: customer.Name}, customer.RequestsPerSecond)
	defer limiter.removeWaiter(bucket)
	waitCtx, cancel := context.WithTimeout(ctx, maxRequestDelay)
	defer cancel()
	if waiterCount <= maxWaitingRequests && limiter.takeTokens(waitCtx, bucket, 1) == nil {
		return nil
	}
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return budget.ErrQueueFull.Errorf("customer %q is limited to %d requests per second: reduce the request rate",
		customer.Name, customer.RequestsPerSecond)
}

// WaitForBytes returns once customer may transfer byteCount bytes. It applies the current bandwidth and not that in
// customer, which is from the start of the transfer, because all transfers share one token bucket.
func (limiter *Limiter) WaitForBytes(ctx context.Context, customer access.Customer, byteCount int) error {
	bytesPerSecond := limiter.getCustomer(customer.Name).BytesPerSecond
	if bytesPerSecond == 0 {
		return nil
	}
	bucket, _ := limiter.addWaiter(limitKey{Customer: customer.Name, IsBandwidth: true}, bytesPerSecond)
	defer limiter.removeWaiter(bucket)
	return limiter.takeTokens(ctx, bucket, byteCount)
}

func (limiter *Limiter) addWaiter(key limitKey, limit int64) (bucket *tokenBucket, waiterCount int) {
	limiter.mutex.Lock()
	defer limiter.mutex.Unlock()
	bucket = limiter.buckets[key]
	if bucket == nil {
		bucket = &tokenBucket{turn: make(chan struct{}, 1), measuredAt: time.Now()}
		bucket.share = 1 / float64(max(1, limiter.countGateways()))
		limiter.buckets[key] = bucket
	}
	bucket.limit = limit
	bucket.waiterCount++
	return bucket, bucket.waiterCount
}

func (limiter *Limiter) removeWaiter(bucket *tokenBucket) {
	limiter.mutex.Lock()
	defer limiter.mutex.Unlock()
	bucket.waiterCount--
	bucket.usedAt = time.Now()
}

// takeTokens reserves nothing in advance, so that a new share applies to the waiters too.
func (limiter *Limiter) takeTokens(ctx context.Context, bucket *tokenBucket, tokenCount int) error {
	select {
	case bucket.turn <- struct{}{}:
		defer func() { <-bucket.turn }()
	case <-ctx.Done():
		return context.Cause(ctx)
	}
	for {
		delay := limiter.tryTakeTokens(bucket, tokenCount)
		if delay == 0 {
			return nil
		}
		if err := clock.Sleep(ctx, min(delay, maxTokenSleep)); err != nil {
			return err
		}
	}
}

// tryTakeTokens returns 0 if it has taken the tokens, and otherwise the time until they are there.
func (limiter *Limiter) tryTakeTokens(bucket *tokenBucket, tokenCount int) time.Duration {
	limiter.mutex.Lock()
	defer limiter.mutex.Unlock()
	now, tokensPerSecond := time.Now(), bucket.share*float64(bucket.limit)
	burst := max(tokenCount, int(tokensPerSecond*burstDuration.Seconds()))
	if bucket.tokens == nil {
		bucket.tokens = rate.NewLimiter(rate.Limit(tokensPerSecond), burst)
	}
	bucket.tokens.SetLimitAt(now, rate.Limit(tokensPerSecond))
	bucket.tokens.SetBurstAt(now, burst)
	if bucket.tokens.AllowN(now, tokenCount) {
		bucket.takenCount += tokenCount
		return 0
	}
	bucket.hasWaited = true
	seconds := (float64(tokenCount) - bucket.tokens.TokensAt(now)) / tokensPerSecond
	return max(time.Duration(seconds*float64(time.Second)), time.Microsecond)
}

// RunExchanges keeps the shares current until ctx ends. It makes no call while no limited customer is active.
func (limiter *Limiter) RunExchanges(ctx context.Context) {
	clock.RunPeriodically(ctx, "update the shares of the customers' limits", exchangeInterval, limiter.updateShares)
}

func (limiter *Limiter) updateShares(ctx context.Context) error {
	report := demandReport{Gateway: limiter.gateway, Demands: limiter.measureDemands()}
	if len(report.Demands) == 0 {
		return nil
	}
	shares, err := limiter.exchange(ctx, report)
	if err != nil {
		return err
	}
	limiter.mutex.Lock()
	defer limiter.mutex.Unlock()
	for index, demand := range report.Demands {
		limiter.buckets[demand.Limit].share = shares[index]
	}
	return nil
}

func (limiter *Limiter) measureDemands() (demands []limitDemand) {
	limiter.mutex.Lock()
	defer limiter.mutex.Unlock()
	now := time.Now()
	for key, bucket := range limiter.buckets {
		if bucket.waiterCount == 0 && now.Sub(bucket.usedAt) > idleTimeout {
			delete(limiter.buckets, key)
			continue
		}
		seconds := max(now.Sub(bucket.measuredAt), exchangeInterval).Seconds()
		fraction := max(demandMargin*float64(bucket.takenCount)/seconds/float64(bucket.limit), minDemand)
		if bucket.hasWaited {
			fraction = 1
		}
		demands = append(demands, limitDemand{Limit: key, Fraction: fraction})
		bucket.takenCount, bucket.hasWaited, bucket.measuredAt = 0, false, now
	}
	return demands
}
