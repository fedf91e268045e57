package s3

import (
	"encoding/xml"
	"net/http"
	"strings"

	"restripe/internal/base/checksum"
	"restripe/internal/gateway/s3/apierror"
	"restripe/internal/gateway/s3/payload"
	"restripe/internal/metadata"
)

const (
	checksumAlgorithmHeader = "x-amz-checksum-algorithm"
	checksumTypeHeader      = "x-amz-checksum-type"
	// checksumElementPrefix precedes the algorithm name in the XML element of a checksum.
	checksumElementPrefix = "Checksum"
)

// getChecksumAlgorithm and getChecksumType rely on checksumTypeRules, which admits only known names.
func getChecksumAlgorithm(header http.Header) string {
	return strings.ToUpper(header.Get(checksumAlgorithmHeader))
}

func getChecksumType(header http.Header) metadata.ChecksumType {
	return metadata.ChecksumType(strings.ToUpper(header.Get(checksumTypeHeader)))
}

// parseChecksumScheme applies the defaults and restrictions of CreateMultipartUpload.
func parseChecksumScheme(header http.Header) (metadata.ChecksumScheme, error) {
	scheme := metadata.ChecksumScheme{Algorithm: getChecksumAlgorithm(header), Type: getChecksumType(header)}
	switch {
	case scheme.Algorithm == "" && scheme.Type != "":
		return scheme, apierror.InvalidRequest.Errorf("%s needs %s", checksumTypeHeader, checksumAlgorithmHeader)
	case scheme.Type == metadata.FullObjectChecksum && !checksum.IsCRC(scheme.Algorithm),
		scheme.Type == metadata.CompositeChecksum && scheme.Algorithm == checksum.CRC64NVME:
		return scheme, apierror.InvalidRequest.Errorf("checksum type %s cannot be used with algorithm %s", scheme.Type, scheme.Algorithm)
	case scheme.Algorithm == checksum.CRC64NVME:
		scheme.Type = metadata.FullObjectChecksum
	case scheme.Algorithm != "" && scheme.Type == "":
		scheme.Type = metadata.CompositeChecksum
	}
	return scheme, nil
}

func (call *call) setChecksumHeader(sum metadata.Checksum) {
	if sum.Algorithm != "" {
		call.setHeader(payload.GetChecksumHeader(sum.Algorithm), sum.Value)
	}
}

// setObjectChecksumHeaders sends sum, which covers version or one of its parts, if version has a checksum.
func (call *call) setObjectChecksumHeaders(version metadata.Object, sum metadata.Checksum) {
	if version.Checksum.Algorithm != "" {
		call.setChecksumHeader(sum)
		call.setHeader(checksumTypeHeader, string(version.Checksum.GetType()))
	}
}

// newChecksumElement returns nil for the zero checksum.
func newChecksumElement(sum metadata.Checksum) *namedElement {
	if sum.Algorithm == "" {
		return nil
	}
	return &namedElement{xml.Name{Local: checksumElementPrefix + sum.Algorithm}, sum.Value}
}

// checksumFields describe the checksum of an object, and are empty if it has none.
type checksumFields struct {
	Checksum     *namedElement
	ChecksumType metadata.ChecksumType `xml:",omitempty"`
}

func newChecksumFields(sum metadata.Checksum) checksumFields {
	if sum.Algorithm == "" {
		return checksumFields{}
	}
	return checksumFields{newChecksumElement(sum), sum.GetType()}
}
