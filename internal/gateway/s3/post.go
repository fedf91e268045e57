package s3

import (
	"cmp"
	"mime"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"golang.org/x/net/http/httpguts"

	"restripe/internal/cluster/access"
	"restripe/internal/gateway/s3/apierror"
	"restripe/internal/gateway/s3/postform"
	"restripe/internal/gateway/s3/sigv4"
	"restripe/internal/metadata"
)

// formAuthorizationFields carry the signature of a POST upload, and do not describe its object.
var formAuthorizationFields = []string{"x-amz-algorithm", "x-amz-credential", "x-amz-signature"}

// formRoute applies to the headers that the fields of a POST upload stand for.
var formRoute = route{scope: bucketScope, headers: mergeRules(payloadRules, attributeRules), rights: access.Write}

// getFormBoundary returns "" unless the request is a POST upload, whose signature is in its body.
func (call *call) getFormBoundary() string {
	if call.request.Method != http.MethodPost || call.request.URL.RawQuery != "" {
		return ""
	}
	mediaType, parameters, _ := mime.ParseMediaType(call.request.Header.Get("Content-Type"))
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
			header.Set(aclHeader, value)
		case name == "tagging":
			tags, err := parseTaggingDocument([]byte(value), maxObjectTagCount)
			if err != nil {
				return nil, err
			}
			query := url.Values{}
			for key, value := range tags {
				query.Set(key, value)
			}
			header.Set(taggingHeader, query.Encode())
		case !slices.Contains(formAuthorizationFields, name):
			header.Set(name, value)
		}
	}
	return header, nil
}

// authorizeForm reads the fields of a POST upload, and sets the state that a signed request gets from its URL and headers.
func (call *call) authorizeForm(domain, boundary string) (*postform.Form, error) {
	if scope, err := call.parseAddress(domain); err != nil || scope != bucketScope {
		return nil, cmp.Or(err, apierror.MethodNotAllowed.Errorf("a form must be posted to a bucket, not to %s", scope))
	}
	if call.request.ContentLength < 0 {
		return nil, apierror.MissingContentLength.Errorf("the Content-Length header is missing")
	}
	// No signature covers the HTTP headers of a form, so none that is restricted takes effect.
	if err := new(route).checkHeaders(call.request.Header); err != nil {
		return nil, err
	}
	// The client is not authenticated yet, so the fields have the time limit of headers.
	call.body.fixedDeadline = time.Now().Add(headerTimeout)
	form, err := postform.ParseForm(call.body, call.request.ContentLength, boundary)
	call.body.fixedDeadline = time.Time{}
	if err != nil {
		return nil, err
	}
	if call.signature, err = sigv4.VerifyPolicy(form.Fields, call); err != nil {
		return nil, err
	}
	// The fields may have arrived slowly.
	if err := call.updateTime(); err != nil {
		return nil, err
	}
	call.key = form.Fields["key"]
	if err := cmp.Or(validateKey(call.key), form.CheckPolicy(call.bucket, call.now)); err != nil {
		return nil, err
	}
	call.isExpiredAt = func(now time.Time) bool { return form.CheckPolicy(call.bucket, now) != nil }
	if call.header, err = convertFormFields(form.Fields); err != nil {
		return nil, err
	}
	return form, call.admitRoute(&formRoute)
}

func (call *call) postObject(form *postform.Form) error {
	request, err := call.parsePutRequest()
	if err != nil {
		return err
	}
	call.body.pacer = call.newPacer()
	if request.Body, err = call.decodePayload(form.File, form.FileSize); err != nil {
		return err
	}
	if err := validatePayloadSize(form.FileSize); err != nil {
		return err
	}
	version, err := call.storeObject(request)
	if err != nil {
		return err
	}
	return call.writeFormResult(form.Fields, version)
}

func (call *call) writeFormResult(fields map[string]string, version metadata.Object) error {
	etag := quoteETag(version.ETag)
	if target, err := url.Parse(cmp.Or(fields["success_action_redirect"], fields["redirect"])); err == nil && target.IsAbs() {
		outcome := "bucket=" + call.bucket + "&key=" + url.QueryEscape(call.key) + "&etag=" + url.QueryEscape(etag)
		target.RawQuery = strings.TrimPrefix(target.RawQuery+"&"+outcome, "&")
		call.setHeader("Location", target.String())
		call.response.WriteHeader(http.StatusSeeOther)
		return nil
	}
	location := strings.TrimSuffix(call.getRequestURL(), "/") + "/" + sigv4.EncodePath(call.key)
	call.setHeader("Location", location)
	switch fields["success_action_status"] {
	case "200":
		return nil
	case "201":
		return call.writeDocument(http.StatusCreated, "PostResponse",
			completeResult{Location: location, Bucket: call.bucket, Key: xmlText(call.key), ETag: xmlText(etag)})
	default:
		return call.writeNoContent(nil)
	}
}
