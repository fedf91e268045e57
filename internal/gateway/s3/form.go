package s3

import (
	"cmp"
	"mime"
	"net/http"
	"net/url"
	"slices"
	"time"

	"golang.org/x/net/http/httpguts"

	"restripe/internal/cluster/access"
	"restripe/internal/gateway/s3/apierror"
	"restripe/internal/gateway/s3/exchange"
	"restripe/internal/gateway/s3/postform"
)

// formAuthorizationFields carry the signature of a POST upload, and do not describe its object.
var formAuthorizationFields = []string{"x-amz-algorithm", "x-amz-credential", "x-amz-signature"}

// formRoute applies to the headers that the fields of a POST upload stand for.
var formRoute = route{
	scope:   exchange.BucketScope,
	headers: mergeRules(payloadRules, attributeRules),
	rights:  access.Write,
}

// getFormBoundary returns "" unless the request is a POST upload, whose signature is in its body.
func (call *call) getFormBoundary() string {
	request := call.request
	if request.HTTP.Method != http.MethodPost || request.HTTP.URL.RawQuery != "" {
		return ""
	}
	mediaType, parameters, _ := mime.ParseMediaType(request.HTTP.Header.Get("Content-Type"))
	if mediaType != "multipart/form-data" {
		return ""
	}
	return parameters["boundary"]
}

// convertFormFields returns the headers of the equivalent PutObject request.
func convertFormFields(fields map[string]string) (http.Header, error) {
	header := http.Header{}
	for name, value := range fields {
		switch {
		case !httpguts.ValidHeaderFieldName(name):
			return nil, apierror.InvalidArgument.Errorf("form field %q is not a valid header name", name)
		case name == "acl":
			header.Set(exchange.ACLHeader, value)
		case name == "tagging":
			tags, err := exchange.ParseTaggingDocument([]byte(value), exchange.MaxObjectTagCount)
			if err != nil {
				return nil, err
			}
			query := url.Values{}
			for key, value := range tags {
				query.Set(key, value)
			}
			header.Set(exchange.TaggingHeader, query.Encode())
		case !slices.Contains(formAuthorizationFields, name):
			header.Set(name, value)
		}
	}
	return header, nil
}

// authenticateForm reads the fields of a POST upload, and sets the state that a signed request gets from its URL and
// headers.
func (call *call) authenticateForm(domain, boundary string) (*postform.Form, error) {
	request := call.request
	if scope, err := request.ParseAddress(domain); err != nil || scope != exchange.BucketScope {
		return nil, cmp.Or(err, apierror.MethodNotAllowed.Errorf("a form must be posted to a bucket, not to %s", scope))
	}
	if request.HTTP.ContentLength < 0 {
		return nil, apierror.MissingContentLength.Errorf("the Content-Length header is missing")
	}
	// No signature covers the HTTP headers of a form, so none that is restricted takes effect.
	if err := new(route).checkHeaders(request.HTTP.Header); err != nil {
		return nil, err
	}
	// The client is not authenticated yet, so the fields have the time limit of headers.
	request.Body.SetFixedDeadline(time.Now().Add(headerTimeout))
	form, err := postform.ParseForm(request.Body, request.HTTP.ContentLength, boundary)
	request.Body.SetFixedDeadline(time.Time{})
	if err != nil {
		return nil, err
	}
	if err := request.Caller.VerifyForm(request.Context, form, request.Bucket); err != nil {
		return nil, err
	}
	// The fields may have arrived slowly.
	if err := call.updateTime(); err != nil {
		return nil, err
	}
	request.Key = form.Fields["key"]
	if err := cmp.Or(
		exchange.ValidateKey(request.Key), form.CheckPolicy(request.Bucket, request.Caller.GetTime()),
	); err != nil {
		return nil, err
	}
	if request.Header, err = convertFormFields(form.Fields); err != nil {
		return nil, err
	}
	return form, nil
}
