package keyring

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"

	"restripe/internal/base/datakey"
	"restripe/internal/base/errkind"
)

// Error kinds of a ring.
const (
	ErrMissingMasterKey errkind.Kind = "missing master key"
	ErrUnknownKeyName   errkind.Kind = "unknown encryption key"
	// ErrNoRing means that the cluster has no master key.
	ErrNoRing errkind.Kind = "no key ring"
)

const (
	// DefaultKeyName serves SSE-S3, SSE-KMS without a key ID, and the S3 secrets.
	DefaultKeyName = "default"
	// maxEntryCount bounds the size of a ring, which is one record.
	maxEntryCount  = 8192
	recoveryAdvice = "take the file from your copy, or from the host of a gateway"
)

// Entry is one version of a named key.
type Entry struct {
	// ID is random, so that a restored cluster does not issue it again. It is never 0.
	ID         uint32      `cbor:"1,keyasint"`
	Name       string      `cbor:"2,keyasint"`
	MasterKey  Fingerprint `cbor:"3,keyasint"`
	WrappedKey []byte      `cbor:"4,keyasint"`
	// PublicKey seals S3 secrets. Only the versions of DefaultKeyName have one.
	PublicKey []byte `cbor:"5,keyasint,omitempty"`
}

func (entry Entry) getLabel() string { return fmt.Sprintf("ring key %d %s", entry.ID, entry.Name) }

func (entry Entry) wrapSecret(master MasterKey, secret datakey.Secret) Entry {
	entry.MasterKey, entry.WrappedKey = master.Fingerprint, master.secret.WrapSecret(secret, entry.getLabel())
	return entry
}

// OpenSecret fails with ErrMissingMasterKey unless masters has the key that wraps entry.
func (entry Entry) OpenSecret(masters MasterKeys) (datakey.Secret, error) {
	index := slices.Index(masters.ListFingerprints(), entry.MasterKey)
	if index < 0 {
		return datakey.Secret{}, ErrMissingMasterKey.Errorf("master key %s is missing", entry.MasterKey)
	}
	secret, err := masters[index].secret.UnwrapSecret(entry.WrappedKey, entry.getLabel())
	if err != nil {
		return secret, errkind.Corrupt.Errorf("version %d of encryption key %q is damaged", entry.ID, entry.Name)
	}
	return secret, nil
}

// Ring holds the keys of a cluster. The zero value is that of a cluster without a master key.
// Its methods do not modify it.
type Ring struct {
	// Revision counts the changes.
	Revision uint64 `cbor:"1,keyasint,omitempty"`
	// Entries is in the order of creation. The last one of each name encrypts new data.
	Entries []Entry `cbor:"2,keyasint,omitempty"`
	// DefaultPolicy applies to a write for which neither the request nor the bucket selects an encryption.
	DefaultPolicy datakey.Policy `cbor:"3,keyasint,omitzero"`
}

// NewRing returns the ring of a new cluster. It is empty without masters.
func NewRing(masters MasterKeys) Ring {
	if len(masters) == 0 {
		return Ring{}
	}
	return Ring{Revision: 1}.appendEntry(DefaultKeyName, masters.GetNewest())
}

// IsEmpty reports whether the cluster has no master key.
func (ring Ring) IsEmpty() bool { return len(ring.Entries) == 0 }

// GetMasterKey returns the master key of the newest entry, or "" for an empty ring.
func (ring Ring) GetMasterKey() Fingerprint {
	if ring.IsEmpty() {
		return ""
	}
	return ring.Entries[len(ring.Entries)-1].MasterKey
}

// ListMasterKeys returns the master keys that wrap an entry. There are several only after one has been lost.
func (ring Ring) ListMasterKeys() (fingerprints []Fingerprint) {
	for _, entry := range ring.Entries {
		if !slices.Contains(fingerprints, entry.MasterKey) {
			fingerprints = append(fingerprints, entry.MasterKey)
		}
	}
	return fingerprints
}

// ListNames returns the names of the keys in ascending order.
func (ring Ring) ListNames() (names []string) {
	for _, entry := range ring.Entries {
		names = append(names, entry.Name)
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// GetCurrentEntry returns the newest version of a key. The empty name stands for DefaultKeyName.
func (ring Ring) GetCurrentEntry(name string) (Entry, error) {
	if ring.IsEmpty() {
		return Entry{}, ErrNoRing.Errorf("the cluster has no master key: its operator must add one")
	}
	for _, entry := range slices.Backward(ring.Entries) {
		if entry.Name == name || name == "" && entry.Name == DefaultKeyName {
			return entry, nil
		}
	}
	return Entry{}, ErrUnknownKeyName.Errorf("encryption key %q does not exist", name)
}

// FindEntry returns the entry with an ID.
func (ring Ring) FindEntry(id uint32) (entry Entry, exists bool) {
	index := slices.IndexFunc(ring.Entries, func(entry Entry) bool { return entry.ID == id })
	if index < 0 {
		return Entry{}, false
	}
	return ring.Entries[index], true
}

func (ring Ring) appendEntry(name string, master MasterKey) Ring {
	entry, secret := Entry{Name: name}, datakey.GenerateSecret()
	for isTaken := true; isTaken; _, isTaken = ring.FindEntry(entry.ID) {
		entry.ID = 1 + rand.Uint32N(math.MaxUint32)
	}
	if name == DefaultKeyName {
		entry.PublicKey = derivePrivateKey(secret).PublicKey().Bytes()
	}
	ring.Entries = append(slices.Clip(ring.Entries), entry.wrapSecret(master, secret))
	return ring
}

// AddKey returns the ring with a new named key, which the ring's master key wraps.
func (ring Ring) AddKey(name string, masters MasterKeys) (Ring, error) {
	if _, err := ring.GetCurrentEntry(DefaultKeyName); err != nil {
		return ring, err
	}
	index := slices.Index(masters.ListFingerprints(), ring.GetMasterKey())
	switch {
	case index < 0:
		return ring, ErrMissingMasterKey.Errorf("master key %s is missing", ring.GetMasterKey())
	case slices.Contains(ring.ListNames(), name):
		return ring, errkind.Conflict.Errorf("encryption key %q already exists", name)
	case len(ring.Entries) >= maxEntryCount:
		return ring, errkind.Invalid.Errorf("the cluster already has the maximum of %d key versions", maxEntryCount)
	}
	return ring.appendEntry(name, masters[index]), nil
}

// RotateKeys wraps the entries with the newest of masters. If that is not yet the ring's master key, each name also
// gets a new version, so that the former master key and an old copy of the ring open no later data.
// An entry whose master key is missing stays as it is, in case that key is found.
func (ring Ring) RotateKeys(masters MasterKeys) (Ring, error) {
	master := masters.GetNewest()
	rotated := ring
	rotated.Entries = slices.Clone(ring.Entries)
	for index, entry := range ring.Entries {
		if entry.MasterKey == master.Fingerprint || !masters.HasKey(entry.MasterKey) {
			continue
		}
		secret, err := entry.OpenSecret(masters)
		if err != nil {
			return ring, err
		}
		rotated.Entries[index] = entry.wrapSecret(master, secret)
	}
	if ring.GetMasterKey() == master.Fingerprint {
		return rotated, nil
	}
	rotated = rotated.appendEntry(DefaultKeyName, master)
	for _, name := range ring.ListNames() {
		if name != DefaultKeyName && len(rotated.Entries) < maxEntryCount {
			rotated = rotated.appendEntry(name, master)
		}
	}
	return rotated, nil
}

// CheckMasterKeyFile fails unless the file at path has the ring's master key. An empty ring needs no file.
func (ring Ring) CheckMasterKeyFile(path string) error {
	if ring.IsEmpty() {
		return nil
	}
	masters, err := ReadMasterKeys(path)
	switch {
	case err != nil:
		return err
	case len(masters) == 0:
		return ErrMissingMasterKey.Errorf("master key %s is needed, and %s does not exist: %s", ring.GetMasterKey(),
			path, recoveryAdvice)
	case !masters.HasKey(ring.GetMasterKey()):
		return ErrMissingMasterKey.Errorf("master key %s is needed, and %s lacks it: %s", ring.GetMasterKey(), path,
			recoveryAdvice)
	}
	_, err = ring.Entries[len(ring.Entries)-1].OpenSecret(masters)
	return err
}

// CheckMasterKeys fails unless masters opens every entry.
func (ring Ring) CheckMasterKeys(masters MasterKeys) error {
	for _, entry := range ring.Entries {
		if _, err := entry.OpenSecret(masters); err != nil {
			return err
		}
	}
	return nil
}

// CheckSuccessor fails unless next may replace ring: it must be the next revision, and keep every key.
func (ring Ring) CheckSuccessor(next Ring) error {
	if next.Revision != ring.Revision+1 {
		return errkind.Conflict.Errorf("another request has changed the encryption keys")
	}
	for index, entry := range ring.Entries {
		if index >= len(next.Entries) || next.Entries[index].getLabel() != entry.getLabel() {
			return errkind.Invalid.Errorf("the change would remove version %d of encryption key %q", entry.ID,
				entry.Name)
		}
	}
	if next.DefaultPolicy.Mode == datakey.Unencrypted {
		return nil
	}
	_, err := next.GetCurrentEntry(next.DefaultPolicy.KeyName)
	return err
}
