package objectapi

import (
	"encoding/xml"
	"net/http"
	"strings"

	"restripe/internal/base/checksum"
	"restripe/internal/gateway/s3/apierror"
	"restripe/internal/gateway/s3/exchange"
	"restripe/internal/gateway/s3/payload"
	"restripe/internal/gateway/s3/xmldoc"
	"restripe/internal/metadata"
)

const (
	// checksumElementPrefix precedes the algorithm name in the XML element of a checksum.
	checksumElementPrefix = "Checksum"
)

// getChecksumAlgorithm and getChecksumType rely on checksumTypeRules, which admits only known names.
func getChecksumAlgorithm(header http.Header) string {
	return strings.ToUpper(header.Get(exchange.ChecksumAlgorithmHeader))
}

func getChecksumType(header http.Header) metadata.ChecksumType {
	return metadata.ChecksumType(strings.ToUpper(header.Get(exchange.ChecksumTypeHeader)))
}

// parseChecksumScheme applies the defaults and restrictions of CreateMultipartUpload.
func parseChecksumScheme(header http.Header) (metadata.ChecksumScheme, error) {
	scheme := metadata.ChecksumScheme{Algorithm: getChecksumAlgorithm(header), Type: getChecksumType(header)}
	switch {
	case scheme.Algorithm == "" && scheme.Type != "":
		return scheme, apierror.InvalidRequest.Errorf(
			"%s needs %s", exchange.ChecksumTypeHeader, exchange.ChecksumAlgorithmHeader)
	case scheme.Type == metadata.FullObjectChecksum && !checksum.IsCRC(scheme.Algorithm),
		scheme.Type == metadata.CompositeChecksum && scheme.Algorithm == checksum.CRC64NVME:
		return scheme, apierror.InvalidRequest.Errorf(
			"checksum type %s cannot be used with algorithm %s", scheme.Type, scheme.Algorithm)
	case scheme.Algorithm == checksum.CRC64NVME:
		scheme.Type = metadata.FullObjectChecksum
	case scheme.Algorithm != "" && scheme.Type == "":
		scheme.Type = metadata.CompositeChecksum
	}
	return scheme, nil
}

func setChecksumHeader(response *exchange.Response, sum metadata.Checksum) {
	if sum.Algorithm != "" {
		response.SetHeader(payload.GetChecksumHeader(sum.Algorithm), sum.Value)
	}
}

// setObjectChecksumHeaders sends sum, which covers version or one of its parts, if version has a checksum.
func setObjectChecksumHeaders(response *exchange.Response, version metadata.Object, sum metadata.Checksum) {
	if version.Checksum.Algorithm != "" {
		setChecksumHeader(response, sum)
		response.SetHeader(exchange.ChecksumTypeHeader, string(version.Checksum.GetType()))
	}
}

// newChecksumElement returns nil for the zero checksum.
func newChecksumElement(sum metadata.Checksum) *xmldoc.Element {
	if sum.Algorithm == "" {
		return nil
	}
	return &xmldoc.Element{XMLName: xml.Name{Local: checksumElementPrefix + sum.Algorithm}, Text: sum.Value}
}

// checksumFields describe the checksum of an object, and are empty if it has none.
type checksumFields struct {
	Checksum     *xmldoc.Element
	ChecksumType metadata.ChecksumType `xml:",omitempty"`
}

func newChecksumFields(sum metadata.Checksum) checksumFields {
	if sum.Algorithm == "" {
		return checksumFields{}
	}
	return checksumFields{newChecksumElement(sum), sum.GetType()}
}
