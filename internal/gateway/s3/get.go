package s3

import (
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"strings"

	"restripe/internal/base/errkind"
	"restripe/internal/gateway/object"
	"restripe/internal/gateway/s3/apierror"
	"restripe/internal/metadata"
)

// maxSelectionAttempts bounds how often a read selects its bytes while the key is being overwritten.
const maxSelectionAttempts = 8

// errStaleSelection means that the bytes of a read have to be selected for the version that it has found.
const errStaleSelection errkind.Kind = "stale selection"

// readCall is a GetObject or HeadObject request.
type readCall struct {
	*call
	versionID metadata.VersionID
	// partNumber is 0 unless the request selects a part.
	partNumber int
	overrides  map[string]string
	// version is the latest argument of checkVersion.
	version metadata.Object

	// byteRange is nil for the whole object. With partNumber or If-Range, it and part apply only to selectedContent.
	byteRange       *metadata.ByteRange
	part            metadata.Part
	selectedContent metadata.ContentID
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
	version, err := call.backend.HeadObject(call.ctx, call.bucket, call.key, read.versionID)
	if err != nil {
		return read.annotateError(err)
	}
	if err = read.checkVersion(version); errors.Is(err, errStaleSelection) {
		err = read.selectBytes()
	}
	if err != nil {
		return read.annotateError(err)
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
		return read.annotateError(err)
	}
	if read.writeObjectHeader(); download == nil {
		return nil
	}
	defer download.Body.Close()
	if _, err := download.Body.WriteTo(call.response); err != nil {
		call.abortResponse(err)
	}
	return nil
}

// openDownload returns nil for an empty part.
func (read *readCall) openDownload() (*object.Download, error) {
	for range maxSelectionAttempts {
		download, err := read.backend.GetObject(read.ctx, object.GetRequest{
			Bucket: read.bucket, Key: read.key, VersionID: read.versionID, Range: read.byteRange, Check: read.checkVersion,
		})
		if err == nil {
			read.version = download.Object
			return download, nil
		} else if !errors.Is(err, errStaleSelection) {
			return nil, err
		}
		if err := read.selectBytes(); err != nil || read.isEmptyPart() {
			return nil, err
		}
	}
	return nil, errkind.Unavailable.Errorf("key %q was overwritten %d times during the read", read.key, maxSelectionAttempts)
}

func (read *readCall) isEmptyPart() bool { return read.partNumber > 0 && read.part.Size == 0 }

func (read *readCall) checkVersion(version metadata.Object) error {
	read.version = version
	if err := checkReadConditions(read.header, "", version); err != nil {
		return err
	}
	if dependsOnVersion := read.partNumber > 0 || read.findHeader("If-Range") != nil; dependsOnVersion && version.Content != read.selectedContent {
		return errStaleSelection
	}
	return read.checkRange()
}

func (read *readCall) checkRange() error {
	if _, _, isSatisfiable := read.byteRange.ResolveRange(read.version.Size); !isSatisfiable {
		return apierror.InvalidRange.Errorf("range %q selects none of the object's %d bytes", read.header.Get("Range"), read.version.Size)
	}
	return nil
}

// selectBytes applies partNumber or If-Range to the latest version that checkVersion has seen.
func (read *readCall) selectBytes() error {
	version := read.version
	read.selectedContent, read.byteRange = version.Content, nil
	switch {
	case read.partNumber == 0:
		if matchIfRange(read.header.Get("If-Range"), version) {
			read.byteRange = parseRange(read.header.Get("Range"))
		}
		return read.checkRange()
	case read.partNumber > max(1, version.PartCount):
		return apierror.InvalidPart.Errorf("part %d does not exist; the object has %d", read.partNumber, max(1, version.PartCount))
	case version.PartCount == 0:
		read.part = metadata.Part{Size: version.Size, Checksum: version.Checksum}
	default:
		parts, err := read.backend.ListObjectParts(read.ctx, read.bucket, read.key, version, read.partNumber-1, 1)
		if err != nil {
			return err
		}
		read.part = parts[0]
	}
	if version.Size > 0 {
		read.byteRange = &metadata.ByteRange{First: read.part.Offset, Last: read.part.Offset + read.part.Size - 1}
	}
	return nil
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
	read.setHeader("Content-Type", defaultContentType)
	read.setStoredHeaders(version.Attributes.Headers)
	read.setStoredHeaders(read.overrides)
	read.setLockHeaders(version.Attributes)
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
