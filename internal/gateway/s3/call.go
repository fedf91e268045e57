package s3

import (
	"context"
	"errors"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"golang.org/x/net/http/httpguts"

	"restripe/internal/base/budget"
	"restripe/internal/base/clock"
	"restripe/internal/base/errkind"
	"restripe/internal/base/timing"
	"restripe/internal/cluster/access"
	"restripe/internal/gateway/s3/apierror"
	"restripe/internal/gateway/s3/sigv4"
	"restripe/internal/metadata"
)

// call is the state of one request. The operations are its methods.
type call struct {
	backend     Backend
	keys        KeyStore
	getCapacity CapacityFunc
	limiter     RateLimiter
	getTime     func(context.Context) (time.Time, error)
	ctx         context.Context
	request     *http.Request
	socket      clientSocket
	body        *progressReader
	response    *progressWriter
	requestID   string
	trace       *timing.Trace
	// decodedGrant is the call's share of memory.decoded, or the zero value.
	memory       *documentMemory
	decodedGrant budget.Grant
	// responseBuffer is nil, or empty.
	responseBuffer *budget.Buffer
	isListing      bool
	// subresource, errorCode, versionID and deletedEntries are kept for the access log.
	subresource, errorCode string
	versionID              metadata.VersionID
	deletedEntries         []deletedEntry
	isObjectRead           bool
	// isAbandoned means that the client had disconnected when the request failed with a server error.
	isAbandoned bool

	// The remaining fields are set before an operation runs.
	// now is the cluster time at which the request was authenticated, and nowReadAt the monotonic time.
	now, nowReadAt time.Time
	// isExpiredAt reports whether the signature or policy had expired by a cluster time.
	isExpiredAt func(time.Time) bool
	signature   *sigv4.Signature
	caller      access.Key
	// isCallerRefreshed limits a request to one call to the root for its key.
	isCallerRefreshed bool
	header            http.Header
	query             url.Values
	bucket, key       string
	encryption        callEncryption
}

// updateTime sets now. It also sets the Date header, from which clients correct the times of their signatures.
func (call *call) updateTime() (err error) {
	// This order keeps a scheduling delay from counting as a lag in recheckExpiry.
	readAt := time.Now()
	if call.now, err = call.getTime(call.ctx); err == nil {
		call.nowReadAt = readAt
		call.setHeader("Date", call.now.UTC().Format(http.TimeFormat))
	}
	return err
}

// recheckExpiry fails if a correction of the cluster time shows that the request had expired when it was authenticated,
// or was authenticated with an outdated key.
// The time of a machine that resumes from a suspension is behind until a tablet answers. The error is no refusal, because
// earlier calls may have had an effect.
func (call *call) recheckExpiry() error {
	now, err := call.getTime(call.request.Context())
	if err != nil {
		return err
	}
	lag := now.Sub(call.now) - time.Since(call.nowReadAt)
	if lag <= clock.MaxLag {
		return nil
	}
	if call.isExpiredAt(call.now.Add(lag)) || call.caller.IsExpiredAt(call.now.Add(lag)) {
		return errkind.Unavailable.Errorf("the gateway's time was %v behind, and the request's signature has expired", lag.Round(time.Millisecond))
	}
	latest, err := call.keys.GetKey(call.request.Context(), call.caller.AccessKey)
	if errors.Is(err, errkind.NotFound) || err == nil && !latest.HasSameAccess(call.caller) {
		return errkind.Unavailable.Errorf("the gateway's time was %v behind, and the request's access key has been revoked or changed", lag.Round(time.Millisecond))
	}
	return err
}

// parseQuery returns parameters that have one value each, in valid UTF-8.
func parseQuery(rawQuery string) (url.Values, error) {
	query, err := url.ParseQuery(strings.ReplaceAll(rawQuery, ";", "%3B"))
	if err != nil {
		return nil, apierror.InvalidURI.Errorf("cannot parse the query string: %v", err)
	}
	for name, values := range query {
		if len(values) > 1 {
			return nil, apierror.InvalidArgument.Errorf("query parameter %q has %d values", name, len(values))
		}
		if !utf8.ValidString(values[0]) {
			return nil, apierror.InvalidArgument.Errorf("query parameter %q is not valid UTF-8", name)
		}
	}
	return query, nil
}

// mergeQueryHeaders removes the x-amz-* parameters from query, and returns header with those added that are
// not authorization. SDKs move such headers into the query when they presign a URL.
func mergeQueryHeaders(header http.Header, query url.Values) http.Header {
	header = header.Clone()
	for name, values := range query {
		if !strings.HasPrefix(strings.ToLower(name), amzPrefix) || !httpguts.ValidHeaderFieldName(name) {
			continue
		}
		if !slices.Contains(sigv4.QueryParameters, name) {
			header.Set(name, values[0])
		}
		delete(query, name)
	}
	return header
}

// parseCount returns a non-negative integer parameter, or defaultValue if it is absent or empty.
func (call *call) parseCount(name string, defaultValue int) (int, error) {
	return parseCount(name, call.query.Get(name), defaultValue)
}

func parseCount(name, text string, defaultValue int) (int, error) {
	if text == "" {
		return defaultValue, nil
	}
	count, err := strconv.ParseUint(text, 10, 31)
	if err != nil {
		return 0, apierror.InvalidArgument.Errorf("%s %q is not an integer from 0 to 2147483647", name, text)
	}
	return int(count), nil
}

// parsePageSize returns a page size parameter, capped at maxPageSize.
func (call *call) parsePageSize(name string) (int, error) {
	size, err := call.parseCount(name, maxPageSize)
	return min(size, maxPageSize), err
}

// setHeader keeps the letter case of name. Clients derive the keys of user metadata from it.
func (call *call) setHeader(name, value string) {
	call.response.Header()[name] = []string{value}
}
