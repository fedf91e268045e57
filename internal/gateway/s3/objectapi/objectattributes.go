package objectapi

import (
	"cmp"
	"net/http"
	"slices"
	"strings"

	"restripe/internal/gateway/s3/apierror"
	"restripe/internal/gateway/s3/exchange"
	"restripe/internal/gateway/s3/xmldoc"
	"restripe/internal/metadata"
)

var attributeNames = []string{"ETag", "Checksum", "ObjectParts", "StorageClass", "ObjectSize"}

type objectPartEntry struct {
	PartNumber int
	Size       int64
	Checksum   *xmldoc.Element
}

type objectPartsResult struct {
	PartsCount, PartNumberMarker, NextPartNumberMarker, MaxParts int
	IsTruncated                                                  bool
	Parts                                                        []objectPartEntry `xml:"Part"`
}

type objectAttributesResult struct {
	ETag         string `xml:",omitempty"`
	Checksum     *checksumFields
	ObjectParts  *objectPartsResult
	StorageClass string `xml:",omitempty"`
	ObjectSize   *int64
}

func parseAttributeNames(header http.Header) (isSelected map[string]bool, err error) {
	isSelected = map[string]bool{}
	for name := range strings.SplitSeq(strings.Join(header.Values(exchange.AttributeNamesHeader), ","), ",") {
		name = strings.TrimSpace(name)
		if !slices.Contains(attributeNames, name) {
			return nil, apierror.InvalidArgument.Errorf(
				"%q in %s is not one of %q", name, exchange.AttributeNamesHeader, attributeNames)
		}
		isSelected[name] = true
	}
	return isSelected, nil
}

// GetObjectAttributes serves the S3 operation of that name.
func (handler Handler) GetObjectAttributes(request *exchange.Request, response *exchange.Response) error {
	isSelected, err := parseAttributeNames(request.Header)
	if err != nil {
		return err
	}
	var selection metadata.PartSelection
	if isSelected["ObjectParts"] {
		if selection, err = admitPartSelection(request); err != nil {
			return err
		}
	}
	version, parts, err := fetchVersionWithParts(handler.backend, request, response, selection)
	if err != nil {
		return err
	}
	if err := request.Encryption.CheckCustomerKey(version.Encryption); err != nil {
		return err
	}
	// minio-go takes an ETag header for a sign that the server has run GetObject instead.
	response.SetHeader("Last-Modified", version.ModifiedAt.UTC().Format(http.TimeFormat))
	if err := checkReadConditions(request.Header, "", version); err != nil {
		return err
	}
	var result objectAttributesResult
	if isSelected["ETag"] {
		result.ETag = version.ETag
	}
	if isSelected["Checksum"] && version.Checksum.Algorithm != "" {
		result.Checksum = new(newChecksumFields(version.Checksum))
	}
	if isSelected["ObjectParts"] && version.PartCount > 0 {
		result.ObjectParts = newObjectPartsResult(version, selection, parts)
	}
	if isSelected["StorageClass"] {
		result.StorageClass = exchange.FormatStorageClass(version.Attributes.StorageClass)
	}
	if isSelected["ObjectSize"] {
		result.ObjectSize = &version.Size
	}
	return response.WriteResult("GetObjectAttributesResponse", result)
}

// admitPartSelection returns the parts that the request selects, once the request has the memory for them.
func admitPartSelection(request *exchange.Request) (metadata.PartSelection, error) {
	limit, limitErr := exchange.ParseCount(
		exchange.MaxPartsHeader, request.Header.Get(exchange.MaxPartsHeader), exchange.MaxPageSize)
	marker, markerErr := exchange.ParseCount(exchange.PartMarkerHeader, request.Header.Get(exchange.PartMarkerHeader), 0)
	selection := metadata.PartSelection{AfterNumber: marker, Limit: min(limit, exchange.MaxPageSize)}
	if err := cmp.Or(limitErr, markerErr); err != nil {
		return selection, err
	}
	return selection, request.AcquireListingMemory(selection.Limit)
}

func newObjectPartsResult(
	version metadata.Object, selection metadata.PartSelection, parts []metadata.Part,
) *objectPartsResult {
	result := &objectPartsResult{
		PartsCount:       version.PartCount,
		PartNumberMarker: selection.AfterNumber,
		MaxParts:         selection.Limit,
	}
	for _, part := range parts {
		result.Parts = append(result.Parts, objectPartEntry{part.Number, part.Size, newChecksumElement(part.Checksum)})
		result.NextPartNumberMarker, result.IsTruncated = part.Number, part.Number < version.PartCount
	}
	return result
}
