package server

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/errkind"
	"restripe/internal/base/topology"
)

func TestRootFileRefusesCorruptionAndUnknownFormats(t *testing.T) {
	content := rootFileContent{FormatVersion: rootFormatVersion, Witnesses: []topology.Peer{{ID: 1, Address: "a:1"}}}
	encoded := encodeRootFile(content)
	decoded, err := decodeRootFile(encoded)
	require.NoError(t, err)
	require.Equal(t, content.Witnesses, decoded.Witnesses)
	for offset := range encoded {
		flipped := bytes.Clone(encoded)
		flipped[offset] ^= 1
		for _, damaged := range [][]byte{flipped, encoded[:offset]} {
			_, err = decodeRootFile(damaged)
			require.ErrorIs(t, err, errkind.Corrupt)
		}
	}
	_, err = decodeRootFile(encodeRootFile(rootFileContent{FormatVersion: 2}))
	require.ErrorContains(t, err, "has format 2")
}
