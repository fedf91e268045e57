// Package keyring holds the keys above the data keys.
//
//	master key, in a file outside the cluster's data ── wraps ──▶ the keys of the ring, in the root tablet
//	key of the ring ── wraps ──▶ data keys, and seals the S3 secrets
//
// A rotation wraps the ring's keys again, and so touches no object. A key never leaves the ring.
package keyring

import (
	"encoding/base64"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"

	"restripe/internal/base/datakey"
	"restripe/internal/base/errkind"
	"restripe/internal/base/statefile"
)

// masterKeyPrefix starts the line of a key, and numbers its format.
const masterKeyPrefix = "restripe-master-key-1"

const masterKeyFileHeader = `# Master keys of a restripe cluster, the newest last.
# Encrypted objects and all S3 secrets are lost without this file. Keep a copy outside the cluster.
`

// Fingerprint identifies a master key, and is not secret.
type Fingerprint string

// MasterKey wraps the keys of a ring.
type MasterKey struct {
	Fingerprint Fingerprint
	secret      datakey.Secret
}

// GenerateMasterKey returns a random key.
func GenerateMasterKey() MasterKey { return newMasterKey(datakey.GenerateSecret()) }

func newMasterKey(secret datakey.Secret) MasterKey {
	digest := secret.DeriveSecret("fingerprint")
	return MasterKey{Fingerprint: Fingerprint(hex.EncodeToString(digest[:8])), secret: secret}
}

// String omits the secret.
func (key MasterKey) String() string { return string(key.Fingerprint) }

// MasterKeys are the keys of a file, the newest last.
type MasterKeys []MasterKey

// ReadMasterKeys returns no keys if path does not exist.
func ReadMasterKeys(path string) (MasterKeys, error) {
	content, err := statefile.ReadText(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, fmt.Errorf("read the master key file: %w", err)
	}
	var keys MasterKeys
	for index, line := range strings.Split(string(content), "\n") {
		fields := strings.Fields(line)
		if len(fields) == 0 || strings.HasPrefix(fields[0], "#") {
			continue
		}
		key, err := parseMasterKey(fields)
		if err != nil {
			return nil, errkind.Invalid.Errorf("line %d of master key file %s %w", index+1, path, err)
		}
		keys = append(keys, key)
	}
	if len(keys) == 0 {
		return nil, errkind.Invalid.Errorf("master key file %s has no key", path)
	}
	return keys, nil
}

// parseMasterKey returns errors that quote nothing of the line.
func parseMasterKey(fields []string) (MasterKey, error) {
	if len(fields) != 3 || fields[0] != masterKeyPrefix {
		return MasterKey{}, fmt.Errorf("does not have the form %q", masterKeyPrefix+" FINGERPRINT KEY")
	}
	secret, err := base64.StdEncoding.DecodeString(fields[2])
	if err != nil || len(secret) != datakey.SecretSize {
		return MasterKey{}, fmt.Errorf("has no base64 key of %d bytes", datakey.SecretSize)
	}
	key := newMasterKey(datakey.Secret(secret))
	if string(key.Fingerprint) != fields[1] {
		return MasterKey{}, errors.New("is damaged: the key does not match its fingerprint")
	}
	return key, nil
}

// EncodeFile returns the content that ReadMasterKeys reads.
func (keys MasterKeys) EncodeFile() []byte {
	content := []byte(masterKeyFileHeader)
	for _, key := range keys {
		content = key.AppendLine(content)
	}
	return content
}

// AppendLine appends the line of key to the content of a file.
func (key MasterKey) AppendLine(content []byte) []byte {
	return fmt.Appendln(content, masterKeyPrefix, key.Fingerprint, base64.StdEncoding.EncodeToString(key.secret[:]))
}

// ListFingerprints keeps the order of keys.
func (keys MasterKeys) ListFingerprints() []Fingerprint {
	fingerprints := make([]Fingerprint, len(keys))
	for index, key := range keys {
		fingerprints[index] = key.Fingerprint
	}
	return fingerprints
}

// HasKey reports whether one of keys has the fingerprint.
func (keys MasterKeys) HasKey(fingerprint Fingerprint) bool {
	return slices.Contains(keys.ListFingerprints(), fingerprint)
}

// GetNewest requires that keys is not empty.
func (keys MasterKeys) GetNewest() MasterKey { return keys[len(keys)-1] }
