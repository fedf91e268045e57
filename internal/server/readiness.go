package server

import (
	"context"
	"errors"
	"log/slog"
	"net/http"
	"sync/atomic"
	"time"

	"restripe/internal/base/clock"
)

const (
	// readinessPath is no path-style S3 request, because "-" is not a bucket name.
	readinessPath = "/-/ready"
	// A gateway whose readiness has been polled within pollerTimeout is behind a load balancer. Before it stops, it
	// reports for deregistrationDelay that it is not ready, and serves as usual.
	pollerTimeout       = time.Minute
	deregistrationDelay = 8 * time.Second
	// shutdownTimeout bounds the wait for the requests in flight.
	shutdownTimeout = time.Minute
	// abortTimeout bounds the wait for the handlers whose connections have been closed after that.
	abortTimeout      = 5 * time.Second
	abortPollInterval = 10 * time.Millisecond
)

// readinessHandler answers the health checks of load balancers, and passes all other requests on.
type readinessHandler struct {
	next http.Handler
	// checkReadiness fails if the gateway should get no requests.
	checkReadiness func() error
	polledAt       atomic.Pointer[time.Time]
	isStopping     atomic.Bool
	// runningCount is the number of requests in next.
	runningCount atomic.Int64
}

func (handler *readinessHandler) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	if handler.isStopping.Load() {
		// A connection that is idle at the shutdown could be closed just as its client sends a request.
		writer.Header().Set("Connection", "close")
	}
	// With virtual-host addressing the path is a valid key, but a request for it is signed.
	if request.RequestURI != readinessPath || request.Header.Get("Authorization") != "" {
		handler.runningCount.Add(1)
		defer handler.runningCount.Add(-1)
		handler.next.ServeHTTP(writer, request)
		return
	}
	if request.ContentLength != 0 {
		// Otherwise net/http would wait for the body before it sends the response.
		writer.Header().Set("Connection", "close")
	}
	handler.polledAt.Store(new(time.Now()))
	if handler.isStopping.Load() {
		http.Error(writer, "stopping", http.StatusServiceUnavailable)
	} else if err := handler.checkReadiness(); err != nil {
		http.Error(writer, err.Error(), http.StatusServiceUnavailable)
	} else {
		_, _ = writer.Write([]byte("ready\n"))
	}
}

// stopGateway returns once gateway has finished its requests, or when ctx ends. It aborts them after shutdownTimeout.
func (handler *readinessHandler) stopGateway(ctx context.Context, gateway *http.Server) {
	handler.isStopping.Store(true)
	if polledAt := handler.polledAt.Load(); polledAt != nil && time.Since(*polledAt) < pollerTimeout {
		slog.Info("waiting for load balancers to notice the stop", "delay", deregistrationDelay)
		_ = clock.Sleep(ctx, deregistrationDelay)
	}
	shutdownCtx, cancel := context.WithTimeout(ctx, shutdownTimeout)
	defer cancel()
	if err := gateway.Shutdown(shutdownCtx); err != nil {
		slog.Warn("closing the S3 connections with requests in flight", "error", err)
		handler.abortRequests(ctx, gateway)
	}
}

// abortRequests closes all connections and waits for their handlers, because a request is metered when it returns.
func (handler *readinessHandler) abortRequests(ctx context.Context, gateway *http.Server) {
	_ = gateway.Close() // Its only error is that of a listener, which Shutdown has closed.
	ctx, cancel := context.WithTimeout(ctx, abortTimeout)
	defer cancel()
	for handler.runningCount.Load() > 0 {
		if clock.Sleep(ctx, abortPollInterval) != nil {
			slog.Warn("the running requests of this gateway are missing from the usage",
				"request_count", handler.runningCount.Load())
			return
		}
	}
}

// checkReadiness needs no call, so an outage of the root does not take every gateway out of the load balancers.
func (node *process) checkReadiness() error {
	clusterMap := node.cluster.GetMap()
	self, exists := clusterMap.Nodes[node.agent.info.ID]
	switch {
	case !exists || self.Incarnation != node.agent.info.Incarnation:
		return errors.New("starting")
	case self.IsInMaintenance():
		return errors.New("in maintenance")
	case self.Intent.IsRemoved:
		return errors.New("removed")
	}
	// The response is not authenticated, so it omits the file's path.
	if certificates := node.agent.certificates.Load(); certificates != nil && !certificates.IsLeafValid() {
		return errors.New("the certificate is outside its validity period")
	}
	return node.detectIsolation(clusterMap)
}
