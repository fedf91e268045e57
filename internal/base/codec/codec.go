// Package codec holds the CBOR settings of every stored record and RPC message.
package codec

import (
	"fmt"
	"time"

	"github.com/fxamacker/cbor/v2"
)

const maxElementCount = 1 << 24

var (
	encodingMode = requireMode(cbor.EncOptions{Time: cbor.TimeRFC3339Nano}.EncMode())
	// HTTP header values, which object records hold, need not be UTF-8.
	decodingMode = requireMode(cbor.DecOptions{
		UTF8:             cbor.UTF8DecodeInvalid,
		MaxArrayElements: maxElementCount,
		MaxMapPairs:      maxElementCount,
	}.DecMode())
)

func requireMode[Mode any](mode Mode, err error) Mode {
	if err != nil {
		panic(err)
	}
	return mode
}

// Encode is TryEncode for a value that this program has computed or decoded. It panics on an error, which is then a
// programming error.
func Encode(value any) []byte {
	data, err := TryEncode(value)
	if err != nil {
		panic(err.Error())
	}
	return data
}

// TryEncode serializes value, which may hold input from outside the cluster. It fails if the type has no CBOR form, or
// if CanEncodeTime is false for one of its times.
func TryEncode(value any) ([]byte, error) {
	data, err := encodingMode.Marshal(value)
	if err != nil {
		return nil, fmt.Errorf("encode %T: %w", value, err)
	}
	return data, nil
}

// CanEncodeTime reports whether instant fits RFC 3339: a year of 0 to 9999 and an offset below 24 hours. time.Parse
// accepts more.
func CanEncodeTime(instant time.Time) bool {
	_, err := TryEncode(instant)
	return err == nil
}

// Decode parses data as a T. The result does not alias data.
func Decode[T any](data []byte) (T, error) {
	var value T
	if err := decodingMode.Unmarshal(data, &value); err != nil {
		return value, fmt.Errorf("decode %T: %w", value, err)
	}
	return value, nil
}
