package s3

import (
	"encoding/xml"
	"slices"
	"strings"

	"restripe/internal/base/checksum"
	"restripe/internal/gateway/s3/apierror"
	"restripe/internal/gateway/s3/payload"
	"restripe/internal/metadata"
)

type completeRequest struct {
	XMLName xml.Name `xml:"CompleteMultipartUpload"`
	Parts   []struct {
		PartNumber int
		ETag       string
		// Some clients repeat the Size and LastModified of ListParts. The ETag identifies the part without them.
		Size, LastModified string
		Checksums          []namedElement `xml:",any"`
	} `xml:"Part"`
}

type completeResult struct {
	Location, Bucket string
	Key              xmlText
	ETag             xmlText
	checksumFields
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
		sum, err := parsePartChecksum(part.Checksums)
		if err != nil {
			return nil, err
		}
		references[index] = metadata.PartReference{Number: part.PartNumber, ETag: unquoteETag(part.ETag), Checksum: sum}
	}
	return references, nil
}

// parsePartChecksum skips empty elements, which some clients send for the algorithms that they do not use.
func parsePartChecksum(elements []namedElement) (sum metadata.Checksum, err error) {
	for _, element := range elements {
		algorithm, isChecksum := strings.CutPrefix(element.XMLName.Local, checksumElementPrefix)
		switch value := strings.TrimSpace(element.Text); {
		case value == "":
		case !isChecksum || !slices.Contains(checksum.Algorithms, algorithm):
			return sum, rejectUnknownElements([]namedElement{element})
		case sum.Algorithm != "":
			return sum, apierror.InvalidPart.Errorf("a part has both a %s and a %s checksum", sum.Algorithm, algorithm)
		default:
			sum = metadata.Checksum{Algorithm: algorithm, Value: value}
		}
	}
	return sum, nil
}

func (call *call) parseCompletion() (completion metadata.Completion, err error) {
	if completion.Condition, err = call.parseWriteCondition(); err != nil {
		return completion, err
	}
	if completion.Size, err = parseSizeHeader(call.header, objectSizeHeader); err != nil {
		return completion, err
	}
	// In this operation, a checksum header describes the object and not the request body.
	if completion.Checksum, err = payload.ParseChecksumHeader(call.header); err != nil {
		return completion, err
	}
	completion.ChecksumType = getChecksumType(call.header)
	call.header.Del(payload.GetChecksumHeader(completion.Checksum.Algorithm))
	document, err := call.readDocument()
	if err != nil {
		return completion, err
	}
	completion.Parts, err = parsePartReferences(document)
	return completion, err
}

func (call *call) completeUpload() error {
	address, err := call.parseUploadAddress()
	if err != nil {
		return err
	}
	completion, err := call.parseCompletion()
	if err != nil {
		return err
	}
	if err := call.checkCompletionKey(address); err != nil {
		return err
	}
	version, err := call.backend.CompleteUpload(call.ctx, address, completion)
	if err != nil {
		return err
	}
	call.setVersionHeaders(version)
	call.setEncryptionHeaders(version.Encryption)
	return call.writeResult("CompleteMultipartUploadResult", completeResult{
		Location: call.getRequestURL(), Bucket: call.bucket, Key: xmlText(call.key), ETag: formatETagElement(version.ETag),
		checksumFields: newChecksumFields(version.Checksum),
	})
}
