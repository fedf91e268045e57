package codec

// TestRollingUpgrade adds this file to package codec, as the new format of a build with one more level. At that level
// every stored record and every message that is a CBOR map gets a header with a checksum. The header is not valid
// CBOR, so a build without this file fails on each.

import (
	"bytes"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"sync/atomic"

	"github.com/fxamacker/cbor/v2"
)

const (
	headerMagic  = "\xffnext-level"
	mapMajorType = 5
)

// HasChecksums is set once the level is active.
var HasChecksums atomic.Bool

func init() {
	encodingMode = checksumEncoder{encodingMode}
	decodingMode = checksumDecoder{decodingMode}
}

type checksumEncoder struct{ cbor.EncMode }

func (encoder checksumEncoder) Marshal(value any) ([]byte, error) {
	data, err := encoder.EncMode.Marshal(value)
	if err != nil || !HasChecksums.Load() || data[0]>>5 != mapMajorType {
		return data, err
	}
	return append(binary.BigEndian.AppendUint32([]byte(headerMagic), crc32.ChecksumIEEE(data)), data...), nil
}

type checksumDecoder struct{ cbor.DecMode }

// Unmarshal accepts both formats at every level.
func (decoder checksumDecoder) Unmarshal(data []byte, value any) error {
	if rest, hasHeader := bytes.CutPrefix(data, []byte(headerMagic)); hasHeader {
		data = rest[crc32.Size:]
		if binary.BigEndian.Uint32(rest) != crc32.ChecksumIEEE(data) {
			return errors.New("checksum mismatch")
		}
	}
	return decoder.DecMode.Unmarshal(data, value)
}
