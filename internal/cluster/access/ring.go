package access

import (
	"bytes"
	"crypto/pbkdf2"
	"crypto/sha256"
	"slices"

	"restripe/internal/base/codec"
	"restripe/internal/base/keyring"
	"restripe/internal/metadata"
	"restripe/internal/tablet"
	"restripe/internal/tablet/table"
)

// ringTable has one record in the root tablet, once the cluster has a master key.
const ringTable table.Table[keyring.Ring] = 0xd0

// erasureTable has one record once a secret has been sealed or the ring wrapped again. See GetErasureKey.
const erasureTable table.Table[metadata.Empty] = 0xd1

// GetErasureKey returns the tablet.HostOptions.ErasureKey that removes plaintext secrets, and keys that a former
// master key wraps, from the disks of the metadata servers.
func GetErasureKey() []byte { return erasureTable.NewKey(nil) }

const (
	// sealBatchSize bounds the keys that one transaction rewrites.
	sealBatchSize = 500
	// digestIterationCount slows the guessing of a first secret that an operator has chosen.
	digestIterationCount = 10_000
)

// Methods of the root tablet.
const (
	GetRing tablet.Method[metadata.Empty, keyring.Ring] = "access.GetRing"
	// ReplaceRing stores the next revision. It fails with errkind.Conflict for any other.
	ReplaceRing tablet.Method[keyring.Ring, metadata.Empty] = "access.ReplaceRing"
	// SealSecrets seals some of the secrets that precede the ring, and returns their number.
	SealSecrets tablet.Method[metadata.Empty, int] = "access.SealSecrets"
)

func registerRingHandlers(host *tablet.Host) {
	GetRing.HandleView(host, getRing)
	handleUpdate(host, ReplaceRing, replaceRing)
	handleUpdate(host, SealSecrets, sealSecrets)
}

func getRing(reader tablet.Reader, _ metadata.Empty) (keyring.Ring, error) {
	ring, _, err := ringTable.Get(reader, nil)
	return ring, err
}

// ParseRingRecord takes any record of an export of the root tablet.
func ParseRingRecord(record tablet.Record) (ring keyring.Ring, isRing bool, err error) {
	if !ringTable.HasKey(record.Key) {
		return ring, false, nil
	}
	ring, err = codec.Decode[keyring.Ring](record.Value)
	return ring, true, err
}

func replaceRing(transaction *tablet.Transaction, next keyring.Ring) (metadata.Empty, error) {
	ring, err := getRing(transaction, metadata.Empty{})
	if err == nil {
		err = ring.CheckSuccessor(next)
	}
	if err != nil {
		return metadata.Empty{}, err
	}
	// A first ring also erases the secrets of the keys that have been revoked.
	if !slices.Equal(ring.ListMasterKeys(), next.ListMasterKeys()) {
		erasureTable.Put(transaction, nil, metadata.Empty{})
	}
	return metadata.Empty{}, storeChanges(transaction, Changes{Ring: &next})
}

func sealSecrets(transaction *tablet.Transaction, _ metadata.Empty) (sealedCount int, err error) {
	ring, err := getRing(transaction, metadata.Empty{})
	if err != nil || ring.IsEmpty() {
		return 0, err
	}
	var changes Changes
	// keyLockKey orders all writers of keys, so the scan needs no conditions.
	err = keyTable.Scan(transaction.GetUnconditionalReader(), table.Span{}, func(row table.Row[Key]) (bool, error) {
		if row.Record.SecretKey == "" {
			return true, nil
		}
		key, err := row.Record.sealSecret(ring)
		changes.Keys = append(changes.Keys, key)
		return len(changes.Keys) < sealBatchSize, err
	})
	if err != nil || len(changes.Keys) == 0 {
		return 0, err
	}
	erasureTable.Put(transaction, nil, metadata.Empty{})
	return len(changes.Keys), storeChanges(transaction, changes)
}

// sealSecret returns the stored form of key.
func (key Key) sealSecret(ring keyring.Ring) (_ Key, err error) {
	if key.SecretKey != "" && !ring.IsEmpty() {
		key.SealedSecret, err = ring.SealText(key.SecretKey, key.AccessKey)
		key.SecretKey = ""
	}
	return key, err
}

func (key *Key) removeSecret() { key.SecretKey, key.SealedSecret, key.SecretDigest = "", nil, nil }

func (key Key) computeSecretDigest() ([]byte, error) {
	return pbkdf2.Key(sha256.New, key.SecretKey, []byte("restripe secret "+key.AccessKey), digestIterationCount,
		sha256.Size)
}

// PutFirstKey stores the key and the ring of a new cluster. It takes the place of PutKey in its transaction.
func PutFirstKey(transaction *tablet.Transaction, key Key, ring keyring.Ring) (err error) {
	if ring.IsEmpty() {
		return PutKey(transaction, key)
	}
	if key.SecretDigest, err = key.computeSecretDigest(); err != nil {
		return err
	}
	if key, err = key.sealSecret(ring); err != nil {
		return err
	}
	return storeChanges(transaction, Changes{Keys: []Key{key}, Ring: &ring})
}

// hasSecretOf is false for a sealed secret, unless PutFirstKey has stored it.
func (key Key) hasSecretOf(other Key) bool {
	if key.SealedSecret == nil {
		return key.SecretKey == other.SecretKey
	}
	digest, err := other.computeSecretDigest()
	return err == nil && bytes.Equal(key.SecretDigest, digest)
}
