package objectapi

import (
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"strings"

	"restripe/internal/gateway/object"
	"restripe/internal/gateway/s3/apierror"
	"restripe/internal/gateway/s3/exchange"
	"restripe/internal/metadata"
)

// errEmptyPart ends a read that has selected a part without bytes, which no range can express.
var errEmptyPart = errors.New("the part is empty")

// readCall is a GetObject or HeadObject request.
type readCall struct {
	backend   Backend
	request   *exchange.Request
	response  *exchange.Response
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

func parseRead(backend Backend, request *exchange.Request, response *exchange.Response) (read *readCall, err error) {
	read = &readCall{backend: backend, request: request, response: response}
	read.byteRange = parseRange(request.Header.Get("Range"))
	if read.versionID, err = exchange.ParseVersionParameter(request.Query); err != nil {
		return nil, err
	}
	if request.Query.Has("partNumber") {
		if request.Header.Get("Range") != "" {
			return nil, apierror.InvalidRequest.Errorf("the Range header and partNumber are mutually exclusive")
		}
		if read.partNumber, err = parsePartNumber(request); err != nil {
			return nil, err
		}
	}
	read.overrides, err = parseOverrides(request)
	return read, err
}

// HeadObject serves the S3 operation of that name.
func (handler Handler) HeadObject(request *exchange.Request, response *exchange.Response) error {
	read, err := parseRead(handler.backend, request, response)
	if err != nil {
		return err
	}
	lookup := read.buildRequest()
	version, parts, err := lookUpVersion(handler.backend, request, read.versionID, lookup.Parts)
	if err == nil {
		_, err = lookup.SelectBytes(version, parts)
	}
	if err != nil && !errors.Is(err, errEmptyPart) {
		return read.annotateError(handler.serveIfGenerated(request, response, err))
	}
	read.writeObjectHeader()
	return nil
}

// GetObject serves the S3 operation of that name.
func (handler Handler) GetObject(request *exchange.Request, response *exchange.Response) error {
	response.Summary.IsObjectRead = true
	read, err := parseRead(handler.backend, request, response)
	if err != nil {
		return err
	}
	download, err := read.openDownload()
	if err != nil {
		return read.annotateError(handler.serveIfGenerated(request, response, err))
	}
	read.writeObjectHeader()
	if download == nil {
		return nil
	}
	defer download.Body.Close()
	response.StartDownload(request.NewPacer())
	if _, err := download.Body.WriteTo(response); err != nil {
		response.AbortResponse(err)
	}
	return nil
}

func (read *readCall) buildRequest() object.GetRequest {
	lookup := object.GetRequest{
		Bucket: read.request.Bucket, Key: read.request.Key, VersionID: read.versionID, Range: read.byteRange,
		Check: read.checkVersion, SelectRange: read.selectRange,
	}
	addKeyChecks(read.request, &lookup, read.request.Encryption)
	if read.partNumber > 0 {
		lookup.Parts = metadata.PartSelection{AfterNumber: read.partNumber - 1, Limit: 1}
	}
	return lookup
}

// openDownload returns nil for an empty part.
func (read *readCall) openDownload() (*object.Download, error) {
	download, err := read.backend.GetObject(read.request.Context, read.buildRequest())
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
	return checkReadConditions(read.request.Header, "", version)
}

// selectRange applies partNumber, or Range and If-Range, to version.
func (read *readCall) selectRange(version metadata.Object, parts []metadata.Part) (*metadata.ByteRange, error) {
	read.byteRange = nil
	if read.partNumber > 0 {
		return read.selectPart(version, parts)
	}
	if validator := read.request.FindHeader("If-Range"); validator == nil || matchIfRange(*validator, version) {
		read.byteRange = parseRange(read.request.Header.Get("Range"))
	}
	if version.Size == 0 && read.byteRange != nil && read.byteRange.IsSuffix && read.byteRange.Last > 0 {
		// This range is satisfiable (RFC 9110, section 14.1.2), but Content-Range cannot express it.
		read.byteRange = nil
	}
	if _, _, isSatisfiable := read.byteRange.ResolveRange(version.Size); !isSatisfiable {
		// The AWS Common Runtime recognizes an empty object by ActualObjectSize.
		return nil, apierror.InvalidRange.NewError(
			fmt.Sprintf("range %q selects none of the object's %d bytes", read.request.Header.Get("Range"), version.Size),
			apierror.NewDetail("RangeRequested", read.request.Header.Get("Range")),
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
		read.response.SetHeader("Content-Range", fmt.Sprintf("bytes */%d", read.version.Size))
	}
	return annotateDeleteMarker(read.response, err)
}

func (read *readCall) setValidatorHeaders(version metadata.Object) {
	setVersionHeaders(read.response, version)
	read.response.SetHeader("ETag", exchange.QuoteETag(version.ETag))
	read.response.SetHeader("Last-Modified", version.ModifiedAt.UTC().Format(http.TimeFormat))
}

func (read *readCall) writeObjectHeader() {
	version := read.version
	offset, length, _ := read.byteRange.ResolveRange(version.Size)
	read.setValidatorHeaders(version)
	read.response.SetHeader("Accept-Ranges", "bytes")
	read.response.SetHeader("Content-Length", strconv.FormatInt(length, 10))
	read.response.SetHeader("Content-Type", exchange.DefaultContentType)
	setStoredHeaders(read.response, version.Attributes.Headers)
	setStoredHeaders(read.response, read.overrides)
	setEncryptionHeaders(read.request, read.response, version.Encryption)
	setLockHeaders(read.response, version.Attributes)
	if class := version.Attributes.StorageClass; class != "" {
		read.response.SetHeader(exchange.StorageClassHeader, class)
	}
	if tagCount := len(version.Attributes.Tags); tagCount > 0 {
		read.response.SetHeader("x-amz-tagging-count", strconv.Itoa(tagCount))
	}
	if read.partNumber > 0 && version.PartCount > 0 {
		read.response.SetHeader("x-amz-mp-parts-count", strconv.Itoa(version.PartCount))
	}
	if isChecksumMode := strings.EqualFold(
		read.request.Header.Get("X-Amz-Checksum-Mode"), "ENABLED",
	); isChecksumMode &&
		read.partNumber > 0 {
		setObjectChecksumHeaders(read.response, version, read.part.Checksum)
	} else if isChecksumMode &&
		read.byteRange == nil {
		setObjectChecksumHeaders(read.response, version, version.Checksum)
	}
	if read.byteRange == nil {
		read.response.WriteHeader(http.StatusOK)
		return
	}
	if length > 0 {
		read.response.SetHeader("Content-Range", fmt.Sprintf("bytes %d-%d/%d", offset, offset+length-1, version.Size))
	}
	read.response.WriteHeader(http.StatusPartialContent)
}
