package objectapi

import (
	"cmp"
	"errors"
	"io"
	"math"
	"strings"
	"time"

	"restripe/internal/base/datakey"
	"restripe/internal/cluster/access"
	"restripe/internal/gateway/object"
	"restripe/internal/gateway/s3/apierror"
	"restripe/internal/gateway/s3/auth"
	"restripe/internal/gateway/s3/exchange"
	"restripe/internal/gateway/s3/xmldoc"
	"restripe/internal/metadata"
)

// resolveCopySource returns the read of a source that the caller may read. Its Check applies the conditions and limits.
func resolveCopySource(request *exchange.Request) (object.GetRequest, error) {
	source, err := exchange.ParseCopySource(request.Header.Get(exchange.CopySourceHeader))
	if err != nil {
		return source, err
	}
	if request.HTTP.ContentLength > 0 {
		return source, apierror.InvalidRequest.Errorf("a request with %s cannot have a body", exchange.CopySourceHeader)
	}
	if err := validateCopyConditions(request); err != nil {
		return source, err
	}
	if text := request.FindHeader(exchange.CopyRangeHeader); text != nil {
		source.Range = parseRange(*text)
		if source.Range == nil || source.Range.IsSuffix || source.Range.Last == math.MaxInt64 {
			return source, apierror.InvalidArgument.Errorf(
				"%s %q does not have the form bytes=FIRST-LAST", exchange.CopyRangeHeader, *text)
		}
	}
	source.Check = func(version metadata.Object) error { return checkCopySource(request, version, source.Range) }
	addKeyChecks(request, &source, request.SourceEncryption)
	return source, cmp.Or(
		request.CheckExpectedOwner(exchange.SourceOwnerHeader),
		request.RequireRightOn(auth.NewObjectTarget(source.Bucket, source.Key), access.Read),
	)
}

func checkCopySource(request *exchange.Request, version metadata.Object, byteRange *metadata.ByteRange) error {
	if err := checkReadConditions(request.Header, exchange.CopyConditionPrefix, version); err != nil {
		return apierror.PreconditionFailed.Errorf("%v", err)
	}
	if byteRange != nil && byteRange.Last >= version.Size {
		return apierror.InvalidRange.Errorf(
			"%s ends at byte %d, but the source has %d bytes", exchange.CopyRangeHeader, byteRange.Last, version.Size)
	}
	if _, length, _ := byteRange.ResolveRange(version.Size); length > exchange.MaxPayloadSize {
		return apierror.InvalidRequest.Errorf(
			"the source has %d bytes, above the maximum of %d per request; copy ranges of it with UploadPartCopy",
			length,
			int64(exchange.MaxPayloadSize),
		)
	}
	return nil
}

// convertSourceError takes the error of a lookup of a copy's source.
func convertSourceError(err error) error {
	if errors.Is(err, metadata.ErrDeleteMarker) {
		return apierror.InvalidRequest.Errorf("%v", err)
	}
	return err
}

// streamCopy passes the source version and its bytes to write.
func streamCopy(
	backend Backend, request *exchange.Request, source object.GetRequest, write func(metadata.Object, object.Body) error,
) error {
	download, err := backend.GetObject(request.Context, source)
	if err != nil {
		return convertSourceError(err)
	}
	defer download.Body.Close()
	return download.StreamBody(func(body object.Body) error { return write(download.Object, body) })
}

// parseDirective reports whether the header selects the values in the request instead of those of the source.
func parseDirective(request *exchange.Request, name string) (isReplaced bool, err error) {
	switch value := request.Header.Get(name); strings.ToUpper(value) {
	case "", "COPY":
		return false, nil
	case "REPLACE":
		return true, nil
	default:
		return false, apierror.InvalidArgument.Errorf("%s %q is neither COPY nor REPLACE", name, value)
	}
}

// objectCopy is a CopyObject request.
type objectCopy struct {
	source object.GetRequest
	// target has no Body, and has the attributes in the request.
	target                         object.PutRequest
	replacesMetadata, replacesTags bool
	checksumAlgorithm              string
	// encryption is that of the request, the bucket or the cluster.
	encryption datakey.Policy
}

func parseObjectCopy(backend Backend, request *exchange.Request) (operation objectCopy, err error) {
	operation.checksumAlgorithm = getChecksumAlgorithm(request.Header)
	if operation.source, err = resolveCopySource(request); err != nil {
		return operation, err
	}
	if operation.target, err = parsePutRequest(request); err != nil {
		return operation, err
	}
	if operation.replacesMetadata, err = parseDirective(request, exchange.MetadataDirectiveHeader); err != nil {
		return operation, err
	}
	if operation.replacesTags, err = parseDirective(request, exchange.TaggingDirectiveHeader); err != nil {
		return operation, err
	}
	if operation.hasSameKey() {
		operation.target.Condition.IfSourceUnmodifiedSince = getUnmodifiedSince(request.Header, exchange.CopyConditionPrefix)
	}
	if operation.encryption, operation.target.Condition.IfDefaultEncryption, err = selectEncryption(
		backend, request,
	); err != nil {
		return operation, err
	}
	changesEncryption := operation.encryption.Mode != datakey.Unencrypted || request.SourceEncryption.IsExplicit()
	changesAttributes := operation.replacesMetadata || request.Header.Get(exchange.StorageClassHeader) != ""
	if operation.isSelfCopy() && !changesAttributes && !changesEncryption && operation.checksumAlgorithm == "" {
		return operation, apierror.InvalidRequest.Errorf(
			"a copy of an object onto itself must change its metadata, checksum, encryption or storage class")
	}
	return operation, nil
}

func (request objectCopy) hasSameKey() bool {
	return request.source.Bucket == request.target.Bucket && request.source.Key == request.target.Key
}

// isSelfCopy reports whether the request selects the current version of the target as its source.
func (request objectCopy) isSelfCopy() bool {
	return request.hasSameKey() && request.source.VersionID == ""
}

// selectEncryption keeps the managed encryption of a key that is copied onto itself, unless another is selected.
// Clients make such copies to change metadata.
func (request objectCopy) selectEncryption(source metadata.Object) datakey.Policy {
	if current := source.Encryption.GetPolicy(); request.hasSameKey() && current.Mode != datakey.ModeCustomer {
		return cmp.Or(request.encryption, current)
	}
	return request.encryption
}

// errNeedsNewContent means that a copy onto itself cannot keep the stored bytes.
var errNeedsNewContent = errors.New("the copy needs content of its own")

// buildWrite returns the write of a copy of version, without a body. The copy never inherits a retention period or
// legal hold.
func (request objectCopy) buildWrite(version metadata.Object) object.PutRequest {
	write := request.target
	if !request.replacesMetadata {
		write.Attributes.Headers = version.Attributes.Headers
	}
	if !request.replacesTags {
		write.Attributes.Tags = version.Attributes.Tags
	}
	if request.hasSameKey() {
		// Otherwise the copy could undo a write, deletion or change of tags that is acknowledged while it runs. A version ID
		// does not rule that out: a write can replace the null version, and any version can be removed.
		write.Condition.IfContent, write.Condition.SourceVersion = version.Content, request.source.VersionID
		write.Condition.ReportsSourceChange = true
		write.Inherited = metadata.InheritedAttributes{Headers: !request.replacesMetadata, Tags: !request.replacesTags}
	}
	return write
}

func storeCopy(
	backend Backend, request *exchange.Request, operation objectCopy, announcement *versionAnnouncement,
) (version metadata.Object, err error) {
	if operation.hasSameKey() {
		version, err = replaceAttributes(backend, request, operation, announcement)
		if !errors.Is(err, metadata.ErrHasHistory) && !errors.Is(err, errNeedsNewContent) {
			return version, err
		}
	}
	writeCopy := func(source metadata.Object, body object.Body) (err error) {
		body.DataKey, err = request.Encryption.CreateKey(request.Context, operation.selectEncryption(source))
		if err != nil {
			return err
		}
		if err := announcement.beginAttempt(operation.source, source, body.DataKey.GetEnvelope()); err != nil {
			return err
		}
		write := operation.buildWrite(source)
		body.Reader = &defaultCheckingReader{
			Reader: body.Reader, backend: backend, request: request,
			assumed: write.Condition.IfDefaultEncryption, checkAt: time.Now().Add(defaultCheckDelay),
		}
		write.Body = body.AddChecksum(cmp.Or(operation.checksumAlgorithm, source.Checksum.Algorithm))
		write.BeginCommit = announcement.beginCommit
		version, err = putWithinQuota(backend, request, write)
		return err
	}
	err = streamCopy(backend, request, operation.source, writeCopy)
	return version, err
}

// replaceAttributes copies an object onto itself without moving its data, as rclone does to record a modification time.
// It reads the data only to compute a checksum. In a versioned bucket it fails with metadata.ErrHasHistory.
func replaceAttributes(
	backend Backend, request *exchange.Request, operation objectCopy, announcement *versionAnnouncement,
) (version metadata.Object, err error) {
	source, err := backend.HeadObject(request.Context, request.Bucket, request.Key, operation.source.VersionID)
	if err != nil {
		return source, convertSourceError(err)
	}
	if source.VersionID != "" {
		return source, metadata.ErrHasHistory
	}
	keepsPolicy := operation.selectEncryption(source) == source.Encryption.GetPolicy()
	if !keepsPolicy || request.Encryption.CheckCustomerKey(source.Encryption) != nil {
		return source, errNeedsNewContent
	}
	if err := announcement.beginAttempt(operation.source, source, source.Encryption); err != nil {
		return source, err
	}
	// The write must not apply to a later content, whose encryption may differ.
	content := source.Content
	if operation.checksumAlgorithm == "" {
		if err := operation.source.Check(source); err != nil {
			return source, err
		}
		return backend.ReplaceAttributes(request.Context, operation.buildWrite(source))
	}
	writeCopy := func(source metadata.Object, body object.Body) (err error) {
		write := operation.buildWrite(source)
		write.Condition.IfContent = content
		write.Body = body.AddChecksum(operation.checksumAlgorithm)
		if _, err = io.Copy(io.Discard, write.Body.Reader); err == nil {
			version, err = backend.ReplaceAttributes(request.Context, write)
		}
		return err
	}
	err = streamCopy(backend, request, operation.source, writeCopy)
	return version, err
}

type copyResult struct {
	ETag         xmldoc.Text
	LastModified string
	checksumFields
}

// CopyObject serves the S3 operation of that name.
func (handler Handler) CopyObject(request *exchange.Request, response *exchange.Response) error {
	var version metadata.Object
	announcement := &versionAnnouncement{backend: handler.backend, request: request, response: response}
	err := response.RunWithKeepAlive(announcement.announceID, func() error {
		return object.RetryOutdatedWrite(func() error {
			operation, err := parseObjectCopy(handler.backend, request)
			if err == nil {
				version, err = storeCopy(handler.backend, request, operation, announcement)
			}
			return err
		})
	})
	if err != nil {
		return err
	}
	setVersionHeaders(response, version)
	announcement.setAttemptHeaders()
	return response.WriteResult(
		"CopyObjectResult",
		copyResult{
			exchange.FormatETagElement(version.ETag),
			xmldoc.FormatTimestamp(version.ModifiedAt),
			newChecksumFields(version.Checksum),
		},
	)
}

// UploadPartCopy serves the S3 operation of that name.
func (handler UploadHandler) UploadPartCopy(request *exchange.Request, response *exchange.Response) error {
	source, err := resolveCopySource(request)
	if err != nil {
		return err
	}
	target, err := fetchPartTarget(handler.backend, request, response)
	if err != nil {
		return err
	}
	var part metadata.Part
	writePart := func(version metadata.Object, body object.Body) error {
		setSourceVersionHeader(response, getSourceVersionID(source, version))
		body.DataKey = target.dataKey
		return response.RunWithKeepAlive(nil, func() (err error) {
			part, err = uploadWithinQuota(handler.backend, request, target, body.AddChecksum(target.checksumAlgorithm))
			return err
		})
	}
	if err := streamCopy(handler.backend, request, source, writePart); err != nil {
		return err
	}
	return response.WriteResult(
		"CopyPartResult",
		copyResult{
			exchange.FormatETagElement(part.ETag),
			xmldoc.FormatTimestamp(part.ModifiedAt),
			checksumFields{Checksum: newChecksumElement(part.Checksum)},
		},
	)
}
