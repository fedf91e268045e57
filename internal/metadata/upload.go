package metadata

import (
	"cmp"
	"errors"
	"math"
	"time"

	"restripe/internal/base/errkind"
	"restripe/internal/tablet"
	"restripe/internal/tablet/table"
)

// Methods of multipart uploads.
const (
	CreateUpload   tablet.Method[CreateUploadRequest, Upload]   = "metadata.CreateUpload"
	GetUpload      tablet.Method[ContentAddress, Upload]        = "metadata.GetUpload"
	CommitPart     tablet.Method[CommitPartRequest, time.Time]  = "metadata.CommitPart"
	CompleteUpload tablet.Method[CompleteUploadRequest, Object] = "metadata.CompleteUpload"
	AbortUpload    tablet.Method[ContentAddress, Empty]         = "metadata.AbortUpload"
	// ListParts also answers behind a closed marker, so the caller must then confirm the bucket with the root.
	ListParts tablet.Method[ListPartsRequest, PartPage] = "metadata.ListParts"
)

func (address ContentAddress) getUploadKey() []byte {
	return append(address.getObjectKey(), address.Content[:]...)
}

func getUpload(reader tablet.Reader, address ContentAddress) (Upload, error) {
	if err := requireOpenMarker(reader, address.Bucket); err != nil {
		return Upload{}, err
	}
	return readUpload(reader, address)
}

func readUpload(reader tablet.Reader, address ContentAddress) (Upload, error) {
	upload, exists, err := uploadTable.Get(reader, address.getUploadKey())
	if err == nil && !exists {
		err = ErrNoSuchUpload.Errorf("upload %s of key %q does not exist", address.Content, address.Key)
	}
	return upload, err
}

// CreateUploadRequest starts an upload. The tablet assigns its ID and its start time.
type CreateUploadRequest struct {
	ObjectAddress
	Attributes     Attributes
	ChecksumScheme ChecksumScheme
}

func createUpload(transaction *tablet.Transaction, request CreateUploadRequest) (Upload, error) {
	now := transaction.GetTime()
	upload := Upload{Key: request.Key, ID: newContentID(now), StartedAt: now, Attributes: request.Attributes, ChecksumScheme: request.ChecksumScheme}
	uploadTable.Put(transaction, ContentAddress{request.ObjectAddress, upload.ID}.getUploadKey(), upload)
	bucket, err := getUnfrozenMarker(transaction, request.Bucket)
	return upload, cmp.Or(err, bucket.ObjectLock.checkAttributes(request.Attributes))
}

// CommitPartRequest finishes a body and makes it a part of its upload.
type CommitPartRequest struct {
	BodyRequest
	Part Part
}

// commitPart returns the modification time that it has assigned to the part.
func commitPart(transaction *tablet.Transaction, request CommitPartRequest) (time.Time, error) {
	if err := finishBody(transaction, request.BodyRequest); err != nil {
		return time.Time{}, err
	}
	request.Part.ModifiedAt = transaction.GetTime()
	key := table.AppendInteger(request.Content[:], request.Part.Number)
	previous, exists, err := partTable.Get(transaction, key)
	change := BucketUsage{PartBytes: request.Part.Size - previous.Size, PartCount: 1}
	if exists {
		change.PartCount = 0
		enqueueGarbage(transaction, newBodyKey(request.Content, previous.Body))
	}
	addPartUsage(transaction, request.Bucket, request.Content, change)
	partTable.Put(transaction, key, request.Part)
	return request.Part.ModifiedAt, err
}

// CompleteUploadRequest makes the given parts, in ascending order, the current version of the key.
type CompleteUploadRequest struct {
	ContentAddress
	Completion
}

func (isGone GoneExtentCheck) completeUpload(transaction *tablet.Transaction, request CompleteUploadRequest) (Object, error) {
	etag, err := request.computeETag()
	upload, uploadErr := getUpload(transaction, request.ContentAddress)
	if errors.Is(uploadErr, ErrNoSuchUpload) {
		return repeatCompletion(transaction, request, etag, uploadErr)
	}
	if err := cmp.Or(uploadErr, err); err != nil {
		return Object{}, err
	}
	object := Object{
		Content: upload.ID, ETag: etag, Attributes: upload.Attributes, PartCount: len(request.Parts),
	}
	parts, err := assembleParts(transaction, request)
	if err != nil {
		return Object{}, err
	}
	if err := requireStoredParts(transaction, request.Content, parts, isGone); err != nil {
		return Object{}, err
	}
	for _, part := range parts {
		object.Size += part.Size
	}
	if object.Checksum, err = request.computeChecksum(upload.ChecksumScheme, parts); err != nil {
		return Object{}, err
	}
	deleteUpload(transaction, request.getUploadKey())
	err = replaceObject(transaction, request.ObjectAddress, &object, request.Condition, InheritedAttributes{})
	storeReceipt(transaction, request, object)
	return object, err
}

// assembleParts renumbers the selected parts, adds a segment that locates each by object offset, and discards
// the other parts. It returns the selected parts with their numbers in the upload.
func assembleParts(transaction *tablet.Transaction, request CompleteUploadRequest) ([]Part, error) {
	uploaded, err := scanParts(transaction, ListPartsRequest{ContentAddress: request.ContentAddress, Limit: math.MaxInt})
	if err != nil {
		return nil, err
	}
	selected, unused, err := request.selectParts(uploaded)
	for _, part := range unused {
		enqueueGarbage(transaction, newBodyKey(request.Content, part.Body))
	}
	for _, part := range uploaded {
		if part.Number > len(selected) {
			partTable.Delete(transaction, table.AppendInteger(request.Content[:], part.Number))
		}
	}
	for index, part := range selected {
		record := Part{Number: index + 1, Size: part.Size, Checksum: part.Checksum, Offset: part.Offset}
		partTable.Put(transaction, table.AppendInteger(request.Content[:], record.Number), record)
		if part.Size > 0 {
			segmentTable.Put(transaction, table.AppendInteger(request.Content[:], part.Offset+part.Size), Part{Body: part.Body, Size: part.Size})
		}
	}
	return selected, err
}

func abortUpload(transaction *tablet.Transaction, address ContentAddress) (Empty, error) {
	_, err := getUpload(transaction, address)
	discardUpload(transaction, address.getUploadKey())
	return Empty{}, err
}

func discardUpload(transaction *tablet.Transaction, uploadKey []byte) {
	deleteUpload(transaction, uploadKey)
	enqueueGarbage(transaction, uploadKey[len(uploadKey)-len(ContentID{}):])
}

// ListPartsRequest selects up to Limit parts whose number is greater than AfterNumber.
type ListPartsRequest struct {
	ContentAddress
	AfterNumber, Limit int
}

// PartPage holds parts of an upload in ascending order.
type PartPage struct {
	ChecksumScheme ChecksumScheme
	Parts          []Part
	IsTruncated    bool
}

func (isGone GoneExtentCheck) listParts(reader tablet.Reader, request ListPartsRequest) (PartPage, error) {
	if err := requireMarker(reader, request.Bucket); err != nil {
		return PartPage{}, err
	}
	upload, err := readUpload(reader, request.ContentAddress)
	if err != nil {
		return PartPage{}, err
	}
	limit := request.Limit
	request.Limit++
	parts, err := scanFilteredParts(reader, request, newLostPartFinder(reader, request.Content, isGone).isPartLost)
	return PartPage{upload.ChecksumScheme, parts[:min(len(parts), limit)], len(parts) > limit}, err
}

// listObjectParts returns exactly Limit parts of a completed object.
func listObjectParts(reader tablet.Reader, request ListPartsRequest) ([]Part, error) {
	parts, err := scanParts(reader, request)
	if err == nil && (len(parts) < request.Limit || len(parts) > 0 && parts[0].Number != request.AfterNumber+1) {
		err = errkind.Unavailable.Errorf("the version of key %q that was being read has been freed", request.Key)
	}
	return parts, err
}

func scanParts(reader tablet.Reader, request ListPartsRequest) ([]Part, error) {
	return scanFilteredParts(reader, request, func(Part) (bool, error) { return false, nil })
}

func scanFilteredParts(reader tablet.Reader, request ListPartsRequest, isOmitted func(Part) (bool, error)) (parts []Part, err error) {
	if request.Limit == 0 {
		return nil, nil
	}
	err = partTable.Scan(reader, newOffsetSpan(request.Content[:], int64(request.AfterNumber)), func(row table.Row[Part]) (bool, error) {
		shouldOmit, err := isOmitted(row.Record)
		if !shouldOmit {
			parts = append(parts, row.Record)
		}
		return len(parts) < request.Limit, err
	})
	return parts, err
}
