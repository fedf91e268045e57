package s3

import (
	"cmp"
	"net/http"
	"slices"
	"strings"

	"restripe/internal/gateway/s3/apierror"
	"restripe/internal/metadata"
)

const (
	attributeNamesHeader = "x-amz-object-attributes"
	maxPartsHeader       = "x-amz-max-parts"
	partMarkerHeader     = "x-amz-part-number-marker"
)

var attributeNames = []string{"ETag", "Checksum", "ObjectParts", "StorageClass", "ObjectSize"}

type objectPartEntry struct {
	PartNumber int
	Size       int64
	Checksum   *namedElement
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
	for name := range strings.SplitSeq(strings.Join(header.Values(attributeNamesHeader), ","), ",") {
		if name = strings.TrimSpace(name); !slices.Contains(attributeNames, name) {
			return nil, apierror.InvalidArgument.Errorf("%q in %s is not one of %q", name, attributeNamesHeader, attributeNames)
		}
		isSelected[name] = true
	}
	return isSelected, nil
}

func (call *call) getObjectAttributes() error {
	isSelected, err := parseAttributeNames(call.header)
	if err != nil {
		return err
	}
	var selection metadata.PartSelection
	if isSelected["ObjectParts"] {
		if selection, err = call.admitPartSelection(); err != nil {
			return err
		}
	}
	version, parts, err := call.fetchVersionWithParts(selection)
	if err != nil {
		return err
	}
	if err := call.encryption.target.CheckCustomerKey(version.Encryption); err != nil {
		return err
	}
	// minio-go takes an ETag header for a sign that the server has run GetObject instead.
	call.setHeader("Last-Modified", version.ModifiedAt.UTC().Format(http.TimeFormat))
	if err := checkReadConditions(call.header, "", version); err != nil {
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
		result.StorageClass = formatStorageClass(version.Attributes.StorageClass)
	}
	if isSelected["ObjectSize"] {
		result.ObjectSize = &version.Size
	}
	return call.writeResult("GetObjectAttributesResponse", result)
}

// admitPartSelection returns the parts that the request selects, once the call has the memory for them.
func (call *call) admitPartSelection() (metadata.PartSelection, error) {
	limit, limitErr := parseCount(maxPartsHeader, call.header.Get(maxPartsHeader), maxPageSize)
	marker, markerErr := parseCount(partMarkerHeader, call.header.Get(partMarkerHeader), 0)
	selection := metadata.PartSelection{AfterNumber: marker, Limit: min(limit, maxPageSize)}
	if err := cmp.Or(limitErr, markerErr); err != nil {
		return selection, err
	}
	return selection, call.acquireDecodedMemory(chargePerListedEntry * selection.Limit)
}

func newObjectPartsResult(version metadata.Object, selection metadata.PartSelection, parts []metadata.Part) *objectPartsResult {
	result := &objectPartsResult{PartsCount: version.PartCount, PartNumberMarker: selection.AfterNumber, MaxParts: selection.Limit}
	for _, part := range parts {
		result.Parts = append(result.Parts, objectPartEntry{part.Number, part.Size, newChecksumElement(part.Checksum)})
		result.NextPartNumberMarker, result.IsTruncated = part.Number, part.Number < version.PartCount
	}
	return result
}
