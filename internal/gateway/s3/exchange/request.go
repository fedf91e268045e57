// Package exchange is one S3 request and its response, as the handlers of all operations see them.
//
// A Request yields only bodies that are verified against its signature. A Response converts errors to S3 codes, and
// never sends the text of an unclassified one.
package exchange

import (
	"context"
	"net/http"
	"net/url"
	"strings"

	"restripe/internal/cluster/access"
	"restripe/internal/gateway/s3/apierror"
	"restripe/internal/gateway/s3/auth"
	"restripe/internal/gateway/s3/httpconn"
	"restripe/internal/gateway/s3/sse"
	"restripe/internal/gateway/s3/xmldoc"
)

// Request is the parsed input of one S3 request. The server sets its fields before a handler runs.
type Request struct {
	HTTP *http.Request
	ID   string
	// Context has the caller's customer, and the check that precedes each attempt of a call to a tablet.
	Context context.Context
	Caller  *auth.Caller
	Body    *httpconn.BodyReader
	Memory  *xmldoc.Account
	// Header and query hold only what the operation implements. header includes the x-amz-* parameters.
	Header      http.Header
	Query       url.Values
	Bucket, Key string
	// Encryption has the encryption headers of the request's object, and SourceEncryption those of a copy's source.
	Encryption, SourceEncryption sse.Request
}

// ParseParameters sets query from the URL.
func (request *Request) ParseParameters() (err error) {
	request.Query, err = parseQuery(request.HTTP.URL.RawQuery)
	return err
}

// AcquireDecodedMemory waits for byteCount bytes, which the request holds until it has encoded its response.
func (request *Request) AcquireDecodedMemory(byteCount int) error {
	return request.Memory.AcquireDecodedMemory(request.Context, request.Caller.GetKey().AccessKey, byteCount)
}

// AcquireListingMemory is AcquireDecodedMemory for a page of entryCount entries.
func (request *Request) AcquireListingMemory(entryCount int) error {
	return request.AcquireDecodedMemory(chargePerListedEntry * entryCount)
}

// NewPacer is for the bytes of objects. An XML document is not delayed, because a slow one loses its memory.
func (request *Request) NewPacer() httpconn.Pacer {
	return httpconn.NewPacer(request.Caller.NewByteLimiter(request.Context))
}

// RequireRightOn denies the request unless the caller has one of rights on target.
func (request *Request) RequireRightOn(target auth.Target, rights access.Rights) error {
	return request.Caller.RequireAnyRight(request.Context, target, rights)
}

// RequireRight is RequireRightOn for the request's own object or bucket.
func (request *Request) RequireRight(right access.Rights) error {
	return request.RequireRightOn(auth.NewObjectTarget(request.Bucket, request.Key), right)
}

// CheckExpectedOwner compares the owner that a header names, if any, with that of all buckets that the caller can
// reach.
func (request *Request) CheckExpectedOwner(name string) error {
	if expected := request.Header.Get(name); expected != "" && expected != request.Caller.GetKey().Customer {
		return apierror.AccessDenied.Errorf(
			"%s is %q, but the access key belongs to %q", name, expected, request.Caller.GetKey().Customer)
	}
	return nil
}

// GetOwner returns the owner of every bucket and object that the caller can reach.
func (request *Request) GetOwner() *Owner {
	return &Owner{ID: request.Caller.GetKey().Customer, DisplayName: request.Caller.GetKey().Customer}
}

// IsBypassRequested reports whether the request bypasses governance retention. The server checks the right.
func (request *Request) IsBypassRequested() bool {
	return strings.EqualFold(request.Header.Get(BypassHeader), "true")
}

// FindHeader returns nil if the request lacks the header.
func (request *Request) FindHeader(name string) *string {
	if values := request.Header.Values(name); len(values) > 0 {
		return new(strings.Join(values, ","))
	}
	return nil
}
