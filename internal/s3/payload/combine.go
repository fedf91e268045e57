package payload

import (
	"encoding/base64"
	"encoding/binary"
	"strconv"
	"strings"

	"restripe/internal/metadata"
	"restripe/internal/s3/apierror"
)

// VerifyMultipartChecksum checks the checksum of a multipart object against those of its parts. It accepts
// both S3 types: COMPOSITE, the checksum of the parts' checksums with an optional "-partCount" suffix, and
// FULL_OBJECT, the CRC of the concatenated data.
func VerifyMultipartChecksum(expected metadata.Checksum, parts []metadata.Part) error {
	algorithm := algorithms[expected.Algorithm]
	composite := algorithm.newHash()
	field := crcField{polynomial: algorithm.polynomial, byteCount: composite.Size()}
	var crc uint64
	for _, part := range parts {
		digest, err := base64.StdEncoding.DecodeString(part.Checksum.Value)
		if err != nil || part.Checksum.Algorithm != expected.Algorithm || len(digest) != composite.Size() {
			return apierror.InvalidRequest.Errorf("part %d was not uploaded with a %s checksum", part.Number, expected.Algorithm)
		}
		composite.Write(digest)
		if field.polynomial != 0 {
			crc = field.shiftBytes(crc, part.Size) ^ field.decodeCRC(digest)
		}
	}
	computed := encodeDigest(composite.Sum(nil))
	if strings.TrimSuffix(expected.Value, "-"+strconv.Itoa(len(parts))) == computed {
		return nil
	}
	if field.polynomial == 0 || strings.Contains(expected.Value, "-") {
		return compareChecksum(expected, computed+"-"+strconv.Itoa(len(parts)))
	}
	return compareChecksum(expected, encodeDigest(field.encodeCRC(crc)))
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
