package s3

import (
	"cmp"
	"context"
	"errors"
	"io"
	"math"
	"net/url"
	"strings"

	"restripe/internal/base/datakey"
	"restripe/internal/cluster/access"
	"restripe/internal/gateway/object"
	"restripe/internal/gateway/s3/apierror"
	"restripe/internal/metadata"
)

const (
	copySourceHeader        = "x-amz-copy-source"
	copyConditionPrefix     = copySourceHeader + "-"
	copyRangeHeader         = "x-amz-copy-source-range"
	sourceOwnerHeader       = "x-amz-source-expected-bucket-owner"
	metadataDirectiveHeader = "x-amz-metadata-directive"
	taggingDirectiveHeader  = "x-amz-tagging-directive"
)

// parseCopySource parses the value of copySourceHeader: a URL-encoded [/]BUCKET/KEY[?versionId=ID]. A plus sign stands
// for a space, as in a query. Trying it as a plus sign too could copy another object.
func parseCopySource(value string) (source object.GetRequest, err error) {
	encodedPath, rawQuery, _ := strings.Cut(value, "?")
	path, pathErr := url.QueryUnescape(encodedPath)
	query, queryErr := parseQuery(rawQuery)
	source.Bucket, source.Key, _ = strings.Cut(strings.TrimPrefix(path, "/"), "/")
	if pathErr != nil || queryErr != nil || source.Key == "" || len(query) > 1 || len(query) == 1 && !query.Has("versionId") {
		return source, apierror.InvalidArgument.Errorf("%s %q is not a URL-encoded BUCKET/KEY with an optional ?versionId=ID", copySourceHeader, value)
	}
	source.VersionID, err = parseVersionParameter(query)
	return source, cmp.Or(err, ValidateBucketName(source.Bucket), validateKey(source.Key))
}

// resolveCopySource returns the read of a source that the caller may read. Its Check applies the conditions and limits.
func (call *call) resolveCopySource() (object.GetRequest, error) {
	source, err := parseCopySource(call.header.Get(copySourceHeader))
	if err != nil {
		return source, err
	}
	if call.request.ContentLength > 0 {
		return source, apierror.InvalidRequest.Errorf("a request with %s cannot have a body", copySourceHeader)
	}
	if err := call.validateCopyConditions(); err != nil {
		return source, err
	}
	if text := call.findHeader(copyRangeHeader); text != nil {
		if source.Range = parseRange(*text); source.Range == nil || source.Range.IsSuffix || source.Range.Last == math.MaxInt64 {
			return source, apierror.InvalidArgument.Errorf("%s %q does not have the form bytes=FIRST-LAST", copyRangeHeader, *text)
		}
	}
	source.Check = func(version metadata.Object) error { return call.checkCopySource(version, source.Range) }
	call.addKeyChecks(&source, call.encryption.source)
	return source, cmp.Or(call.checkExpectedOwner(sourceOwnerHeader), call.requireAnyRight(newObjectTarget(source.Bucket, source.Key), access.Read))
}

func (call *call) checkCopySource(version metadata.Object, byteRange *metadata.ByteRange) error {
	if err := checkReadConditions(call.header, copyConditionPrefix, version); err != nil {
		return apierror.PreconditionFailed.Errorf("%v", err)
	}
	if byteRange != nil && byteRange.Last >= version.Size {
		return apierror.InvalidRange.Errorf("%s ends at byte %d, but the source has %d bytes", copyRangeHeader, byteRange.Last, version.Size)
	}
	if _, length, _ := byteRange.ResolveRange(version.Size); length > maxPayloadSize {
		return apierror.InvalidRequest.Errorf("the source has %d bytes, above the maximum of %d per request; copy ranges of it with UploadPartCopy",
			length, int64(maxPayloadSize))
	}
	return nil
}

// noteCopySource takes the result of a lookup of source. It sets the source's ID in the response, or returns the error of the copy.
func (call *call) noteCopySource(source object.GetRequest, version metadata.Object, err error) error {
	if errors.Is(err, metadata.ErrDeleteMarker) {
		return apierror.InvalidRequest.Errorf("%v", err)
	}
	if id := cmp.Or(version.VersionID, source.VersionID); err == nil && id != "" {
		call.setHeader("x-amz-copy-source-version-id", string(id))
	}
	return err
}

// streamCopy passes the source version and its bytes to write, while it keeps the client's connection active.
// prepareHeaders is that of startKeepAlive.
func (call *call) streamCopy(source object.GetRequest, prepareHeaders func(context.Context) bool, write func(metadata.Object, object.Body) error) error {
	download, err := call.backend.GetObject(call.ctx, source)
	var version metadata.Object
	if err == nil {
		defer download.Body.Close()
		version = download.Object
	}
	if err := call.noteCopySource(source, version, err); err != nil {
		return err
	}
	defer call.startKeepAlive(prepareHeaders)()
	return download.StreamBody(func(body object.Body) error { return write(version, body) })
}

// parseDirective reports whether the header selects the values in the request instead of those of the source.
func (call *call) parseDirective(name string) (isReplaced bool, err error) {
	switch value := call.header.Get(name); strings.ToUpper(value) {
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

func (call *call) parseObjectCopy() (request objectCopy, err error) {
	request.checksumAlgorithm = getChecksumAlgorithm(call.header)
	if request.source, err = call.resolveCopySource(); err != nil {
		return request, err
	}
	if request.target, err = call.parsePutRequest(); err != nil {
		return request, err
	}
	if request.replacesMetadata, err = call.parseDirective(metadataDirectiveHeader); err != nil {
		return request, err
	}
	if request.replacesTags, err = call.parseDirective(taggingDirectiveHeader); err != nil {
		return request, err
	}
	if request.hasSameKey() {
		request.target.Condition.IfSourceUnmodifiedSince = getUnmodifiedSince(call.header, copyConditionPrefix)
	}
	if request.encryption, request.target.Condition.IfDefaultEncryption, err = call.selectEncryption(); err != nil {
		return request, err
	}
	changesEncryption := request.encryption.Mode != datakey.Unencrypted || call.encryption.source.IsExplicit()
	changesAttributes := request.replacesMetadata || call.header.Get(storageClassHeader) != ""
	if request.isOntoItself() && !changesAttributes && !changesEncryption && request.checksumAlgorithm == "" {
		return request, apierror.InvalidRequest.Errorf(
			"a copy of an object onto itself must change its metadata, checksum, encryption or storage class")
	}
	return request, nil
}

func (request objectCopy) hasSameKey() bool {
	return request.source.Bucket == request.target.Bucket && request.source.Key == request.target.Key
}

// isOntoItself reports whether the request selects the current version of the target as its source.
func (request objectCopy) isOntoItself() bool {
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

// buildWrite returns the write of a copy of version, without a body. The copy never inherits a retention period or legal hold.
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
		write.Inherited = metadata.InheritedAttributes{Headers: !request.replacesMetadata, Tags: !request.replacesTags}
	}
	return write
}

func (call *call) storeCopy(request objectCopy) (version metadata.Object, err error) {
	announcement := &versionAnnouncement{call: call}
	if request.hasSameKey() {
		version, err = call.replaceAttributes(request, announcement)
		if !errors.Is(err, metadata.ErrHasHistory) && !errors.Is(err, errNeedsNewContent) {
			return version, err
		}
	}
	err = call.streamCopy(request.source, announcement.announceID, func(source metadata.Object, body object.Body) (err error) {
		body.DataKey, err = call.encryption.target.CreateKey(call.ctx, request.selectEncryption(source))
		if err != nil {
			return err
		}
		write := request.buildWrite(source)
		write.Body, write.BeginCommit = body.AddChecksum(cmp.Or(request.checksumAlgorithm, source.Checksum.Algorithm)), announcement.beginCommit
		version, err = call.backend.PutObject(call.ctx, write)
		return err
	})
	return version, err
}

// replaceAttributes copies an object onto itself without moving its data, as rclone does to record a modification time.
// It reads the data only to compute a checksum. In a versioned bucket it fails with metadata.ErrHasHistory.
func (call *call) replaceAttributes(request objectCopy, announcement *versionAnnouncement) (version metadata.Object, err error) {
	source, err := call.backend.HeadObject(call.ctx, call.bucket, call.key, request.source.VersionID)
	if err := call.noteCopySource(request.source, source, err); err != nil {
		return source, err
	}
	if source.VersionID != "" {
		return source, metadata.ErrHasHistory
	}
	keepsPolicy := request.selectEncryption(source) == source.Encryption.GetPolicy()
	if !keepsPolicy || call.encryption.target.CheckCustomerKey(source.Encryption) != nil {
		return source, errNeedsNewContent
	}
	// The write must not apply to a later content, whose encryption may differ.
	content := source.Content
	if request.checksumAlgorithm == "" {
		if err := request.source.Check(source); err != nil {
			return source, err
		}
		return call.backend.ReplaceAttributes(call.ctx, request.buildWrite(source))
	}
	err = call.streamCopy(request.source, announcement.announceID, func(source metadata.Object, body object.Body) (err error) {
		write := request.buildWrite(source)
		write.Condition.IfContent = content
		write.Body = body.AddChecksum(request.checksumAlgorithm)
		if _, err = io.Copy(io.Discard, write.Body.Reader); err == nil {
			version, err = call.backend.ReplaceAttributes(call.ctx, write)
		}
		return err
	})
	return version, err
}

type copyResult struct {
	ETag         xmlText
	LastModified string
	checksumFields
}

func (call *call) copyObject() error {
	request, err := call.parseObjectCopy()
	if err != nil {
		return err
	}
	version, err := call.storeCopy(request)
	if err != nil {
		return err
	}
	call.setVersionHeaders(version)
	call.setEncryptionHeaders(version.Encryption)
	return call.writeResult("CopyObjectResult", copyResult{formatETagElement(version.ETag), formatTimestamp(version.ModifiedAt), newChecksumFields(version.Checksum)})
}

func (call *call) copyPart() error {
	source, err := call.resolveCopySource()
	if err != nil {
		return err
	}
	target, err := call.fetchPartTarget()
	if err != nil {
		return err
	}
	var part metadata.Part
	if err := call.streamCopy(source, nil, func(_ metadata.Object, body object.Body) (err error) {
		body.DataKey = target.dataKey
		part, err = call.backend.UploadPart(call.ctx, target.address, target.number, body.AddChecksum(target.checksumAlgorithm))
		return err
	}); err != nil {
		return err
	}
	return call.writeResult("CopyPartResult",
		copyResult{formatETagElement(part.ETag), formatTimestamp(part.ModifiedAt), checksumFields{Checksum: newChecksumElement(part.Checksum)}})
}
