// Package s3 serves the S3 HTTP API on top of a Backend. It authenticates a request, finds its route, checks the
// route's rights, queues the request and records its outcome. bucketapi, listapi and objectapi have the operations.
//
// No operation runs before its request is authorized, and none ignores input that could change its result.
package s3

import (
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
	"restripe/internal/cluster/access"
	"restripe/internal/gateway/s3/auth"
	"restripe/internal/gateway/s3/bucketapi"
	"restripe/internal/gateway/s3/exchange"
	"restripe/internal/gateway/s3/httpconn"
	"restripe/internal/gateway/s3/listapi"
	"restripe/internal/gateway/s3/objectapi"
	"restripe/internal/gateway/s3/postform"
	"restripe/internal/gateway/s3/sse"
	"restripe/internal/gateway/s3/xmldoc"
	"restripe/internal/tablet/routing"
)

const (
	headerTimeout = 30 * time.Second
	// idleTimeout exceeds the 90 seconds of Go's default transport, so that the client closes first and no
	// request races with the close.
	idleTimeout = 2 * time.Minute

	maxRequestHeaderSize = 64 << 10
	// maxRequestFieldCount admits 8 KiB of the shortest user metadata.
	maxRequestFieldCount = 1000
)

// Backend is the object store behind the S3 API. Its methods are called concurrently, with validated names.
// They reach only the buckets of access.GetCustomer(ctx), and fail with access.ErrForeignBucket on any other. They call
// access.ConfirmBucket for each that they find.
// The outermost errkind.Kind of a returned error selects the S3 error code.
type Backend interface {
	bucketapi.Backend
	listapi.Backend
	objectapi.Backend
}

// Options configure a server.
type Options struct {
	Keys auth.KeyStore
	// Vault, if set, serves SSE-S3 and SSE-KMS.
	Vault sse.Vault
	// Limiter is required if Keys has a customer with a request rate or a bandwidth.
	Limiter     auth.RateLimiter
	GetCapacity objectapi.CapacityFunc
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
	// ObserveEgress, if set, gets the further bytes of each running download about once a second. customer and bucket
	// are those of its Outcome, whose status is no server error.
	ObserveEgress func(customer, bucket string, byteCount int64)
	// IsBackendSaturated, if set, makes new requests queue, as a saturated CPU does.
	IsBackendSaturated func() bool
}

// NewServer returns an HTTP server for the S3 API. The caller supplies a listener from httpconn.NewListener, and any
// TLS configuration.
func NewServer(backend Backend, options Options) *http.Server {
	// S3 clients expect HTTP/1.1, and HTTP/2 would put their parallel transfers on one TCP connection.
	var protocols http.Protocols
	protocols.SetHTTP1(true)
	return &http.Server{
		Handler: &handler{
			options:    options,
			authority:  &auth.Authority{Keys: options.Keys, Limiter: options.Limiter, GetTime: options.GetTime},
			routes:     newRoutes(backend, options.GetCapacity),
			postObject: objectapi.NewHandler(backend, options.GetCapacity).PostObject,
			readMemory: xmldoc.NewMemory(), writeMemory: xmldoc.NewMemory(),
			readQueue:    budget.NewRequestQueue(options.IsBackendSaturated),
			listingQueue: budget.NewRequestQueue(options.IsBackendSaturated),
			writeQueue:   budget.NewRequestQueue(options.IsBackendSaturated),
		},
		ConnContext:                  httpconn.WithConnection,
		Protocols:                    &protocols,
		DisableGeneralOptionsHandler: true,
		ConnState:                    httpconn.NoteConnectionState,
		ReadHeaderTimeout:            headerTimeout,
		// These two bound the requests that net/http or an outer handler answers. This handler extends them.
		ReadTimeout:    httpconn.ProgressTimeout,
		WriteTimeout:   httpconn.ProgressTimeout,
		IdleTimeout:    idleTimeout,
		MaxHeaderBytes: maxRequestHeaderSize,
		ErrorLog:       slog.NewLogLogger(slog.Default().Handler(), slog.LevelWarn),
	}
}

// handler does not use http.ServeMux, which would remove "//" and ".." from keys.
type handler struct {
	options   Options
	authority *auth.Authority
	routes    []route
	// PostObject has no route, because a form has its key and its signature in its body.
	postObject func(*exchange.Request, *exchange.Response, *postform.Form) error
	// A read never queues behind uploads or listings.
	readQueue, listingQueue, writeQueue *budget.RequestQueue
	readMemory, writeMemory             *xmldoc.Memory
}

// call is what the server keeps about one request while it authenticates, queues and records it.
type call struct {
	request  *exchange.Request
	response *exchange.Response
	socket   httpconn.Socket
	trace    *timing.Trace
	// route is the zero value until one has been found.
	route route
	// bucketClaim is nil until the request is admitted.
	bucketClaim *access.BucketClaim
	// observeEgress is Options.ObserveEgress. observedEgressBytes is the sum of the bytes that it has got.
	observeEgress       func(customer, bucket string, byteCount int64)
	observedEgressBytes int64
}

func (handler *handler) ServeHTTP(writer http.ResponseWriter, httpRequest *http.Request) {
	// net/http omits the interim response for an empty body, and botocore then misparses the next response
	// on the connection.
	if httpRequest.ContentLength == 0 && strings.EqualFold(httpRequest.Header.Get("Expect"), "100-continue") {
		writer.WriteHeader(http.StatusContinue)
	}
	httpconn.RemoveImpliedCacheControl(httpRequest.Header)
	call := handler.newCall(writer, httpRequest)
	if log := handler.options.AccessLog; log != nil {
		defer call.logRequest(log, handler.options.TrustedProxies, time.Now())
	}
	if observe := handler.options.Observe; observe != nil {
		defer call.reportOutcome(observe, time.Now())
	}
	if call.observeEgress = handler.options.ObserveEgress; call.observeEgress != nil {
		call.response.SetDownloadObserver(call)
	}
	// This runs before reportOutcome, which reads call.observedEgressBytes.
	defer call.response.StopProgressChecks()
	if err := handler.admitAndDispatch(call); err != nil {
		call.response.WriteError(err)
	}
	call.response.FinishResponse()
}

func isWriteMethod(method string) bool { return method != http.MethodGet && method != http.MethodHead }

func (handler *handler) newCall(writer http.ResponseWriter, httpRequest *http.Request) *call {
	memory := handler.readMemory
	if isWriteMethod(httpRequest.Method) {
		memory = handler.writeMemory
	}
	socket, trace := httpconn.GetSocket(httpRequest.Context()), &timing.Trace{}
	request := &exchange.Request{
		HTTP:    httpRequest,
		ID:      fmt.Sprintf("%016X", rand.Uint64()),
		Context: timing.WithTrace(httpRequest.Context(), trace),
		Caller:  handler.authority.NewCaller(),
		Body:    httpconn.NewBodyReader(writer, httpRequest, trace),
		Memory:  memory.OpenAccount(),
	}
	response := exchange.NewResponse(httpconn.NewResponseWriter(writer, socket, trace), request)
	return &call{request: request, response: response, socket: socket, trace: trace}
}

// admitAndDispatch authenticates first, so that an anonymous request takes neither a slot nor a position in a queue.
func (handler *handler) admitAndDispatch(call *call) error {
	request := call.request
	if err := call.checkFieldCount(); err != nil {
		return err
	}
	if err := handler.authenticateRequest(call); err != nil {
		return err
	}
	if err := handler.admitRoute(call); err != nil {
		return err
	}
	if err := request.Caller.WaitForRequestRate(request.Context); err != nil {
		return err
	}
	request.Context, call.bucketClaim = access.WithBucketClaim(request.Context, request.Bucket)
	request.Context = routing.WithAttemptCheck(request.Context, call.checkAttempt)
	queue := handler.selectQueue(call)
	releaseSlot, err := call.waitInQueue(queue)
	if err != nil {
		return err
	}
	defer releaseSlot()
	defer call.releaseSlotIfStalled(queue, releaseSlot)()
	defer request.Memory.ReleaseDecodedMemory()
	// From there on the client determines the transfer rate.
	call.response.SetFirstWriteCallback(releaseSlot)
	return call.route.handle(request, call.response)
}

// checkAttempt precedes each attempt of a call to a tablet.
func (call *call) checkAttempt() error {
	httpRequest := call.request.HTTP
	err := call.request.Caller.RecheckExpiry(httpRequest.Context())
	if err == nil && isWriteMethod(httpRequest.Method) {
		// Each attempt has a new deadline, so only this check keeps an abandoned request from replacing a later write.
		return call.socket.CheckConnected()
	}
	return err
}
