package statefile_test

import (
	"bytes"
	"encoding/json"
	"io/fs"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"restripe/internal/base/errkind"
	"restripe/internal/base/statefile"
)

type counter struct {
	Value int `json:"value"`
}

var counterFormat = statefile.Format[counter]{
	FileName: "counter.json",
	Version:  3,
	DecodeReleased: func(_ int, content []byte) (counter, error) {
		var decoded counter
		err := json.Unmarshal(content, &decoded)
		return decoded, err
	},
}

func TestDecodeNeverReturnsAnotherStateAfterABitFlip(t *testing.T) {
	content, err := counterFormat.Encode(counter{Value: 1234})
	require.NoError(t, err)
	for bitIndex := range 8 * len(content) {
		damaged := bytes.Clone(content)
		damaged[bitIndex/8] ^= 1 << (bitIndex % 8)
		if decoded, err := counterFormat.Decode(damaged); err == nil {
			require.Equal(t, counter{Value: 1234}, decoded, "%s", damaged)
		}
	}
}

func TestDecodeDistinguishesFormats(t *testing.T) {
	decoded, err := counterFormat.Decode([]byte(`{"format_version":1,"value":7}`))
	require.NoError(t, err)
	require.Equal(t, counter{Value: 7}, decoded)

	for expected, format := range map[error]statefile.Format[counter]{
		statefile.ErrUnknownFormat: {FileName: counterFormat.FileName, Version: 4},
		errkind.Corrupt:            {FileName: "other.json", Version: counterFormat.Version},
	} {
		content, err := format.Encode(counter{})
		require.NoError(t, err)
		_, err = counterFormat.Decode(content)
		require.ErrorIs(t, err, expected)
	}
	_, err = counterFormat.Load(vfs.NewMem(), "/node")
	require.ErrorIs(t, err, fs.ErrNotExist)
}

func TestSaveIsAtomicAndDurableAtEveryFailedOperation(t *testing.T) {
	for failureIndex := int32(0); ; failureIndex++ {
		memory := vfs.NewCrashableMem()
		require.NoError(t, memory.MkdirAll("/node", 0o700))
		require.NoError(t, counterFormat.Save(memory, "/node", counter{Value: 1}))
		failing := errorfs.Wrap(memory, errorfs.ErrInjected.If(errorfs.OnIndex(failureIndex)))
		saveErr := counterFormat.Save(failing, "/node", counter{Value: 2})
		loaded, err := counterFormat.Load(memory.CrashClone(vfs.CrashCloneCfg{}), "/node")
		require.NoError(t, err)
		if saveErr == nil {
			require.Equal(t, 2, loaded.Value)
			require.Positive(t, failureIndex)
			return
		}
		require.Contains(t, []int{1, 2}, loaded.Value)
	}
}
