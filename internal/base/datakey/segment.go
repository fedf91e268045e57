package datakey

import (
	"crypto/cipher"
	"encoding/binary"

	pool "github.com/libp2p/go-buffer-pool"

	"restripe/internal/base/errkind"
)

// Each extent is a sequence of segments, of which only the last may be short. An extent thus decrypts by itself, and
// all offsets in the metadata count plaintext. journal/encryption.md compares the sizes.
const (
	tagSize           = 16
	storedSegmentSize = 16 << 10
	// SegmentSize is the number of plaintext bytes in a full segment.
	SegmentSize = storedSegmentSize - tagSize
)

// GetStoredLength returns the length of the extent that holds plaintextLength bytes.
func GetStoredLength(plaintextLength int64) int64 {
	return plaintextLength + tagSize*((plaintextLength+SegmentSize-1)/SegmentSize)
}

// GetPlaintextLength reverses GetStoredLength. storedLength may also be the capacity of a row.
func GetPlaintextLength(storedLength int64) int64 {
	return storedLength/storedSegmentSize*SegmentSize + max(0, storedLength%storedSegmentSize-tagSize)
}

// AlignRange extends the plaintext bytes [start, end) of an extent of plaintextLength bytes to whole segments.
func AlignRange(start, end, plaintextLength int64) (alignedStart, alignedEnd int64) {
	return start - start%SegmentSize, min(plaintextLength, (end+SegmentSize-1)/SegmentSize*SegmentSize)
}

// Cursor is a position in a sequence of buffers. A copy advances by itself.
type Cursor struct {
	current   []byte
	remaining [][]byte
}

// NewCursor returns the start of buffers.
func NewCursor(buffers [][]byte) *Cursor { return &Cursor{remaining: buffers} }

// takeBytes returns the next bytes of one buffer, up to maxCount. It returns none only at the end.
func (cursor *Cursor) takeBytes(maxCount int) []byte {
	for len(cursor.current) == 0 && len(cursor.remaining) > 0 {
		cursor.current, cursor.remaining = cursor.remaining[0], cursor.remaining[1:]
	}
	taken := cursor.current[:min(maxCount, len(cursor.current))]
	cursor.current = cursor.current[len(taken):]
	return taken
}

// takeContiguousBytes returns the next byteCount bytes, or fewer at the end. It joins them in scratch if necessary.
func (cursor *Cursor) takeContiguousBytes(byteCount int, scratch []byte) []byte {
	taken := cursor.takeBytes(byteCount)
	if len(taken) == byteCount {
		return taken
	}
	joined := scratch[:0]
	for ; len(taken) > 0; taken = cursor.takeBytes(byteCount - len(joined)) {
		joined = append(joined, taken...)
	}
	return joined
}

// TakeSlices returns the next byteCount bytes, or fewer at the end, without copying them.
func (cursor *Cursor) TakeSlices(byteCount int64) (taken [][]byte) {
	for next := cursor.takeBytes(int(byteCount)); len(next) > 0; next = cursor.takeBytes(int(byteCount)) {
		taken = append(taken, next)
		byteCount -= int64(len(next))
	}
	return taken
}

// writeBytes panics if the buffers end first.
func (cursor *Cursor) writeBytes(data []byte) {
	for len(data) > 0 {
		target := cursor.takeBytes(len(data))
		if len(target) == 0 {
			panic("the destination is shorter than the segments")
		}
		data = data[copy(target, data):]
	}
}

// BodyCipher encrypts and decrypts the segments of one body. It is safe for concurrent use.
type BodyCipher struct{ aead cipher.AEAD }

// NewBodyCipher returns nil for a nil key.
func (key *Key) NewBodyCipher(contentID, bodyID [16]byte) *BodyCipher {
	if key == nil {
		return nil
	}
	return &BodyCipher{aead: key.secret.DeriveSecret("body" + string(contentID[:]) + string(bodyID[:])).newAEAD()}
}

// SealSegments encrypts plaintext, which starts a segment at bodyOffset. It panics if destination is too short.
// The caller must pass each offset of a body only once.
func (body *BodyCipher) SealSegments(destination *Cursor, plaintext []byte, bodyOffset int64) {
	nonce := make([]byte, nonceSize)
	for start := 0; start < len(plaintext); start += SegmentSize {
		segment := plaintext[start:min(start+SegmentSize, len(plaintext))]
		binary.BigEndian.PutUint64(nonce, uint64(bodyOffset)+uint64(start))
		target := destination.takeBytes(len(segment) + tagSize)
		if len(target) == len(segment)+tagSize {
			body.aead.Seal(target[:0], nonce, segment, nil)
			continue
		}
		scratch := pool.Get(storedSegmentSize)
		sealed := body.aead.Seal(scratch[:0], nonce, segment, nil)
		destination.writeBytes(sealed[copy(target, sealed):])
		pool.Put(scratch)
	}
}

// OpenSegments decrypts plaintextLength bytes from the whole segments at stored, which start at bodyOffset. It writes
// the plaintext over their beginning. It fails with errkind.Corrupt unless all segments are authentic.
func (body *BodyCipher) OpenSegments(stored Cursor, plaintextLength, bodyOffset int64) error {
	nonce, destination := make([]byte, nonceSize), stored
	scratch := pool.Get(int(GetStoredLength(min(plaintextLength, SegmentSize))))
	defer pool.Put(scratch)
	for start := int64(0); start < plaintextLength; start += SegmentSize {
		storedLength := int(min(SegmentSize, plaintextLength-start)) + tagSize
		sealed := stored.takeContiguousBytes(storedLength, scratch)
		binary.BigEndian.PutUint64(nonce, uint64(bodyOffset+start))
		plaintext, err := body.aead.Open(scratch[:0], nonce, sealed, nil)
		if err != nil || len(sealed) != storedLength {
			return errkind.Corrupt.Errorf("the encrypted segment at offset %d of its body is not authentic",
				bodyOffset+start)
		}
		destination.writeBytes(plaintext)
	}
	return nil
}
