package checksum

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func computeValue(algorithmName string, data []byte) string {
	hash := NewHash(algorithmName)
	hash.Write(data)
	return EncodeSum(hash)
}

func TestCheckValues(t *testing.T) {
	for name, expected := range map[string]string{
		"CRC32": "y/Q5Jg==", "CRC32C": "4waSgw==", "CRC64NVME": "rosUhgp5mIg=",
		"SHA1": "98O8HYCOBHMq32eZZczDTKeuNEE=", "SHA256": "FeKw08M4keuw8e9gnsQZQgwg4yDOlMZfvIwzEkSOsiU=",
		"MD5":    "JfnnlDI7RTiF9RgfG2JNCw==",
		"SHA512": "2eZ2LdHI6vbWGzxhkvxAjU1tXxF20MKRabwk5xw/J0rSf81YEbMT1oH35V7ALXPUmclUVba1u1A6z1dPuo/+hQ==",
		// The AWS Common Runtime has computed these.
		"XXHASH64": "jLhB20DmroM=", "XXHASH3": "ctyxi2ehff8=", "XXHASH128": "MxGUd+3l3NXpcWQnaB1YYA==",
	} {
		assert.Equal(t, expected, computeValue(name, []byte("123456789")), name)
	}
}

func TestCombinedChecksums(t *testing.T) {
	data := make([]byte, 200_000)
	_, _ = rand.NewChaCha8([32]byte{1}).Read(data)
	for _, name := range Algorithms {
		combiner := NewCombiner(name)
		var digests []byte
		for _, content := range [][]byte{data[:131_071], data[131_071:131_072], nil, data[131_072:]} {
			hash := NewHash(name)
			hash.Write(content)
			digests = hash.Sum(digests)
			require.NoError(t, combiner.AddPart(EncodeSum(hash), int64(len(content))))
		}
		assert.Error(t, combiner.AddPart("AA==", 1), name)
		assert.Equal(t, computeValue(name, digests)+"-4", combiner.GetComposite(), name)
		if IsCRC(name) {
			assert.Equal(t, computeValue(name, data), combiner.GetFullObject(), name)
		}
	}
}
