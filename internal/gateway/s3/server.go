// Package s3 serves the S3 HTTP API on top of a Backend.
package s3

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"net/netip"
	"strings"
	"time"

	"restripe/internal/base/budget"
	"restripe/internal/base/timing"
	"restripe/internal/gateway/s3/apierror"
	"restripe/internal/gateway/s3/sigv4"
	"restripe/internal/gateway/s3/sse"
	"restripe/internal/tablet/routing"
)

const (
	headerTimeout = 30 * time.Second
	// idleTimeout exceeds the 90 seconds of Go's default transport, so that the client closes first and no
	// request races with the close.
	idleTimeout = 2 * time.Minute
)

// Options configure a server.
type Options struct {
	Keys KeyStore
	// Vault, if set, serves SSE-S3 and SSE-KMS.
	Vault sse.Vault
	// Limiter is required if Keys has a customer with a request rate or a bandwidth.
	Limiter     RateLimiter
	GetCapacity CapacityFunc
	// GetTime returns the cluster time, against which signatures and retention dates are checked.
	GetTime func(context.Context) (time.Time, error)
	// Domain, in lower case, enables virtual-host addressing as BUCKET.Domain. Path-style addressing always works.
	Domain string
	// AccessLog, if set, gets one record per request.
	AccessLog slog.Handler
	// TrustedProxies may name their client to the access log, in X-Forwarded-For, and its use of TLS.
	TrustedProxies []netip.Prefix
	// Observe, if set, is called at the end of each request.
	Observe func(Outcome)
	// IsBackendSaturated, if set, makes new requests queue, as a saturated CPU does.
	IsBackendSaturated func() bool
}

// NewServer returns an HTTP server for the S3 API. The caller supplies a listener from NewListener, and any TLS configuration.
func NewServer(backend Backend, options Options) *http.Server {
	// S3 clients expect HTTP/1.1, and HTTP/2 would put their parallel transfers on one TCP connection.
	var protocols http.Protocols
	protocols.SetHTTP1(true)
	return &http.Server{
		Handler: handler{
			backend: backend, options: options, readMemory: newDocumentMemory(), writeMemory: newDocumentMemory(),
			readQueue:    budget.NewRequestQueue(options.IsBackendSaturated),
			listingQueue: budget.NewRequestQueue(options.IsBackendSaturated),
			writeQueue:   budget.NewRequestQueue(options.IsBackendSaturated),
		},
		ConnContext:                  withConnection,
		Protocols:                    &protocols,
		DisableGeneralOptionsHandler: true,
		ConnState:                    noteConnectionState,
		ReadHeaderTimeout:            headerTimeout,
		// These two bound the requests that net/http or an outer handler answers. This handler extends them.
		ReadTimeout:    progressTimeout,
		WriteTimeout:   progressTimeout,
		IdleTimeout:    idleTimeout,
		MaxHeaderBytes: maxRequestHeaderSize,
		ErrorLog:       slog.NewLogLogger(slog.Default().Handler(), slog.LevelWarn),
	}
}

// handler does not use http.ServeMux, which would remove "//" and ".." from keys.
type handler struct {
	backend Backend
	options Options
	// A read never queues behind uploads or listings.
	readQueue, listingQueue, writeQueue *budget.RequestQueue
	readMemory, writeMemory             *documentMemory
}

func (handler handler) ServeHTTP(writer http.ResponseWriter, httpRequest *http.Request) {
	// net/http omits the interim response for an empty body, and botocore then misparses the next response
	// on the connection.
	if httpRequest.ContentLength == 0 && strings.EqualFold(httpRequest.Header.Get("Expect"), "100-continue") {
		writer.WriteHeader(http.StatusContinue)
	}
	removeImpliedCacheControl(httpRequest.Header)
	socket := getSocket(httpRequest.Context())
	trace := &timing.Trace{}
	call := &call{
		backend: handler.backend, keys: handler.options.Keys, getTime: handler.options.GetTime, request: httpRequest,
		ctx: timing.WithTrace(httpRequest.Context(), trace), trace: trace,
		body: newProgressReader(writer, httpRequest, trace), response: newProgressWriter(writer, socket, trace), socket: socket,
		limiter: handler.options.Limiter, getCapacity: handler.options.GetCapacity,
		requestID: fmt.Sprintf("%016X", rand.Uint64()),
	}
	call.encryption.vault = handler.options.Vault
	call.encryption.isSecure = isSecureRequest(httpRequest, handler.options.TrustedProxies)
	if log := handler.options.AccessLog; log != nil {
		defer call.logRequest(log, handler.options.TrustedProxies, time.Now())
	}
	if observe := handler.options.Observe; observe != nil {
		defer call.reportOutcome(observe, time.Now())
	}
	defer call.response.stopProgressChecks()
	call.setHeader("x-amz-request-id", call.requestID)
	if err := handler.admitAndDispatch(call); err != nil {
		call.writeError(err)
	}
	call.response.finishResponse()
}

// admitAndDispatch authenticates first, so that an anonymous request takes neither a slot nor a place in a queue.
func (handler handler) admitAndDispatch(call *call) error {
	queue, checkAttempt := handler.readQueue, call.recheckExpiry
	call.memory = handler.readMemory
	if method := call.request.Method; method != http.MethodGet && method != http.MethodHead {
		queue, call.memory = handler.writeQueue, handler.writeMemory
		// Each attempt of a call has a new deadline, so only this check keeps an abandoned request from replacing a later write.
		checkAttempt = func() error { return cmp.Or(call.recheckExpiry(), call.socket.checkConnected()) }
	}
	if err := call.checkFieldCount(); err != nil {
		return err
	}
	runOperation, err := call.authenticateRequest(handler.options.Domain)
	if err != nil {
		return err
	}
	if err := call.waitForRequestRate(); err != nil {
		return err
	}
	if call.isListing {
		queue = handler.listingQueue
	}
	call.ctx = routing.WithAttemptCheck(call.ctx, checkAttempt)
	releaseSlot, err := call.waitInQueue(queue)
	if err != nil {
		return err
	}
	defer releaseSlot()
	defer call.releaseSlotIfStalled(queue, releaseSlot)()
	defer call.releaseDecodedMemory()
	// From there on the client sets the pace.
	call.response.onFirstWrite = releaseSlot
	return runOperation()
}

// checkFieldCount bounds the memory of a request, which depends more on the number of its fields than on their size.
func (call *call) checkFieldCount() error {
	fieldCount := strings.Count(call.request.URL.RawQuery, "&") + len(call.request.Trailer)
	for _, values := range call.request.Header {
		fieldCount += len(values)
	}
	if fieldCount <= maxRequestFieldCount {
		call.socket.budgeted.noteParsedHeader(fieldCount)
		return nil
	}
	// net/http keeps the request while it discards the body and closes the connection.
	call.request.Header, call.request.Trailer = http.Header{}, nil
	return apierror.RequestHeaderFieldsTooLarge.Errorf("the request has %d header fields and parameters, above the maximum of %d", fieldCount, maxRequestFieldCount)
}

// authenticateRequest checks the signature and the rights of the caller, and returns the operation.
func (call *call) authenticateRequest(domain string) (runOperation func() error, err error) {
	if err := call.updateTime(); err != nil {
		return nil, err
	}
	if boundary := call.getFormBoundary(); boundary != "" {
		form, err := call.authorizeForm(domain, boundary)
		return func() error { return call.postObject(form) }, err
	}
	if call.query, err = parseQuery(call.request.URL.RawQuery); err != nil {
		return nil, err
	}
	if call.signature, err = call.verifySignature(domain); err != nil {
		return nil, err
	}
	call.isExpiredAt, call.header = call.signature.ExpiresAt.Before, mergeQueryHeaders(call.request.Header, call.query)
	scope, err := call.parseAddress(domain)
	if err != nil {
		return nil, err
	}
	route, err := findRoute(call.request.Method, scope, call.query, call.header)
	if err != nil {
		return nil, err
	}
	call.subresource, call.isListing = route.subresource, route.isListing()
	return func() error { return route.handle(call) }, call.admitRoute(route)
}

func (call *call) verifySignature(domain string) (*sigv4.Signature, error) {
	if sigv4.IsVersion2(call.request.Header, call.query) {
		hostBucket, _ := findHostBucket(call.request.Host, domain)
		return sigv4.VerifyVersion2(call.request, call.query, hostBucket, call, call.now)
	}
	return sigv4.VerifyRequest(call.request, call.query, call, call.now)
}

// admitRoute checks the rights of the caller, and that the route implements every restricted header that it cannot ignore.
// The signature must have been verified.
func (call *call) admitRoute(route *route) error {
	call.socket.budgeted.noteAuthentication()
	if !call.socket.budgeted.acquirePersistence() {
		call.setHeader("Connection", "close")
	}
	call.removeIgnoredInput(route)
	return cmp.Or(call.authorizeRoute(route), call.checkExpectedOwner(expectedOwnerHeader),
		route.checkHeaders(call.header),
		call.encryption.parseHeaders(route, call.header))
}
