package s3

import (
	"encoding/xml"
	"errors"
	"slices"
	"strconv"
	"strings"

	"restripe/internal/metadata"
	"restripe/internal/object"
	"restripe/internal/s3/apierror"
	"restripe/internal/s3/payload"
	"restripe/internal/s3/sigv4"
)

type completeRequest struct {
	XMLName xml.Name `xml:"CompleteMultipartUpload"`
	Parts   []struct {
		PartNumber int
		ETag       string
		Checksums  []namedElement `xml:",any"`
	} `xml:"Part"`
}

type completeResult struct {
	Location, Bucket string
	Key              keyText
	ETag             string
}

func parsePartReferences(document []byte) ([]metadata.PartReference, error) {
	var request completeRequest
	if err := decodeDocument(document, &request); err != nil {
		return nil, err
	}
	if len(request.Parts) == 0 {
		return nil, apierror.MalformedXML.Errorf("the request has no Part element")
	}
	references := make([]metadata.PartReference, len(request.Parts))
	for index, part := range request.Parts {
		if err := validatePartNumber(part.PartNumber); err != nil {
			return nil, err
		}
		if index > 0 && part.PartNumber <= references[index-1].Number {
			return nil, apierror.InvalidPartOrder.Errorf("part %d follows part %d; part numbers must ascend", part.PartNumber, references[index-1].Number)
		}
		checksum, err := parsePartChecksum(part.Checksums)
		if err != nil {
			return nil, err
		}
		references[index] = metadata.PartReference{Number: part.PartNumber, ETag: unquoteETag(part.ETag), Checksum: checksum}
	}
	return references, nil
}

// parsePartChecksum skips empty elements, which some clients send for the algorithms that they do not use.
func parsePartChecksum(elements []namedElement) (checksum metadata.Checksum, err error) {
	for _, element := range elements {
		algorithm, isChecksum := strings.CutPrefix(element.XMLName.Local, checksumElementPrefix)
		switch value := strings.TrimSpace(element.Text); {
		case value == "":
		case !isChecksum || !slices.Contains(payload.ListAlgorithms(), algorithm):
			return checksum, rejectUnknownElements([]namedElement{element})
		case checksum.Algorithm != "":
			return checksum, apierror.InvalidPart.Errorf("a part has both a %s and a %s checksum", checksum.Algorithm, algorithm)
		default:
			checksum = metadata.Checksum{Algorithm: algorithm, Value: value}
		}
	}
	return checksum, nil
}

func (call *call) completeUpload() error {
	address, err := call.parseUploadAddress()
	if err != nil {
		return err
	}
	condition, err := parseWriteCondition(call.header)
	if err != nil {
		return err
	}
	// In this operation, a checksum header describes the object and not the request body.
	checksum, err := payload.ParseChecksumHeader(call.header)
	if err != nil {
		return err
	}
	call.header.Del(payload.GetChecksumHeader(checksum.Algorithm))
	document, err := call.readDocument()
	if err != nil {
		return err
	}
	references, err := parsePartReferences(document)
	if err != nil {
		return err
	}
	if err := call.verifyAssembledObject(address, references, checksum); err != nil {
		return err
	}
	version, err := call.backend.CompleteUpload(call.ctx, address, references, condition)
	if err != nil {
		return err
	}
	return call.writeResult("CompleteMultipartUploadResult", completeResult{
		Location: call.getObjectURL(), Bucket: call.bucket, Key: keyText(call.key), ETag: quoteETag(version.ETag),
	})
}

// verifyAssembledObject checks the declared checksum and size of the whole object, if any, against its parts.
// The commit checks the same ETags, so it fails if a part has been replaced with other data in between.
func (call *call) verifyAssembledObject(address object.UploadAddress, references []metadata.PartReference, checksum metadata.Checksum) error {
	declaredSize := call.header.Get(objectSizeHeader)
	if checksum.Algorithm == "" && declaredSize == "" {
		return nil
	}
	parts, err := call.fetchReferencedParts(address, references)
	if errors.Is(err, metadata.ErrNoSuchUpload) {
		// CompleteUpload distinguishes a repeated completion from an unknown upload.
		return nil
	} else if err != nil {
		return err
	}
	var size int64
	for _, part := range parts {
		size += part.Size
	}
	if declaredSize != "" && declaredSize != strconv.FormatInt(size, 10) {
		return apierror.InvalidRequest.Errorf("the parts have %d bytes, but %s is %q", size, objectSizeHeader, declaredSize)
	}
	if checksum.Algorithm == "" {
		return nil
	}
	return payload.VerifyMultipartChecksum(checksum, parts)
}

func (call *call) fetchReferencedParts(address object.UploadAddress, references []metadata.PartReference) ([]metadata.Part, error) {
	parts := make([]metadata.Part, len(references))
	var page []metadata.Part
	for index, reference := range references {
		for len(page) > 0 && page[0].Number < reference.Number {
			page = page[1:]
		}
		if len(page) == 0 {
			var err error
			if page, _, err = call.backend.ListParts(call.ctx, address, reference.Number-1, maxPageSize); err != nil {
				return nil, err
			}
		}
		if len(page) == 0 || page[0].Number != reference.Number || page[0].ETag != reference.ETag {
			return nil, apierror.InvalidPart.Errorf("part %d with ETag %q has not been uploaded", reference.Number, reference.ETag)
		}
		parts[index] = page[0]
	}
	return parts, nil
}

func (call *call) getObjectURL() string {
	scheme := "http://"
	if call.request.TLS != nil {
		scheme = "https://"
	}
	return scheme + call.request.Host + sigv4.EncodePath(call.request.URL.Path)
}
