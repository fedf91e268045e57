package exchange

import (
	"context"
	"encoding/xml"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"time"

	"restripe/internal/base/clock"
	"restripe/internal/gateway/s3/httpconn"
	"restripe/internal/metadata"
)

// Response writes the response to one request.
type Response struct {
	*httpconn.ResponseWriter
	request *Request
	Summary Summary
}

// Summary has what the access log and the metrics need beyond the status and the byte counts.
type Summary struct {
	ErrorCode string
	// ErrorStatus is that of ErrorCode. It differs from the status of a response that began before the error.
	ErrorStatus    int
	VersionID      metadata.VersionID
	DeletedEntries []DeletedEntry
	// IsObjectRead is true for an authorized GetObject.
	IsObjectRead bool
	// IsAbandoned means that the client had disconnected when the request failed with a server error.
	IsAbandoned bool
}

// NewResponse returns the response to request, which has the request's ID as a header.
func NewResponse(writer *httpconn.ResponseWriter, request *Request) *Response {
	response := &Response{ResponseWriter: writer, request: request}
	response.SetHeader("x-amz-request-id", request.ID)
	return response
}

// DeletedEntry is a deletion of DeleteObjects in the access log.
type DeletedEntry struct {
	Key       string `json:"key"`
	VersionID string `json:"version_id,omitempty"`
	MarkerID  string `json:"delete_marker_version_id,omitempty"`
}

// SetHeader keeps the letter case of name. Clients derive the keys of user metadata from it.
func (response *Response) SetHeader(name, value string) {
	response.Header()[name] = []string{value}
}

func (response *Response) SetVersionID(id metadata.VersionID) {
	if id != "" {
		response.Summary.VersionID = id
		response.SetHeader(versionIDHeader, string(id))
	}
}

// WriteNoContent sends a 204 response if err is nil, and returns err.
func (response *Response) WriteNoContent(err error) error {
	if err == nil {
		response.WriteHeader(http.StatusNoContent)
	}
	return err
}

// WriteResult sends a 200 response whose root element has the given name and the S3 namespace.
func (response *Response) WriteResult(rootName string, result any) error {
	// With a namespace in the name, encoding/xml would take each element with a variable name out of it.
	namespace := xml.Attr{Name: xml.Name{Local: "xmlns"}, Value: "http://s3.amazonaws.com/doc/2006-03-01/"}
	return response.WriteDocument(http.StatusOK, rootName, result, namespace)
}

// WriteDocument returns an error only if it has sent nothing.
func (response *Response) WriteDocument(status int, rootName string, content any, attributes ...xml.Attr) error {
	document := response.request.Memory.TakeResponseBuffer(response.request.Context)
	defer document.ReleaseChunks()
	isKeptAlive := response.GetStatus() != 0
	if !isKeptAlive {
		// The first chunk needs no wait, so this cannot fail.
		_, _ = io.WriteString(document, xml.Header)
	}
	root := xml.StartElement{Name: xml.Name{Local: rootName}, Attr: attributes}
	err := xml.NewEncoder(document).EncodeElement(content, root)
	response.request.Memory.ReleaseDecodedMemory()
	if err != nil {
		return fmt.Errorf("encode XML element %s: %w", rootName, err)
	}
	if !isKeptAlive {
		response.SetHeader("Content-Type", "application/xml")
		response.SetHeader("Content-Length", strconv.Itoa(document.GetSize()))
		response.WriteHeader(status)
	}
	// net/http would discard the body, but count it as written.
	if response.request.HTTP.Method == http.MethodHead {
		return nil
	}
	document.RunTransfer(func() {
		for _, chunk := range document.GetChunks() {
			if _, err := response.Write(chunk); err != nil {
				response.logFailure(err)
				return
			}
		}
	}, response.InterruptWrite)
	return nil
}

// keepAliveInterval is below the 30 seconds after which the least tolerant SDKs abandon a silent connection. It is
// not much shorter, because a response that has started cannot carry the headers or the status of its outcome.
const keepAliveInterval = 20 * time.Second

// StartKeepAlive makes a long operation respond as S3 does: with status 200, white space at intervals, and
// finally the result or the error. The caller must not use the response until stop has returned.
// If prepareHeaders is not nil, the response starts only after it has returned true.
func (response *Response) StartKeepAlive(prepareHeaders func(context.Context) bool) (stop func()) {
	return clock.StartRepeating(response.request.Context, keepAliveInterval, func(ctx context.Context) (more bool) {
		padding := " "
		if response.GetStatus() == 0 {
			if prepareHeaders != nil && !prepareHeaders(ctx) {
				return true
			}
			padding = xml.Header
			response.SetHeader("Content-Type", "application/xml")
			response.WriteHeader(http.StatusOK)
		}
		_, err := io.WriteString(response, padding)
		return err == nil && response.FlushBuffer() == nil
	})
}

// RunWithKeepAlive runs operation between StartKeepAlive and its stop.
func (response *Response) RunWithKeepAlive(prepareHeaders func(context.Context) bool, operation func() error) error {
	defer response.StartKeepAlive(prepareHeaders)()
	return operation()
}
