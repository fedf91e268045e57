package codec_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/codec"
)

type record struct {
	Text    string    `cbor:"1,keyasint"`
	Data    []byte    `cbor:"2,keyasint"`
	Time    time.Time `cbor:"3,keyasint"`
	Numbers []int     `cbor:"4,keyasint"`
}

// The default settings of the CBOR library would not preserve Text, Time and Numbers.
func TestRoundTripIsExactAndDoesNotAliasInput(t *testing.T) {
	expected := record{
		Text: "\xff", Data: []byte{1}, Time: time.Unix(1_800_000_000, 123_456_789).UTC(), Numbers: make([]int, 200_000),
	}
	encoded := codec.Encode(expected)
	decoded, err := codec.Decode[record](encoded)
	require.NoError(t, err)
	clear(encoded)
	require.Equal(t, expected, decoded)
}

func TestDecodeRefusesMalformedInput(t *testing.T) {
	encoded := codec.Encode(record{Text: "text"})
	for _, input := range [][]byte{nil, encoded[:len(encoded)-1], append(encoded, 0), codec.Encode(1)} {
		_, err := codec.Decode[record](input)
		require.ErrorContains(t, err, "decode codec_test.record")
	}
}

func TestEncodePanicsOnUnsupportedType(t *testing.T) {
	require.Panics(t, func() { codec.Encode(func() {}) })
}
