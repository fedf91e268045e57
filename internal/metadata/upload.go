package metadata

import (
	"crypto/md5"
	"encoding/hex"
	"fmt"
	"time"

	"restripe/internal/table"
	"restripe/internal/tablet"
)

// minPartSize is S3's minimum for every part but the last.
const minPartSize = 5 << 20

// Methods of multipart uploads.
const (
	CreateUpload   tablet.Method[CreateUploadRequest, Empty]    = "metadata.CreateUpload"
	CommitPart     tablet.Method[CommitPartRequest, Empty]      = "metadata.CommitPart"
	CompleteUpload tablet.Method[CompleteUploadRequest, Object] = "metadata.CompleteUpload"
	AbortUpload    tablet.Method[ContentAddress, Empty]         = "metadata.AbortUpload"
	// ListParts also answers behind a closed marker, so the caller must then confirm the bucket with the root.
	ListParts tablet.Method[ListPartsRequest, []Part] = "metadata.ListParts"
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

// CreateUploadRequest starts an upload.
type CreateUploadRequest struct {
	ContentAddress
	Upload Upload
}

func createUpload(transaction *tablet.Transaction, request CreateUploadRequest) (Empty, error) {
	uploadTable.Put(transaction, request.getUploadKey(), request.Upload)
	return Empty{}, requireOpenMarker(transaction, request.Bucket)
}

// CommitPartRequest finishes a body and makes it a part of its upload.
type CommitPartRequest struct {
	BodyRequest
	Part Part
}

func commitPart(transaction *tablet.Transaction, request CommitPartRequest) (Empty, error) {
	if err := finishBody(transaction, request.BodyRequest); err != nil {
		return Empty{}, err
	}
	key := table.AppendInteger(request.Content[:], request.Part.Number)
	previous, exists, err := partTable.Get(transaction, key)
	if exists {
		enqueueGarbage(transaction, newBodyKey(request.Content, previous.Body))
	}
	partTable.Put(transaction, key, request.Part)
	return Empty{}, err
}

// CompleteUploadRequest makes the given parts, in ascending order, the current version of the key.
type CompleteUploadRequest struct {
	ContentAddress
	Parts     []PartReference
	Condition WriteCondition
}

func completeUpload(transaction *tablet.Transaction, request CompleteUploadRequest) (Object, error) {
	etag, err := computeMultipartETag(request.Parts)
	upload, uploadErr := getUpload(transaction, request.ContentAddress)
	if uploadErr != nil {
		// A client repeats a completion whose response it has lost.
		object, err := getCurrentObject(transaction, request.ObjectAddress)
		if err == nil && object.Content == request.Content && object.ETag == etag {
			return object, nil
		}
		return Object{}, uploadErr
	}
	if err != nil {
		return Object{}, err
	}
	object := Object{
		Content: upload.ID, ETag: etag, ModifiedAt: time.Now().UTC(), Attributes: upload.Attributes, PartCount: len(request.Parts),
	}
	if object.Size, err = convertPartsToSegments(transaction, request); err != nil {
		return Object{}, err
	}
	uploadTable.Delete(transaction, request.getUploadKey())
	return object, replaceObject(transaction, request.ObjectAddress, &object, request.Condition)
}

// convertPartsToSegments keys the selected parts by object offset, discards the others, and returns the
// size of the object.
func convertPartsToSegments(transaction *tablet.Transaction, request CompleteUploadRequest) (size int64, err error) {
	references := request.Parts
	err = partTable.Scan(transaction, table.Span{Prefix: request.Content[:]}, func(row table.Row[Part]) (bool, error) {
		part := row.Record
		partTable.Delete(transaction, row.Key)
		if len(references) == 0 || references[0].Number != part.Number {
			enqueueGarbage(transaction, newBodyKey(request.Content, part.Body))
			return true, nil
		}
		reference := references[0]
		references = references[1:]
		if reference.ETag != part.ETag || reference.Checksum != (Checksum{}) && reference.Checksum != part.Checksum {
			return false, ErrInvalidPart.Errorf("the ETag or checksum of part %d differs from the uploaded part's", part.Number)
		}
		if part.Size < minPartSize && len(references) > 0 {
			return false, ErrPartTooSmall.Errorf("part %d has %d bytes, below the minimum of %d", part.Number, part.Size, minPartSize)
		}
		if size += part.Size; part.Size > 0 {
			segmentTable.Put(transaction, table.AppendInteger(request.Content[:], size), part)
		}
		return true, nil
	})
	if err == nil && len(references) > 0 {
		err = ErrInvalidPart.Errorf("part %d has not been uploaded", references[0].Number)
	}
	return size, err
}

func computeMultipartETag(parts []PartReference) (string, error) {
	hash := md5.New()
	for _, part := range parts {
		digest, err := hex.DecodeString(part.ETag)
		if err != nil {
			return "", ErrInvalidPart.Errorf("ETag %q of part %d is not hexadecimal", part.ETag, part.Number)
		}
		hash.Write(digest)
	}
	return fmt.Sprintf("%x-%d", hash.Sum(nil), len(parts)), nil
}

func abortUpload(transaction *tablet.Transaction, address ContentAddress) (Empty, error) {
	_, err := getUpload(transaction, address)
	discardUpload(transaction, address.getUploadKey())
	return Empty{}, err
}

func discardUpload(transaction *tablet.Transaction, uploadKey []byte) {
	uploadTable.Delete(transaction, uploadKey)
	enqueueGarbage(transaction, uploadKey[len(uploadKey)-len(ContentID{}):])
}

// ListPartsRequest selects up to Limit parts whose number is greater than AfterNumber.
type ListPartsRequest struct {
	ContentAddress
	AfterNumber, Limit int
}

func listParts(reader tablet.Reader, request ListPartsRequest) (parts []Part, err error) {
	if err := requireMarker(reader, request.Bucket); err != nil {
		return nil, err
	}
	if _, err := readUpload(reader, request.ContentAddress); err != nil {
		return nil, err
	}
	err = partTable.Scan(reader, newOffsetSpan(request.Content[:], int64(request.AfterNumber)), func(row table.Row[Part]) (bool, error) {
		parts = append(parts, row.Record)
		return len(parts) < request.Limit, nil
	})
	return parts, err
}
