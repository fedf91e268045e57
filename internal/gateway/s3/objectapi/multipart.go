package objectapi

import (
	"cmp"

	"restripe/internal/base/datakey"
	"restripe/internal/gateway/object"
	"restripe/internal/gateway/s3/apierror"
	"restripe/internal/gateway/s3/exchange"
	"restripe/internal/gateway/s3/xmldoc"
	"restripe/internal/metadata"
)

func parseUploadAddress(request *exchange.Request) (object.UploadAddress, error) {
	id, err := metadata.ParseUploadID(request.Query.Get("uploadId"))
	return object.UploadAddress{Bucket: request.Bucket, Key: request.Key, ID: id}, err
}

type uploadFields struct {
	Bucket   string
	Key      xmldoc.Text
	UploadID string `xml:"UploadId"`
}

// CreateMultipartUpload serves the S3 operation of that name.
func (handler UploadHandler) CreateMultipartUpload(request *exchange.Request, response *exchange.Response) error {
	attributes, err := parseAttributes(request.Header, request.Caller.GetTime())
	if err != nil {
		return err
	}
	scheme, err := parseChecksumScheme(request.Header)
	if err != nil {
		return err
	}
	var upload metadata.Upload
	err = object.RetryOutdatedWrite(func() error {
		dataKey, bucketDefault, err := createDataKey(handler.backend, request)
		if err != nil {
			return err
		}
		if err := request.Caller.CheckQuota(request.Context, 0); err != nil {
			return err
		}
		upload, err = handler.backend.CreateUpload(request.Context, request.Bucket, request.Key, metadata.CreateUploadRequest{
			Attributes: attributes, ChecksumScheme: scheme, Encryption: dataKey.GetEnvelope(),
			IfDefaultEncryption: bucketDefault,
		})
		return err
	})
	if err != nil {
		return err
	}
	setEncryptionHeaders(request, response, upload.Encryption)
	if scheme.Algorithm != "" {
		response.SetHeader(exchange.ChecksumAlgorithmHeader, scheme.Algorithm)
		response.SetHeader(exchange.ChecksumTypeHeader, string(scheme.Type))
	}
	return response.WriteResult(
		"InitiateMultipartUploadResult", uploadFields{request.Bucket, xmldoc.Text(request.Key), upload.ID.String()})
}

func validatePartNumber(number int) error {
	if number < 1 || number > exchange.MaxPartNumber {
		return apierror.InvalidArgument.Errorf("part number %d is outside the range 1 to %d", number, exchange.MaxPartNumber)
	}
	return nil
}

func parsePartNumber(request *exchange.Request) (int, error) {
	number, err := request.ParseCount("partNumber", 0)
	return number, cmp.Or(err, validatePartNumber(number))
}

// partTarget is the destination of UploadPart or UploadPartCopy.
type partTarget struct {
	address object.UploadAddress
	number  int
	// checksumAlgorithm is empty if the upload admits parts with any checksum or none.
	checksumAlgorithm string
	// dataKey is nil if the upload is not encrypted.
	dataKey *datakey.Key
}

// fetchPartTarget fails for an unknown upload before any data is read.
func fetchPartTarget(
	backend Backend, request *exchange.Request, response *exchange.Response,
) (target partTarget, err error) {
	if target.number, err = parsePartNumber(request); err != nil {
		return target, err
	}
	if target.address, err = parseUploadAddress(request); err != nil {
		return target, err
	}
	upload, err := backend.GetUpload(request.Context, target.address)
	if err != nil {
		return target, err
	}
	target.checksumAlgorithm, target.address.Home = upload.ChecksumScheme.Algorithm, upload.Home
	target.dataKey, err = request.Encryption.OpenUploadKey(request.Context, upload.Encryption)
	setEncryptionHeaders(request, response, target.dataKey.GetEnvelope())
	return target, err
}

// UploadPart serves the S3 operation of that name.
func (handler UploadHandler) UploadPart(request *exchange.Request, response *exchange.Response) error {
	target, err := fetchPartTarget(handler.backend, request, response)
	if err != nil {
		return err
	}
	body, err := request.OpenObjectBody()
	if err != nil {
		return err
	}
	if algorithm := body.GetChecksum().Algorithm; algorithm == "" {
		body = body.AddChecksum(target.checksumAlgorithm)
	} else if target.checksumAlgorithm != "" && algorithm != target.checksumAlgorithm {
		return apierror.InvalidRequest.Errorf(
			"the part has a %s checksum, but the upload has checksum algorithm %s", algorithm, target.checksumAlgorithm)
	}
	body.DataKey = target.dataKey
	part, err := uploadWithinQuota(handler.backend, request, target, body)
	if err != nil {
		return err
	}
	response.SetHeader("ETag", exchange.QuoteETag(part.ETag))
	setChecksumHeader(response, part.Checksum)
	return nil
}

// AbortMultipartUpload serves the S3 operation of that name.
func (handler UploadHandler) AbortMultipartUpload(request *exchange.Request, response *exchange.Response) error {
	address, err := parseUploadAddress(request)
	if err != nil {
		return err
	}
	return response.WriteNoContent(handler.backend.AbortUpload(request.Context, address))
}

type partEntry struct {
	PartNumber   int
	LastModified string
	ETag         xmldoc.Text
	Size         int64
	Checksum     *xmldoc.Element
}

type listPartsResult struct {
	uploadFields
	Initiator, Owner                       *exchange.Owner
	StorageClass                           string
	PartNumberMarker, NextPartNumberMarker int
	MaxParts                               int
	IsTruncated                            bool
	ChecksumAlgorithm                      string                `xml:",omitempty"`
	ChecksumType                           metadata.ChecksumType `xml:",omitempty"`
	Parts                                  []partEntry           `xml:"Part"`
}

// ListParts serves the S3 operation of that name.
func (handler UploadHandler) ListParts(request *exchange.Request, response *exchange.Response) error {
	address, err := parseUploadAddress(request)
	if err != nil {
		return err
	}
	result := listPartsResult{
		uploadFields: uploadFields{request.Bucket, xmldoc.Text(request.Key), address.ID.String()},
		Initiator:    request.GetOwner(), Owner: request.GetOwner(),
	}
	if result.MaxParts, err = request.ParsePageSize("max-parts"); err != nil {
		return err
	}
	if result.PartNumberMarker, err = request.ParseCount("part-number-marker", 0); err != nil {
		return err
	}
	if err := request.AcquireListingMemory(result.MaxParts); err != nil {
		return err
	}
	page, err := handler.backend.ListParts(request.Context, address, result.PartNumberMarker, result.MaxParts)
	if err != nil {
		return err
	}
	result.StorageClass = exchange.FormatStorageClass(page.StorageClass)
	result.IsTruncated = page.IsTruncated && result.MaxParts > 0
	result.ChecksumAlgorithm, result.ChecksumType = page.ChecksumScheme.Algorithm, page.ChecksumScheme.Type
	for _, part := range page.Parts {
		entry := partEntry{
			part.Number,
			xmldoc.FormatTimestamp(part.ModifiedAt),
			exchange.FormatETagElement(part.ETag),
			part.Size,
			newChecksumElement(part.Checksum),
		}
		result.Parts, result.NextPartNumberMarker = append(result.Parts, entry), part.Number
	}
	return response.WriteResult("ListPartsResult", result)
}

// uploadWithinQuota is the only caller of Backend.UploadPart. The completion adds no bytes, and needs no check.
func uploadWithinQuota(
	backend Backend, request *exchange.Request, target partTarget, body object.Body,
) (metadata.Part, error) {
	if err := request.Caller.CheckQuota(request.Context, body.Size); err != nil {
		return metadata.Part{}, err
	}
	return backend.UploadPart(request.Context, target.address, target.number, body)
}
