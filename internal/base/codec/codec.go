// Package codec holds the CBOR settings of every stored record and RPC message.
package codec

import (
	"fmt"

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

// Encode serializes value. It panics if the type has no CBOR form, which is a programming error.
func Encode(value any) []byte {
	data, err := encodingMode.Marshal(value)
	if err != nil {
		panic(fmt.Sprintf("encode %T: %v", value, err))
	}
	return data
}

// Decode parses data as a T. The result does not alias data.
func Decode[T any](data []byte) (T, error) {
	var value T
	if err := decodingMode.Unmarshal(data, &value); err != nil {
		return value, fmt.Errorf("decode %T: %w", value, err)
	}
	return value, nil
}
