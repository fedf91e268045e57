package objectapi

import (
	"encoding/xml"
	"slices"
	"strings"

	"restripe/internal/base/checksum"
	"restripe/internal/gateway/s3/apierror"
	"restripe/internal/gateway/s3/exchange"
	"restripe/internal/gateway/s3/payload"
	"restripe/internal/gateway/s3/xmldoc"
	"restripe/internal/metadata"
)

type completeRequest struct {
	XMLName xml.Name `xml:"CompleteMultipartUpload"`
	Parts   []struct {
		PartNumber int
		ETag       string
		// Some clients repeat the Size and LastModified of ListParts. The ETag identifies the part without them.
		Size, LastModified string
		Checksums          []xmldoc.Element `xml:",any"`
	} `xml:"Part"`
}

type completeResult struct {
	Location, Bucket string
	Key              xmldoc.Text
	ETag             xmldoc.Text
	checksumFields
}

func parsePartReferences(document []byte) ([]metadata.PartReference, error) {
	var request completeRequest
	if err := xmldoc.Decode(document, &request); err != nil {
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
			return nil, apierror.InvalidPartOrder.Errorf(
				"part %d follows part %d; part numbers must ascend", part.PartNumber, references[index-1].Number)
		}
		sum, err := parsePartChecksum(part.Checksums)
		if err != nil {
			return nil, err
		}
		references[index] = metadata.PartReference{
			Number:   part.PartNumber,
			ETag:     exchange.UnquoteETag(part.ETag),
			Checksum: sum,
		}
	}
	return references, nil
}

// parsePartChecksum skips empty elements, which some clients send for the algorithms that they do not use.
func parsePartChecksum(elements []xmldoc.Element) (sum metadata.Checksum, err error) {
	for _, element := range elements {
		algorithm, isChecksum := strings.CutPrefix(element.XMLName.Local, checksumElementPrefix)
		switch value := strings.TrimSpace(element.Text); {
		case value == "":
		case !isChecksum || !slices.Contains(checksum.Algorithms, algorithm):
			return sum, xmldoc.RejectUnknownElements([]xmldoc.Element{element})
		case sum.Algorithm != "":
			return sum, apierror.InvalidPart.Errorf("a part has both a %s and a %s checksum", sum.Algorithm, algorithm)
		default:
			sum = metadata.Checksum{Algorithm: algorithm, Value: value}
		}
	}
	return sum, nil
}

func parseCompletion(request *exchange.Request) (completion metadata.Completion, err error) {
	if completion.Condition, err = parseWriteCondition(request); err != nil {
		return completion, err
	}
	if completion.Size, err = parseSizeHeader(request.Header, exchange.ObjectSizeHeader); err != nil {
		return completion, err
	}
	// In this operation, a checksum header describes the object and not the request body.
	if completion.Checksum, err = payload.ParseChecksumHeader(request.Header); err != nil {
		return completion, err
	}
	completion.ChecksumType = getChecksumType(request.Header)
	request.Header.Del(payload.GetChecksumHeader(completion.Checksum.Algorithm))
	document, err := request.ReadDocument()
	if err != nil {
		return completion, err
	}
	completion.Parts, err = parsePartReferences(document)
	return completion, err
}

// CompleteMultipartUpload serves the S3 operation of that name.
func (handler UploadHandler) CompleteMultipartUpload(request *exchange.Request, response *exchange.Response) error {
	address, err := parseUploadAddress(request)
	if err != nil {
		return err
	}
	completion, err := parseCompletion(request)
	if err != nil {
		return err
	}
	if err := checkCompletionKey(handler.backend, request, address); err != nil {
		return err
	}
	version, err := handler.backend.CompleteUpload(request.Context, address, completion)
	if err != nil {
		return err
	}
	setVersionHeaders(response, version)
	setEncryptionHeaders(request, response, version.Encryption)
	return response.WriteResult("CompleteMultipartUploadResult", completeResult{
		Location: request.GetURL(), Bucket: request.Bucket, Key: xmldoc.Text(request.Key),
		ETag:           exchange.FormatETagElement(version.ETag),
		checksumFields: newChecksumFields(version.Checksum),
	})
}
