package objectapi

import (
	"cmp"
	"net/http"
	"net/url"
	"strings"

	"restripe/internal/base/datakey"
	"restripe/internal/gateway/object"
	"restripe/internal/gateway/s3/exchange"
	"restripe/internal/gateway/s3/postform"
	"restripe/internal/gateway/s3/sigv4"
	"restripe/internal/gateway/s3/xmldoc"
	"restripe/internal/metadata"
)

// parsePutRequest returns a request without a body.
func parsePutRequest(request *exchange.Request) (write object.PutRequest, err error) {
	write = object.PutRequest{Bucket: request.Bucket, Key: request.Key}
	if write.Attributes, err = parseAttributes(request.Header, request.Caller.GetTime()); err != nil {
		return write, err
	}
	write.Condition, err = parseWriteCondition(request)
	return write, err
}

// PutObject serves the S3 operation of that name.
func (handler Handler) PutObject(request *exchange.Request, response *exchange.Response) error {
	write, err := parsePutRequest(request)
	if err != nil {
		return err
	}
	if write.Body, err = request.OpenObjectBody(); err != nil {
		return err
	}
	_, err = storeObject(handler.backend, request, response, write)
	return err
}

// storeObject writes an object, and sets the response headers that describe it.
func storeObject(
	backend Backend, request *exchange.Request, response *exchange.Response, write object.PutRequest,
) (metadata.Object, error) {
	if write.Body.GetChecksum().Algorithm == "" {
		write.Body = write.Body.AddChecksum(getChecksumAlgorithm(request.Header))
	}
	write.CreateDataKey = func() (*datakey.Key, *datakey.Policy, error) { return createDataKey(backend, request) }
	var err error
	if write.Body.DataKey, write.Condition.IfDefaultEncryption, err = write.CreateDataKey(); err != nil {
		return metadata.Object{}, err
	}
	version, err := putWithinQuota(backend, request, write)
	if err == nil {
		setEncryptionHeaders(request, response, version.Encryption)
		setVersionHeaders(response, version)
		response.SetHeader("ETag", exchange.QuoteETag(version.ETag))
		setObjectChecksumHeaders(response, version, version.Checksum)
	}
	return version, err
}

// PostObject serves the S3 operation of that name.
func (handler Handler) PostObject(request *exchange.Request, response *exchange.Response, form *postform.Form) error {
	write, err := parsePutRequest(request)
	if err != nil {
		return err
	}
	request.Body.SetPacer(request.NewPacer())
	if write.Body, err = request.DecodePayload(form.File, form.FileSize); err != nil {
		return err
	}
	if err := exchange.ValidatePayloadSize(form.FileSize); err != nil {
		return err
	}
	version, err := storeObject(handler.backend, request, response, write)
	if err != nil {
		return err
	}
	return writeFormResult(request, response, form.Fields, version)
}

func writeFormResult(
	request *exchange.Request, response *exchange.Response, fields map[string]string, version metadata.Object,
) error {
	etag := exchange.QuoteETag(version.ETag)
	if target, err := url.Parse(
		cmp.Or(fields["success_action_redirect"], fields["redirect"]),
	); err == nil &&
		target.IsAbs() {
		outcome := "bucket=" + request.Bucket + "&key=" + url.QueryEscape(request.Key) + "&etag=" + url.QueryEscape(etag)
		target.RawQuery = strings.TrimPrefix(target.RawQuery+"&"+outcome, "&")
		response.SetHeader("Location", target.String())
		response.WriteHeader(http.StatusSeeOther)
		return nil
	}
	location := strings.TrimSuffix(request.GetURL(), "/") + "/" + sigv4.EncodePath(request.Key)
	response.SetHeader("Location", location)
	switch fields["success_action_status"] {
	case "200":
		return nil
	case "201":
		return response.WriteDocument(http.StatusCreated, "PostResponse",
			completeResult{Location: location, Bucket: request.Bucket, Key: xmldoc.Text(request.Key), ETag: xmldoc.Text(etag)})
	default:
		return response.WriteNoContent(nil)
	}
}

// putWithinQuota is the only caller of Backend.PutObject.
func putWithinQuota(backend Backend, request *exchange.Request, write object.PutRequest) (metadata.Object, error) {
	if err := request.Caller.CheckQuota(request.Context, write.Body.Size); err != nil {
		return metadata.Object{}, err
	}
	return backend.PutObject(request.Context, write)
}
