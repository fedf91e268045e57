package s3

import (
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"strings"

	"restripe/internal/gateway/object"
	"restripe/internal/gateway/s3/apierror"
	"restripe/internal/metadata"
)

// errEmptyPart ends a read that has selected a part without bytes, which no range can express.
var errEmptyPart = errors.New("the part is empty")

// readCall is a GetObject or HeadObject request.
type readCall struct {
	*call
	versionID metadata.VersionID
	// partNumber is 0 unless the request selects a part.
	partNumber int
	overrides  map[string]string
	// version is the latest argument of checkVersion.
	version metadata.Object

	// byteRange is nil for the whole object. It and part are the latest results of selectRange.
	byteRange *metadata.ByteRange
	part      metadata.Part
}

func (call *call) parseRead() (read *readCall, err error) {
	read = &readCall{call: call, byteRange: parseRange(call.header.Get("Range"))}
	if read.versionID, err = parseVersionParameter(call.query); err != nil {
		return nil, err
	}
	if call.query.Has("partNumber") {
		if call.header.Get("Range") != "" {
			return nil, apierror.InvalidRequest.Errorf("the Range header and partNumber are mutually exclusive")
		}
		if read.partNumber, err = call.parsePartNumber(); err != nil {
			return nil, err
		}
	}
	read.overrides, err = call.parseOverrides()
	return read, err
}

func (call *call) headObject() error {
	read, err := call.parseRead()
	if err != nil {
		return err
	}
	request := read.buildRequest()
	version, parts, err := call.lookUpVersion(read.versionID, request.Parts)
	if err == nil {
		_, err = request.SelectBytes(version, parts)
	}
	if err != nil && !errors.Is(err, errEmptyPart) {
		return read.annotateError(call.serveIfGenerated(err))
	}
	read.writeObjectHeader()
	return nil
}

func (call *call) getObject() error {
	call.isObjectRead = true
	read, err := call.parseRead()
	if err != nil {
		return err
	}
	download, err := read.openDownload()
	if err != nil {
		return read.annotateError(call.serveIfGenerated(err))
	}
	if read.writeObjectHeader(); download == nil {
		return nil
	}
	defer download.Body.Close()
	call.response.pacer, call.response.isDownload = call.newPacer(), true
	if _, err := download.Body.WriteTo(call.response); err != nil {
		call.abortResponse(err)
	}
	return nil
}

func (read *readCall) buildRequest() object.GetRequest {
	request := object.GetRequest{
		Bucket: read.bucket, Key: read.key, VersionID: read.versionID, Range: read.byteRange, Check: read.checkVersion, SelectRange: read.selectRange,
	}
	read.addKeyChecks(&request, read.encryption.target)
	if read.partNumber > 0 {
		request.Parts = metadata.PartSelection{AfterNumber: read.partNumber - 1, Limit: 1}
	}
	return request
}

// openDownload returns nil for an empty part.
func (read *readCall) openDownload() (*object.Download, error) {
	download, err := read.backend.GetObject(read.ctx, read.buildRequest())
	if errors.Is(err, errEmptyPart) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	read.version = download.Object
	return download, nil
}

func (read *readCall) checkVersion(version metadata.Object) error {
	read.version = version
	return checkReadConditions(read.header, "", version)
}

// selectRange applies partNumber, or Range and If-Range, to version.
func (read *readCall) selectRange(version metadata.Object, parts []metadata.Part) (*metadata.ByteRange, error) {
	read.byteRange = nil
	if read.partNumber > 0 {
		return read.selectPart(version, parts)
	}
	if validator := read.findHeader("If-Range"); validator == nil || matchIfRange(*validator, version) {
		read.byteRange = parseRange(read.header.Get("Range"))
	}
	if version.Size == 0 && read.byteRange != nil && read.byteRange.IsSuffix && read.byteRange.Last > 0 {
		// This range is satisfiable (RFC 9110, section 14.1.2), but Content-Range cannot express it.
		read.byteRange = nil
	}
	if _, _, isSatisfiable := read.byteRange.ResolveRange(version.Size); !isSatisfiable {
		// The AWS Common Runtime recognizes an empty object by ActualObjectSize.
		return nil, apierror.InvalidRange.NewError(
			fmt.Sprintf("range %q selects none of the object's %d bytes", read.header.Get("Range"), version.Size),
			apierror.NewDetail("RangeRequested", read.header.Get("Range")),
			apierror.NewDetail("ActualObjectSize", version.Size))
	}
	return read.byteRange, nil
}

func (read *readCall) selectPart(version metadata.Object, parts []metadata.Part) (*metadata.ByteRange, error) {
	switch {
	case len(parts) > 0:
		read.part = parts[0]
	case version.PartCount == 0 && read.partNumber == 1:
		read.part = metadata.Part{Size: version.Size, Checksum: version.Checksum}
	default:
		partCount := max(1, version.PartCount)
		return nil, apierror.InvalidPartNumber.NewError(
			fmt.Sprintf("part %d does not exist; the object has %d", read.partNumber, partCount),
			apierror.NewDetail("PartNumberRequested", read.partNumber),
			apierror.NewDetail("ActualPartCount", partCount))
	}
	if version.Size > 0 {
		read.byteRange = &metadata.ByteRange{First: read.part.Offset, Last: read.part.Offset + read.part.Size - 1}
	}
	if read.part.Size == 0 {
		return nil, errEmptyPart
	}
	return read.byteRange, nil
}

// annotateError sets the headers that describe the version that checkVersion has rejected, and returns err.
func (read *readCall) annotateError(err error) error {
	if errors.Is(err, apierror.NotModified) {
		read.setValidatorHeaders(read.version)
	} else if errors.Is(err, apierror.InvalidRange) {
		read.setHeader("Content-Range", fmt.Sprintf("bytes */%d", read.version.Size))
	}
	return read.annotateDeleteMarker(err)
}

func (read *readCall) setValidatorHeaders(version metadata.Object) {
	read.setVersionHeaders(version)
	read.setHeader("ETag", quoteETag(version.ETag))
	read.setHeader("Last-Modified", version.ModifiedAt.UTC().Format(http.TimeFormat))
}

func (read *readCall) writeObjectHeader() {
	version := read.version
	offset, length, _ := read.byteRange.ResolveRange(version.Size)
	read.setValidatorHeaders(version)
	read.setHeader("Accept-Ranges", "bytes")
	read.setHeader("Content-Length", strconv.FormatInt(length, 10))
	read.setHeader("Content-Type", DefaultContentType)
	read.setStoredHeaders(version.Attributes.Headers)
	read.setStoredHeaders(read.overrides)
	read.setEncryptionHeaders(version.Encryption)
	read.setLockHeaders(version.Attributes)
	if class := version.Attributes.StorageClass; class != "" {
		read.setHeader(storageClassHeader, class)
	}
	if tagCount := len(version.Attributes.Tags); tagCount > 0 {
		read.setHeader("x-amz-tagging-count", strconv.Itoa(tagCount))
	}
	if read.partNumber > 0 && version.PartCount > 0 {
		read.setHeader("x-amz-mp-parts-count", strconv.Itoa(version.PartCount))
	}
	if isChecksumMode := strings.EqualFold(read.header.Get("X-Amz-Checksum-Mode"), "ENABLED"); isChecksumMode && read.partNumber > 0 {
		read.setObjectChecksumHeaders(version, read.part.Checksum)
	} else if isChecksumMode && read.byteRange == nil {
		read.setObjectChecksumHeaders(version, version.Checksum)
	}
	if read.byteRange == nil {
		read.response.WriteHeader(http.StatusOK)
		return
	}
	if length > 0 {
		read.setHeader("Content-Range", fmt.Sprintf("bytes %d-%d/%d", offset, offset+length-1, version.Size))
	}
	read.response.WriteHeader(http.StatusPartialContent)
}
