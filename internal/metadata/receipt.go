package metadata

import (
	"cmp"

	"github.com/zeebo/xxh3"

	"restripe/internal/tablet"
)

// completionReceipt answers a completion that its client repeats after it has lost the response. It is freed with the
// content, so it outlasts the version by the garbage delay.
type completionReceipt struct {
	// AddressHash binds the upload ID to its bucket and key.
	AddressHash uint64    `cbor:"1,keyasint"`
	ETag        string    `cbor:"2,keyasint"`
	Size        int64     `cbor:"3,keyasint"`
	Checksum    Checksum  `cbor:"4,keyasint,omitzero"`
	VersionID   VersionID `cbor:"5,keyasint,omitempty"`
}

func storeReceipt(transaction *tablet.Transaction, upload ContentAddress, completed Object) {
	receiptTable.Put(transaction, upload.Content[:], completionReceipt{
		AddressHash: xxh3.Hash(upload.getObjectKey()), ETag: completed.ETag, Size: completed.Size, Checksum: completed.Checksum, VersionID: completed.VersionID,
	})
}

// repeatCompletion returns the result of the earlier completion with the same parts, or else missingErr. It changes nothing.
func repeatCompletion(reader tablet.Reader, request CompleteUploadRequest, etag string, missingErr error) (Object, error) {
	receipt, exists, err := receiptTable.Get(reader, request.Content[:])
	if !exists || receipt.AddressHash != xxh3.Hash(request.getObjectKey()) || receipt.ETag != etag {
		return Object{}, cmp.Or(err, missingErr)
	}
	completed := Object{
		Content: request.Content, Size: receipt.Size, ETag: etag, Checksum: receipt.Checksum, PartCount: len(request.Parts), VersionID: receipt.VersionID,
	}
	return completed, cmp.Or(request.checkSize(receipt.Size), request.checkChecksum(receipt.Checksum))
}
