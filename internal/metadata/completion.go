package metadata

import (
	"cmp"
	"crypto/md5"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"strings"

	"github.com/zeebo/xxh3"

	"restripe/internal/base/checksum"
	"restripe/internal/base/datakey"
	"restripe/internal/base/errkind"
	"restripe/internal/tablet"
)

// ErrBadChecksum means that the parts of an upload contradict the checksum that the client declares for the object.
const ErrBadChecksum errkind.Kind = "bad checksum"

// minPartSize is S3's minimum for every part but the last.
const minPartSize = 5 << 20

// ChecksumType is how the checksum of a multipart object follows from its parts, by its S3 name.
type ChecksumType string

// The checksum types.
const (
	// CompositeChecksum is the checksum of the parts' checksums, followed by "-" and the part count.
	CompositeChecksum ChecksumType = "COMPOSITE"
	// FullObjectChecksum is the checksum of the data.
	FullObjectChecksum ChecksumType = "FULL_OBJECT"
)

// ChecksumScheme selects the checksum of an upload's parts and object. The zero value means none.
type ChecksumScheme struct {
	Algorithm string       `cbor:"1,keyasint"`
	Type      ChecksumType `cbor:"2,keyasint"`
}

// GetType returns the type of a non-zero checksum.
func (sum Checksum) GetType() ChecksumType {
	if strings.Contains(sum.Value, "-") {
		return CompositeChecksum
	}
	return FullObjectChecksum
}

// Completion selects the parts of an object, in ascending order. Its optional fields are what the client
// declares about that object.
type Completion struct {
	Parts        []PartReference
	Condition    WriteCondition
	Size         *int64
	Checksum     Checksum
	ChecksumType ChecksumType
}

// selectParts divides the uploaded parts, which are in ascending order. The selected ones have their offsets set.
func (completion Completion) selectParts(uploaded []Part) (selected, unused []Part, err error) {
	references := completion.Parts
	var offset int64
	for _, part := range uploaded {
		if len(references) == 0 || references[0].Number != part.Number {
			unused = append(unused, part)
			continue
		}
		reference := references[0]
		references = references[1:]
		if reference.ETag != part.ETag || reference.Checksum != (Checksum{}) && reference.Checksum != part.Checksum {
			return nil, nil, ErrInvalidPart.Errorf(
				"the ETag or checksum of part %d differs from the uploaded part's",
				part.Number,
			)
		}
		if part.Size < minPartSize && len(references) > 0 {
			return nil, nil, ErrPartTooSmall.Errorf(
				"part %d has %d bytes, below the minimum of %d",
				part.Number,
				part.Size,
				minPartSize,
			)
		}
		part.Offset, offset = offset, offset+part.Size
		selected = append(selected, part)
	}
	if len(references) > 0 {
		return nil, nil, ErrInvalidPart.Errorf("part %d has not been uploaded", references[0].Number)
	}
	if err := completion.checkSize(offset); err != nil {
		return nil, nil, err
	}
	return selected, unused, nil
}

func (completion Completion) checkSize(size int64) error {
	if completion.Size != nil && *completion.Size != size {
		return errkind.Invalid.Errorf("the parts have %d bytes, but the declared object size is %d", size, *completion.Size)
	}
	return nil
}

// resolveScheme returns the scheme of the upload, or for an upload without one the scheme of the declared checksum.
func (completion Completion) resolveScheme(scheme ChecksumScheme) (ChecksumScheme, error) {
	declared := completion.Checksum
	if scheme.Algorithm == "" {
		scheme = ChecksumScheme{declared.Algorithm, declared.GetType()}
		if completion.ChecksumType == CompositeChecksum || !checksum.IsCRC(declared.Algorithm) {
			scheme.Type = CompositeChecksum
		}
		return scheme, nil
	}
	if declared.Algorithm != "" && declared.Algorithm != scheme.Algorithm {
		return scheme, errkind.Invalid.Errorf(
			"the upload has checksum algorithm %s, not %s",
			scheme.Algorithm,
			declared.Algorithm,
		)
	}
	if completion.ChecksumType != "" && completion.ChecksumType != scheme.Type {
		return scheme, ErrBadChecksum.Errorf("the upload has checksum type %s, not %s", scheme.Type, completion.ChecksumType)
	}
	return scheme, nil
}

// computeChecksum returns the checksum of the object, if any, after comparing it with the declared one.
func (completion Completion) computeChecksum(scheme ChecksumScheme, parts []Part) (Checksum, error) {
	scheme, err := completion.resolveScheme(scheme)
	if err != nil || scheme.Algorithm == "" {
		return Checksum{}, err
	}
	combiner := checksum.NewCombiner(scheme.Algorithm)
	for _, part := range parts {
		if part.Checksum.Algorithm != scheme.Algorithm || combiner.AddPart(part.Checksum.Value, part.Size) != nil {
			return Checksum{}, errkind.Invalid.Errorf(
				"part %d was not uploaded with a %s checksum",
				part.Number,
				scheme.Algorithm,
			)
		}
	}
	computed := combiner.GetComposite()
	if scheme.Type == FullObjectChecksum {
		computed = combiner.GetFullObject()
	}
	sum := Checksum{scheme.Algorithm, computed}
	if err := completion.checkChecksum(sum); err != nil {
		return Checksum{}, err
	}
	return sum, nil
}

func (completion Completion) checkChecksum(computed Checksum) error {
	// Some clients omit the part count of a composite checksum.
	digest, _, _ := strings.Cut(computed.Value, "-")
	declared := completion.Checksum
	if declared.Algorithm == "" || declared == computed || declared == (Checksum{computed.Algorithm, digest}) {
		return nil
	}
	return ErrBadChecksum.Errorf(
		"the object has checksum %s %q, but the request declares %s %q",
		computed.Algorithm,
		computed.Value,
		declared.Algorithm,
		declared.Value,
	)
}

func (completion Completion) computeETag() (string, error) {
	hash := md5.New()
	for _, part := range completion.Parts {
		digest, err := hex.DecodeString(part.ETag)
		if err != nil {
			return "", ErrInvalidPart.Errorf("ETag %q of part %d is not hexadecimal", part.ETag, part.Number)
		}
		hash.Write(digest)
	}
	return fmt.Sprintf("%x-%d", hash.Sum(nil), len(completion.Parts)), nil
}

// completionReceipt answers a completion that its client repeats after it has lost the response. It is freed with the
// content, so it outlasts the version by the garbage delay.
type completionReceipt struct {
	// RequestHash is the result of hashSelection.
	RequestHash uint64 `cbor:"1,keyasint"`
	// ETag is the result of computeETag, also for a version that has imported another.
	ETag      string    `cbor:"2,keyasint"`
	Size      int64     `cbor:"3,keyasint"`
	Checksum  Checksum  `cbor:"4,keyasint,omitzero"`
	VersionID VersionID `cbor:"5,keyasint,omitempty"`
	// Encryption lacks the data key, which only the version holds.
	Encryption datakey.Policy `cbor:"260,keyasint,omitzero"`
}

// getVersionETag returns the ETag that the version gets. computedETag is the result of computeETag.
func (completion Completion) getVersionETag(computedETag string) string {
	if origin := completion.Condition.Origin; origin != nil {
		return origin.ETag
	}
	return computedETag
}

// hashSelection covers what the upload ID and computedETag do not: the bucket, the key, the part numbers, and an
// imported ETag that differs from computedETag.
func (request CompleteUploadRequest) hashSelection(computedETag string) uint64 {
	selection := request.getObjectKey()
	for _, part := range request.Parts {
		selection = binary.BigEndian.AppendUint32(selection, uint32(part.Number))
	}
	if etag := request.getVersionETag(computedETag); etag != computedETag {
		selection = append(selection, etag...)
	}
	return xxh3.Hash(selection)
}

// newReceipt takes a result of assembleObject, which local and foreign completions share. storeReceipt adds the only
// field that the commit assigns.
func newReceipt(request CompleteUploadRequest, assembled Object, encryption datakey.Policy) completionReceipt {
	return completionReceipt{
		RequestHash: request.hashSelection(assembled.ETag), ETag: assembled.ETag, Size: assembled.Size,
		Checksum: assembled.Checksum, Encryption: encryption,
	}
}

func (receipt completionReceipt) storeReceipt(transaction *tablet.Transaction, content ContentID, id VersionID) {
	receipt.VersionID = id
	receiptTable.Put(transaction, content[:], receipt)
}

// isRepeatedBy reports whether request selects the key and the parts of the completion. It accepts the zero receipt.
func (receipt completionReceipt) isRepeatedBy(request CompleteUploadRequest) bool {
	etag, err := request.computeETag()
	return err == nil && receipt.ETag == etag && receipt.RequestHash == request.hashSelection(etag)
}

func repeatStoredCompletion(reader tablet.Reader, request CompleteUploadRequest) (Object, error) {
	receipt, _, err := receiptTable.Get(reader, request.Content[:])
	if err != nil {
		return Object{}, err
	}
	return receipt.repeatCompletion(reader, request)
}

// repeatCompletion returns the result of the completion if request has the same parts, or else ErrNoSuchUpload. It
// accepts the zero receipt, and changes nothing.
func (receipt completionReceipt) repeatCompletion(reader tablet.Reader, request CompleteUploadRequest) (Object, error) {
	if !receipt.isRepeatedBy(request) {
		return Object{}, newNoSuchUploadError(request.ContentAddress)
	}
	parts, err := scanCompletedParts(
		reader,
		ListPartsRequest{ContentAddress: request.ContentAddress, Limit: len(request.Parts)},
	)
	// The parts of a completed object are numbered by their position in the request. A collection may have freed the
	// first ones.
	for index, part := range parts {
		if declared := request.Parts[index]; part.Number == index+1 && declared.Checksum != (Checksum{}) &&
			declared.Checksum != part.Checksum {
			return Object{}, ErrInvalidPart.Errorf("the checksum of part %d differs from the uploaded part's", declared.Number)
		}
	}
	completed := Object{
		Content:   request.Content,
		Size:      receipt.Size,
		ETag:      request.getVersionETag(receipt.ETag),
		Checksum:  receipt.Checksum,
		PartCount: len(request.Parts),
		VersionID: receipt.VersionID,
	}
	if policy := receipt.Encryption; policy.Mode != datakey.Unencrypted {
		completed.Encryption = &datakey.Envelope{Mode: policy.Mode, KeyName: policy.KeyName}
	}
	return completed, cmp.Or(err, request.checkSize(receipt.Size), request.checkChecksum(receipt.Checksum))
}
