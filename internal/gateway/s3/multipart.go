package s3

import (
	"cmp"

	"restripe/internal/base/datakey"
	"restripe/internal/gateway/object"
	"restripe/internal/gateway/s3/apierror"
	"restripe/internal/metadata"
)

func (call *call) parseUploadAddress() (object.UploadAddress, error) {
	id, err := metadata.ParseUploadID(call.query.Get("uploadId"))
	return object.UploadAddress{Bucket: call.bucket, Key: call.key, ID: id}, err
}

type uploadFields struct {
	Bucket   string
	Key      xmlText
	UploadID string `xml:"UploadId"`
}

func (call *call) createUpload() error {
	attributes, err := parseAttributes(call.header, call.now)
	if err != nil {
		return err
	}
	scheme, err := parseChecksumScheme(call.header)
	if err != nil {
		return err
	}
	dataKey, bucketDefault, err := call.createDataKey()
	if err != nil {
		return err
	}
	upload, err := call.backend.CreateUpload(call.ctx, call.bucket, call.key, metadata.CreateUploadRequest{
		Attributes: attributes, ChecksumScheme: scheme, Encryption: dataKey.GetEnvelope(),
		IfDefaultEncryption: bucketDefault,
	})
	if err != nil {
		return err
	}
	call.setEncryptionHeaders(upload.Encryption)
	if scheme.Algorithm != "" {
		call.setHeader(checksumAlgorithmHeader, scheme.Algorithm)
		call.setHeader(checksumTypeHeader, string(scheme.Type))
	}
	return call.writeResult("InitiateMultipartUploadResult", uploadFields{call.bucket, xmlText(call.key), upload.ID.String()})
}

func validatePartNumber(number int) error {
	if number < 1 || number > maxPartNumber {
		return apierror.InvalidArgument.Errorf("part number %d is outside the range 1 to %d", number, maxPartNumber)
	}
	return nil
}

func (call *call) parsePartNumber() (int, error) {
	number, err := call.parseCount("partNumber", 0)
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
func (call *call) fetchPartTarget() (target partTarget, err error) {
	if target.number, err = call.parsePartNumber(); err != nil {
		return target, err
	}
	if target.address, err = call.parseUploadAddress(); err != nil {
		return target, err
	}
	upload, err := call.backend.GetUpload(call.ctx, target.address)
	if err != nil {
		return target, err
	}
	target.checksumAlgorithm, target.address.Home = upload.ChecksumScheme.Algorithm, upload.Home
	target.dataKey, err = call.encryption.target.OpenUploadKey(call.ctx, upload.Encryption)
	call.setEncryptionHeaders(target.dataKey.GetEnvelope())
	return target, err
}

func (call *call) uploadPart() error {
	target, err := call.fetchPartTarget()
	if err != nil {
		return err
	}
	body, err := call.openObjectBody()
	if err != nil {
		return err
	}
	if algorithm := body.GetChecksum().Algorithm; algorithm == "" {
		body = body.AddChecksum(target.checksumAlgorithm)
	} else if target.checksumAlgorithm != "" && algorithm != target.checksumAlgorithm {
		return apierror.InvalidRequest.Errorf("the part has a %s checksum, but the upload has checksum algorithm %s", algorithm, target.checksumAlgorithm)
	}
	body.DataKey = target.dataKey
	part, err := call.backend.UploadPart(call.ctx, target.address, target.number, body)
	if err != nil {
		return err
	}
	call.setHeader("ETag", quoteETag(part.ETag))
	call.setChecksumHeader(part.Checksum)
	return nil
}

func (call *call) abortUpload() error {
	address, err := call.parseUploadAddress()
	if err != nil {
		return err
	}
	return call.writeNoContent(call.backend.AbortUpload(call.ctx, address))
}

type partEntry struct {
	PartNumber   int
	LastModified string
	ETag         xmlText
	Size         int64
	Checksum     *namedElement
}

type listPartsResult struct {
	uploadFields
	Initiator, Owner                       *owner
	StorageClass                           string
	PartNumberMarker, NextPartNumberMarker int
	MaxParts                               int
	IsTruncated                            bool
	ChecksumAlgorithm                      string                `xml:",omitempty"`
	ChecksumType                           metadata.ChecksumType `xml:",omitempty"`
	Parts                                  []partEntry           `xml:"Part"`
}

func (call *call) listParts() error {
	address, err := call.parseUploadAddress()
	if err != nil {
		return err
	}
	result := listPartsResult{
		uploadFields: uploadFields{call.bucket, xmlText(call.key), address.ID.String()},
		Initiator:    call.getOwner(), Owner: call.getOwner(),
	}
	if result.MaxParts, err = call.parsePageSize("max-parts"); err != nil {
		return err
	}
	if result.PartNumberMarker, err = call.parseCount("part-number-marker", 0); err != nil {
		return err
	}
	if err := call.acquireDecodedMemory(chargePerListedEntry * result.MaxParts); err != nil {
		return err
	}
	page, err := call.backend.ListParts(call.ctx, address, result.PartNumberMarker, result.MaxParts)
	if err != nil {
		return err
	}
	result.StorageClass = formatStorageClass(page.StorageClass)
	result.IsTruncated = page.IsTruncated && result.MaxParts > 0
	result.ChecksumAlgorithm, result.ChecksumType = page.ChecksumScheme.Algorithm, page.ChecksumScheme.Type
	for _, part := range page.Parts {
		entry := partEntry{part.Number, formatTimestamp(part.ModifiedAt), formatETagElement(part.ETag), part.Size, newChecksumElement(part.Checksum)}
		result.Parts, result.NextPartNumberMarker = append(result.Parts, entry), part.Number
	}
	return call.writeResult("ListPartsResult", result)
}

type uploadEntry struct {
	Key              xmlText
	UploadID         string `xml:"UploadId"`
	Initiator, Owner *owner
	StorageClass     string
	Initiated        string
}

type listUploadsResult struct {
	Bucket                   string
	KeyMarker, NextKeyMarker xmlText
	UploadIDMarker           string `xml:"UploadIdMarker"`
	NextUploadIDMarker       string `xml:"NextUploadIdMarker"`
	MaxUploads               int
	listingFields
	Uploads []uploadEntry `xml:"Upload"`
}

func (call *call) listUploads() (err error) {
	query, idMarker := metadata.ListQuery{After: call.query.Get("key-marker")}, call.query.Get("upload-id-marker")
	if query.After != "" && idMarker != "" {
		if query.AfterUpload, err = metadata.ParseUploadID(idMarker); err != nil {
			return apierror.InvalidArgument.Errorf("invalid upload-id-marker: %v", err)
		}
	}
	listing, err := call.fetchListing(call.backend.ListUploads, query, "max-uploads")
	if err != nil {
		return err
	}
	fields, entries := listing.splitEntries()
	result := listUploadsResult{
		Bucket: call.bucket, KeyMarker: listing.encodeKey(query.After), UploadIDMarker: idMarker,
		MaxUploads: listing.query.Limit, listingFields: fields,
	}
	for _, entry := range entries {
		result.Uploads = append(result.Uploads, uploadEntry{
			Key: listing.encodeKey(entry.Key), UploadID: entry.Upload.String(), Initiator: call.getOwner(), Owner: call.getOwner(),
			StorageClass: formatStorageClass(entry.StorageClass), Initiated: formatTimestamp(entry.ModifiedAt),
		})
	}
	if nextMarker, exists := listing.getNextMarker(); exists {
		if result.NextKeyMarker = listing.encodeKey(nextMarker.Key); !nextMarker.IsPrefix {
			result.NextUploadIDMarker = nextMarker.Upload.String()
		}
	}
	return call.writeResult("ListMultipartUploadsResult", result)
}
