package metadata

import (
	"cmp"
	"encoding/binary"

	"github.com/zeebo/xxh3"

	"restripe/internal/base/datakey"
	"restripe/internal/tablet"
)

// completionReceipt answers a completion that its client repeats after it has lost the response. It is freed with the
// content, so it outlasts the version by the garbage delay.
type completionReceipt struct {
	// RequestHash is the result of hashSelection.
	RequestHash uint64    `cbor:"1,keyasint"`
	ETag        string    `cbor:"2,keyasint"`
	Size        int64     `cbor:"3,keyasint"`
	Checksum    Checksum  `cbor:"4,keyasint,omitzero"`
	VersionID   VersionID `cbor:"5,keyasint,omitempty"`
	// Encryption lacks the data key, which only the version holds.
	Encryption datakey.Policy `cbor:"260,keyasint,omitzero"`
}

// hashSelection covers what the upload ID and the ETag do not: the bucket, the key and the part numbers.
func (request CompleteUploadRequest) hashSelection() uint64 {
	selection := request.getObjectKey()
	for _, part := range request.Parts {
		selection = binary.BigEndian.AppendUint32(selection, uint32(part.Number))
	}
	return xxh3.Hash(selection)
}

func newReceipt(request CompleteUploadRequest, completed Object) completionReceipt {
	return completionReceipt{
		RequestHash: request.hashSelection(), ETag: completed.ETag, Size: completed.Size, Checksum: completed.Checksum,
		VersionID: completed.VersionID, Encryption: completed.Encryption.GetPolicy(),
	}
}

// repeatCompletion returns the result of the completion if request has the same parts, or else ErrNoSuchUpload. It accepts
// the zero receipt, and changes nothing.
func (receipt completionReceipt) repeatCompletion(reader tablet.Reader, request CompleteUploadRequest) (Object, error) {
	etag, err := request.computeETag()
	if err != nil || receipt.RequestHash != request.hashSelection() || receipt.ETag != etag {
		return Object{}, newNoSuchUploadError(request.ContentAddress)
	}
	parts, err := scanCompletedParts(reader, ListPartsRequest{ContentAddress: request.ContentAddress, Limit: len(request.Parts)})
	// The parts of a completed object are numbered by their position in the request. A collection may have freed the first ones.
	for index, part := range parts {
		if declared := request.Parts[index]; part.Number == index+1 && declared.Checksum != (Checksum{}) && declared.Checksum != part.Checksum {
			return Object{}, ErrInvalidPart.Errorf("the checksum of part %d differs from the uploaded part's", declared.Number)
		}
	}
	completed := Object{
		Content: request.Content, Size: receipt.Size, ETag: etag, Checksum: receipt.Checksum, PartCount: len(request.Parts), VersionID: receipt.VersionID,
	}
	if policy := receipt.Encryption; policy.Mode != datakey.Unencrypted {
		completed.Encryption = &datakey.Envelope{Mode: policy.Mode, KeyName: policy.KeyName}
	}
	return completed, cmp.Or(err, request.checkSize(receipt.Size), request.checkChecksum(receipt.Checksum))
}
