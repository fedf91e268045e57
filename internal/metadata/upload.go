package metadata

import (
	"cmp"
	"errors"
	"math"
	"slices"
	"time"

	"restripe/internal/base/datakey"
	"restripe/internal/base/errkind"
	"restripe/internal/metadata/bucketmeta"
	"restripe/internal/metadata/volumemeta"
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

// parseFinalContent takes a key that getUploadKey has returned.
func parseFinalContent(key []byte) ContentID { return ContentID(key[len(key)-len(ContentID{}):]) }

func getUpload(reader tablet.Reader, address ContentAddress) (Upload, error) {
	if _, err := getOwnerMarker(reader, address.ObjectAddress); err != nil {
		return Upload{}, err
	}
	return readUpload(reader, address)
}

func readUpload(reader tablet.Reader, address ContentAddress) (Upload, error) {
	upload, exists, err := uploadTable.Get(reader, address.getUploadKey())
	if err == nil && !exists {
		err = newNoSuchUploadError(address)
	}
	return upload, err
}

func newNoSuchUploadError(address ContentAddress) error {
	return ErrNoSuchUpload.Errorf("upload %s of key %q does not exist", address.Content, address.Key)
}

// CreateUploadRequest starts an upload. The tablet assigns its ID and its start time.
type CreateUploadRequest struct {
	ObjectAddress
	Attributes     Attributes
	ChecksumScheme ChecksumScheme
	Encryption     *datakey.Envelope `cbor:",omitempty"`
	// IfDefaultEncryption is that of a WriteCondition.
	IfDefaultEncryption *datakey.Policy `cbor:",omitzero"`
	// IsCounted adds the upload to BucketUsage.UploadCount. It requires release.Level5.
	IsCounted bool `cbor:",omitempty"`
}

func createUpload(transaction *tablet.Transaction, request CreateUploadRequest) (Upload, error) {
	now := transaction.GetTime()
	upload := Upload{
		Key: request.Key, ID: newUploadID(now, transaction.GetTabletID()), StartedAt: now,
		Attributes: request.Attributes, ChecksumScheme: request.ChecksumScheme, Encryption: request.Encryption,
	}
	uploadTable.Put(transaction, ContentAddress{request.ObjectAddress, upload.ID}.getUploadKey(), upload)
	if request.IsCounted {
		addToCounter(transaction, newCounterKey(bucketUsageTable, request.Bucket, uploadCounter, upload.ID[:]), 1)
	}
	bucket, err := getUnfrozenMarker(transaction, request.Bucket)
	return upload, cmp.Or(bucket.requireKey(request.Key), err, checkAttributes(bucket.ObjectLock, request.Attributes),
		bucket.checkDefaultEncryption(request.IfDefaultEncryption))
}

// CommitPartRequest finishes a body and makes it a part of its upload.
type CommitPartRequest struct {
	BodyRequest
	Part Part
	// Fence is 0, or a result of FenceUpload that is later than the end of the body. A foreign upload needs one.
	Fence int64 `cbor:",omitempty"`
}

// commitPart returns the modification time that it has assigned to the part.
func commitPart(transaction *tablet.Transaction, request CommitPartRequest) (time.Time, error) {
	if err := finishBody(transaction, request.BodyRequest); err != nil {
		return time.Time{}, err
	}
	if err := admitPart(transaction, request); err != nil {
		return time.Time{}, err
	}
	request.Part.ModifiedAt = transaction.GetTime()
	key := table.AppendInteger(request.Content[:], request.Part.Number)
	previous, exists, err := partTable.Get(transaction, key)
	change := BucketUsage{PartBytes: request.Part.Size - previous.Size, PartCount: 1}
	if exists {
		change.PartCount = 0
		volumemeta.EnqueueGarbage(transaction, newBodyKey(request.Content, previous.Body))
	}
	addPartUsage(transaction, request.Bucket, request.Content, change)
	partTable.Put(transaction, key, request.Part)
	return request.Part.ModifiedAt, err
}

// admitPart lets the parts of a foreign upload change only once no prepared completion can commit.
func admitPart(transaction *tablet.Transaction, request CommitPartRequest) error {
	pending, err := findPendingUpload(transaction, request.ContentAddress)
	switch {
	case pending == nil:
		return err
	case request.Fence == 0:
		return newForeignUploadError(request.ContentAddress)
	}
	return pending.discardAssembly(transaction, request.Content, request.Fence)
}

// CompleteUploadRequest makes the given parts, in ascending order, the current version of the key.
type CompleteUploadRequest struct {
	ContentAddress
	Completion
}

func (isUnreadable UnreadableExtentCheck) completeUpload(
	transaction *tablet.Transaction,
	request CompleteUploadRequest,
) (Object, error) {
	upload, err := getUpload(transaction, request.ContentAddress)
	switch {
	case errors.Is(err, ErrNoSuchUpload):
		return repeatLocalCompletion(transaction, request)
	case err != nil:
		return Object{}, err
	case upload.Home != 0:
		return Object{}, newForeignUploadError(request.ContentAddress)
	}
	object, parts, err := isUnreadable.assembleObject(transaction, request, upload.ChecksumScheme)
	if err != nil {
		return Object{}, err
	}
	parts.renumberParts(transaction, upload.ID)
	deletePartUsage(transaction, request.Bucket, upload.ID)
	receipt := newReceipt(request, object, upload.Encryption.GetPolicy())
	object, err = publishUpload(transaction, request.ContentAddress, upload, object, request.Condition)
	receipt.storeReceipt(transaction, upload.ID, object.VersionID)
	return object, err
}

// assembleObject checks the selected parts, and adds a segment that locates each by object offset. It returns the
// fields of the version that depend on them.
func (isUnreadable UnreadableExtentCheck) assembleObject(
	transaction *tablet.Transaction, request CompleteUploadRequest, scheme ChecksumScheme,
) (object Object, parts partDivision, err error) {
	object = Object{Content: request.Content, PartCount: len(request.Parts)}
	if object.ETag, err = request.computeETag(); err != nil {
		return object, parts, err
	}
	uploaded, err := scanParts(transaction, ListPartsRequest{ContentAddress: request.ContentAddress, Limit: math.MaxInt})
	if err != nil {
		return object, parts, err
	}
	if parts.selected, parts.unused, err = request.selectParts(uploaded); err != nil {
		return object, parts, err
	}
	if err := requireStoredParts(transaction, request.Content, parts.selected, isUnreadable); err != nil {
		return object, parts, err
	}
	for _, part := range parts.selected {
		object.Size += part.Size
		if part.Size > 0 {
			key := table.AppendInteger(request.Content[:], object.Size)
			segmentTable.Put(transaction, key, Part{Body: part.Body, Size: part.Size})
		}
	}
	object.Checksum, err = request.computeChecksum(scheme, parts.selected)
	return object, parts, err
}

// publishUpload replaces the record of upload with a version. object is a result of assembleObject.
func publishUpload(
	transaction *tablet.Transaction, address ContentAddress, upload Upload, object Object, condition WriteCondition,
) (Object, error) {
	object.Content, object.Home, object.Attributes = upload.ID, upload.Home, upload.Attributes
	object.Encryption = upload.Encryption
	uploadTable.Delete(transaction, address.getUploadKey())
	err := replaceObject(transaction, address.ObjectAddress, &object, condition, InheritedAttributes{})
	return object, err
}

// partDivision holds the parts of an upload in ascending order, with their numbers in the upload. The selected ones
// have their offsets set.
type partDivision struct {
	selected, unused []Part
}

// listCompletedParts returns the records of the completed object.
func (parts partDivision) listCompletedParts() []Part {
	records := make([]Part, len(parts.selected))
	for index, part := range parts.selected {
		records[index] = Part{Number: index + 1, Size: part.Size, Checksum: part.Checksum, Offset: part.Offset}
	}
	return records
}

// renumberParts replaces the records of the upload with those of the completed object, and discards the unused parts.
func (parts partDivision) renumberParts(transaction *tablet.Transaction, content ContentID) {
	for _, part := range parts.unused {
		volumemeta.EnqueueGarbage(transaction, newBodyKey(content, part.Body))
	}
	for _, part := range slices.Concat(parts.selected, parts.unused) {
		if part.Number > len(parts.selected) {
			partTable.Delete(transaction, table.AppendInteger(content[:], part.Number))
		}
	}
	for _, record := range parts.listCompletedParts() {
		partTable.Put(transaction, table.AppendInteger(content[:], record.Number), record)
	}
}

func abortUpload(transaction *tablet.Transaction, address ContentAddress) (Empty, error) {
	upload, err := getUpload(transaction, address)
	discardUpload(transaction, table.Row[Upload]{Key: address.getUploadKey(), Record: upload})
	return Empty{}, err
}

func discardUpload(transaction *tablet.Transaction, row table.Row[Upload]) {
	uploadTable.Delete(transaction, row.Key)
	if upload := row.Record; upload.Home == 0 {
		volumemeta.EnqueueGarbage(transaction, upload.ID[:])
		deletePartUsage(transaction, bucketmeta.BucketID(row.Key), upload.ID)
	} else {
		enqueueUploadEnd(transaction, upload.Home, message{Kind: abortMessage, Content: upload.ID})
	}
}

// ListPartsRequest selects up to Limit parts whose number is greater than AfterNumber.
type ListPartsRequest struct {
	ContentAddress
	AfterNumber, Limit int
}

// PartPage holds parts of an upload in ascending order.
type PartPage struct {
	ChecksumScheme ChecksumScheme
	StorageClass   string `cbor:",omitempty"`
	Parts          []Part
	IsTruncated    bool
	// Home is that of the upload. Unless it is 0, ListParts returns no parts.
	Home tablet.ID `cbor:",omitempty"`
}

func (isUnreadable UnreadableExtentCheck) listParts(reader tablet.Reader, request ListPartsRequest) (PartPage, error) {
	if err := requireOwnedKey(reader, request.ObjectAddress); err != nil {
		return PartPage{}, err
	}
	upload, err := readUpload(reader, request.ContentAddress)
	if err != nil || upload.Home != 0 {
		return PartPage{
			ChecksumScheme: upload.ChecksumScheme,
			StorageClass:   upload.Attributes.StorageClass,
			Home:           upload.Home,
		}, err
	}
	page, err := isUnreadable.readPartPage(reader, request)
	page.ChecksumScheme, page.StorageClass = upload.ChecksumScheme, upload.Attributes.StorageClass
	return page, err
}

func (isUnreadable UnreadableExtentCheck) readPartPage(
	reader tablet.Reader,
	request ListPartsRequest,
) (PartPage, error) {
	limit := request.Limit
	request.Limit++
	parts, err := scanFilteredParts(reader, request, newLostPartFinder(reader, request.Content, isUnreadable).isPartLost)
	return PartPage{Parts: parts[:min(len(parts), limit)], IsTruncated: len(parts) > limit}, err
}

// listObjectParts returns exactly Limit parts of a completed object.
func listObjectParts(reader tablet.Reader, request ListPartsRequest) ([]Part, error) {
	parts, err := scanCompletedParts(reader, request)
	if err == nil && (len(parts) < request.Limit || len(parts) > 0 && parts[0].Number != request.AfterNumber+1) {
		err = errkind.Unavailable.Errorf("the version of key %q that was being read has been freed", request.Key)
	}
	return parts, err
}

func scanParts(reader tablet.Reader, request ListPartsRequest) ([]Part, error) {
	return scanFilteredParts(reader, request, func(Part) (bool, error) { return false, nil })
}

func scanFilteredParts(
	reader tablet.Reader,
	request ListPartsRequest,
	isOmitted func(Part) (bool, error),
) (parts []Part, err error) {
	if request.Limit == 0 {
		return nil, nil
	}
	err = partTable.Scan(
		reader,
		newOffsetSpan(request.Content[:], int64(request.AfterNumber)),
		func(row table.Row[Part]) (bool, error) {
			shouldOmit, err := isOmitted(row.Record)
			if !shouldOmit {
				parts = append(parts, row.Record)
			}
			return len(parts) < request.Limit, err
		},
	)
	return parts, err
}
