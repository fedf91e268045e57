package writepath

import (
	"crypto/md5"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDigesterHashesOnlyWithoutKnownSum(t *testing.T) {
	knownSum, computedSum := md5.Sum([]byte("source")), md5.Sum([]byte("other"))
	for expected, digest := range map[[md5.Size]byte]*Digester{
		knownSum: NewDigester(knownSum[:]), computedSum: NewDigester(nil),
	} {
		digest.addBytes([]byte("other"))
		require.Equal(t, expected[:], digest.GetSum())
	}
}
