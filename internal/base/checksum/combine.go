package checksum

import (
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"hash"
)

// Combiner derives the checksum of a multipart object from the checksums of its parts.
type Combiner struct {
	composite hash.Hash
	partCount int
	field     crcField
	crc       uint64
}

// NewCombiner returns a combiner without parts.
func NewCombiner(algorithmName string) *Combiner {
	composite := NewHash(algorithmName)
	return &Combiner{composite: composite, field: crcField{algorithms[algorithmName].polynomial, composite.Size()}}
}

// AddPart appends a part of size bytes whose checksum is value, in base64.
func (combiner *Combiner) AddPart(value string, size int64) error {
	digest, err := base64.StdEncoding.DecodeString(value)
	if err != nil || len(digest) != combiner.composite.Size() {
		return fmt.Errorf("checksum %q is not %d bytes in base64", value, combiner.composite.Size())
	}
	combiner.composite.Write(digest)
	combiner.partCount++
	if field := combiner.field; field.polynomial != 0 {
		combiner.crc = field.shiftBytes(combiner.crc, size) ^ field.decodeCRC(digest)
	}
	return nil
}

// GetComposite returns the checksum of the parts' checksums, followed by "-" and the part count.
func (combiner *Combiner) GetComposite() string {
	return fmt.Sprintf("%s-%d", EncodeSum(combiner.composite), combiner.partCount)
}

// GetFullObject returns the checksum of the concatenated parts. The algorithm must be a CRC.
func (combiner *Combiner) GetFullObject() string {
	return base64.StdEncoding.EncodeToString(combiner.field.encodeCRC(combiner.crc))
}

// crcField is GF(2)[x] modulo a CRC polynomial, in reversed bit order: the highest bit is the coefficient of x^0.
// For the CRCs of S3, crc(a || b) = crc(a) * x^(8 * len(b)) + crc(b).
type crcField struct {
	polynomial uint64
	byteCount  int
}

func (field crcField) getIdentity() uint64 { return 1 << (8*field.byteCount - 1) }

// shiftBytes returns crc * x^(8 * size).
func (field crcField) shiftBytes(crc uint64, size int64) uint64 {
	for power := field.getIdentity() >> 8; size > 0; size >>= 1 {
		if size&1 != 0 {
			crc = field.multiplyElements(crc, power)
		}
		power = field.multiplyElements(power, power)
	}
	return crc
}

func (field crcField) multiplyElements(left, right uint64) (product uint64) {
	for bit := field.getIdentity(); bit != 0; bit >>= 1 {
		if left&bit != 0 {
			product ^= right
		}
		right = right>>1 ^ field.polynomial*(right&1)
	}
	return product
}

func (field crcField) decodeCRC(digest []byte) uint64 {
	return binary.BigEndian.Uint64(append(make([]byte, 8-field.byteCount, 8), digest...))
}

func (field crcField) encodeCRC(crc uint64) []byte {
	return binary.BigEndian.AppendUint64(nil, crc)[8-field.byteCount:]
}
