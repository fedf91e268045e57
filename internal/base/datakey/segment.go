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

// Cursor is a position in a sequence of buffers. It modifies neither the sequence nor, when it is read, the buffers.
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

// SplitBytes returns a copy of the cursor, and then advances the cursor by byteCount.
func (cursor *Cursor) SplitBytes(byteCount int64) *Cursor {
	start := *cursor
	for takenCount := 1; byteCount > 0 && takenCount > 0; byteCount -= int64(takenCount) {
		takenCount = len(cursor.takeBytes(int(byteCount)))
	}
	return &start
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
		for ; len(sealed) > 0; target = destination.takeBytes(len(sealed)) {
			if len(target) == 0 {
				panic("the destination is shorter than the encrypted segments")
			}
			sealed = sealed[copy(target, sealed):]
		}
		pool.Put(scratch)
	}
}

// OpenSegments fills plaintext from the whole segments that start at bodyOffset. It fails with errkind.Corrupt unless
// all of them are authentic.
func (body *BodyCipher) OpenSegments(plaintext []byte, source *Cursor, bodyOffset int64) error {
	nonce := make([]byte, nonceSize)
	var scratch []byte
	defer func() { pool.Put(scratch) }()
	for start := 0; start < len(plaintext); start += SegmentSize {
		segment := plaintext[start:min(start+SegmentSize, len(plaintext))]
		storedLength := len(segment) + tagSize
		sealed := source.takeBytes(storedLength)
		if len(sealed) < storedLength {
			if scratch == nil {
				scratch = pool.Get(storedSegmentSize)
			}
			joined := scratch[:0]
			for ; len(sealed) > 0; sealed = source.takeBytes(storedLength - len(joined)) {
				joined = append(joined, sealed...)
			}
			sealed = joined
		}
		offset := bodyOffset + int64(start)
		binary.BigEndian.PutUint64(nonce, uint64(offset))
		if _, err := body.aead.Open(segment[:0], nonce, sealed, nil); err != nil || len(sealed) != storedLength {
			return errkind.Corrupt.Errorf("the encrypted segment at offset %d of its body is not authentic", offset)
		}
	}
	return nil
}
