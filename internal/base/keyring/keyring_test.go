package keyring

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/codec"
	"restripe/internal/base/datakey"
	"restripe/internal/base/errkind"
)

func TestMasterKeyFileRefusesDamage(t *testing.T) {
	path := filepath.Join(t.TempDir(), "master.key")
	keys, err := ReadMasterKeys(path)
	require.NoError(t, err)
	require.Empty(t, keys)

	expected := MasterKeys{GenerateMasterKey(), GenerateMasterKey()}
	content := string(expected.EncodeFile())
	require.NoError(t, os.WriteFile(path, []byte(strings.ReplaceAll(content, "\n", " \r\n")), 0o600))
	keys, err = ReadMasterKeys(path)
	require.NoError(t, err)
	require.Equal(t, expected, keys)

	for expectedMessage, damaged := range map[string]string{
		"has no key":                     "",
		"has no base64 key":              content[:len(content)-5],
		"does not match its fingerprint": strings.Replace(content, expected[0].String(), expected[1].String(), 1),
		"does not have the form":         strings.Replace(content, masterKeyPrefix, "restripe-master-key-2", 1),
	} {
		require.NoError(t, os.WriteFile(path, []byte(damaged), 0o600))
		_, err = ReadMasterKeys(path)
		require.ErrorContains(t, err, expectedMessage)
	}
}

func openEntries(t *testing.T, ring Ring, masters MasterKeys) (secrets []datakey.Secret) {
	for _, entry := range ring.Entries {
		secret, err := entry.OpenSecret(masters)
		require.NoError(t, err)
		require.NotContains(t, string(codec.Encode(ring)), string(secret[:]))
		secrets = append(secrets, secret)
	}
	return secrets
}

func TestRotationKeepsKeysAndRetiresTheMasterKey(t *testing.T) {
	first, second := GenerateMasterKey(), GenerateMasterKey()
	ring, err := NewRing(MasterKeys{first}).AddKey("named", MasterKeys{first, second})
	require.NoError(t, err)
	secrets := openEntries(t, ring, MasterKeys{first})

	rotated, err := ring.RotateKeys(MasterKeys{first, second})
	require.NoError(t, err)
	require.Equal(t, secrets, openEntries(t, rotated, MasterKeys{second})[:2])
	require.Equal(t, secrets, openEntries(t, ring, MasterKeys{first}), "the earlier ring is not modified")
	require.ErrorIs(t, rotated.CheckMasterKeys(MasterKeys{first}), ErrMissingMasterKey)
	for _, name := range []string{"", DefaultKeyName, "named"} {
		entry, err := rotated.GetCurrentEntry(name)
		require.NoError(t, err)
		_, isOld := ring.FindEntry(entry.ID)
		require.False(t, isOld, "key %q", name)
	}
	repeated, err := rotated.RotateKeys(MasterKeys{first, second})
	require.NoError(t, err)
	require.Equal(t, rotated, repeated)
}

func TestKeysOfALostMasterKeyReturnWithIt(t *testing.T) {
	lost, replacement := GenerateMasterKey(), GenerateMasterKey()
	ring := NewRing(MasterKeys{lost})
	secrets := openEntries(t, ring, MasterKeys{lost})
	ring, err := ring.RotateKeys(MasterKeys{replacement})
	require.NoError(t, err)
	require.Equal(t, []Fingerprint{lost.Fingerprint, replacement.Fingerprint}, ring.ListMasterKeys())
	ring, err = ring.RotateKeys(MasterKeys{lost, replacement})
	require.NoError(t, err)
	require.Equal(t, secrets, openEntries(t, ring, MasterKeys{replacement})[:1])
}

func TestSuccessorKeepsEveryKey(t *testing.T) {
	masters := MasterKeys{GenerateMasterKey()}
	ring := NewRing(masters)
	unknownDefault := datakey.Policy{Mode: datakey.ModeKMS, KeyName: "unknown"}
	require.NoError(t, ring.CheckSuccessor(Ring{Revision: 2, Entries: ring.Entries}))
	require.ErrorIs(t, ring.CheckSuccessor(ring), errkind.Conflict)
	require.ErrorIs(t, ring.CheckSuccessor(Ring{Revision: 2}), errkind.Invalid)
	require.ErrorIs(t, ring.CheckSuccessor(Ring{Revision: 2, Entries: NewRing(masters).Entries}), errkind.Invalid)
	require.ErrorIs(t, ring.CheckSuccessor(Ring{2, ring.Entries, unknownDefault}), ErrUnknownKeyName)
	require.ErrorIs(t, Ring{}.CheckSuccessor(Ring{
		Revision: 1, DefaultPolicy: datakey.Policy{Mode: datakey.ModeS3},
	}), ErrNoRing)
}

func TestSealedTextOpensOnlyWithItsKeyAndLabel(t *testing.T) {
	masters := MasterKeys{GenerateMasterKey()}
	ring := NewRing(masters)
	secret := openEntries(t, ring, masters)[0]
	sealed, err := ring.SealText("the secret", "label")
	require.NoError(t, err)
	text, err := sealed.OpenText(secret, "label")
	require.NoError(t, err)
	require.Equal(t, "the secret", text)
	_, err = sealed.OpenText(secret, "other label")
	require.ErrorIs(t, err, errkind.Corrupt)
	_, err = sealed.OpenText(datakey.GenerateSecret(), "label")
	require.ErrorIs(t, err, errkind.Corrupt)
}

// TestFormat1IsStable opens a ring and a text that the first release of the format wrote, with a key
// that protects nothing.
func TestFormat1IsStable(t *testing.T) {
	masters, err := ReadMasterKeys("testdata/test-only-master-keys.txt")
	require.NoError(t, err)
	encoded, err := os.ReadFile("testdata/ring-v1.cbor")
	require.NoError(t, err)
	stored, err := codec.Decode[struct {
		Ring   Ring
		Sealed SealedText
	}](encoded)
	require.NoError(t, err)
	text, err := stored.Sealed.OpenText(openEntries(t, stored.Ring, masters)[0], "label")
	require.NoError(t, err)
	require.Equal(t, "text", text)
}
