package access

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"

	"restripe/internal/base/clock"
	"restripe/internal/base/datakey"
	"restripe/internal/base/errkind"
	"restripe/internal/base/keyring"
	"restripe/internal/metadata"
	"restripe/internal/rpc"
)

// SyncVault makes a gateway fetch the latest ring. It returns the master keys that the gateway's file has now.
const SyncVault rpc.Method[metadata.Empty, []keyring.Fingerprint] = "gateway.SyncVault"

// Vault is a gateway's Cache together with its master key file. It reads that file whenever it meets a key of the ring
// that it has not opened, so a new master key needs no restart.
type Vault struct {
	cache         *Cache
	masterKeyPath string
	// ringSecrets maps the ID of an entry to its datakey.Secret.
	ringSecrets sync.Map
	// secretKeys maps the ciphertext of a sealed secret to its plaintext.
	secretKeys sync.Map
	// fileFailure is the result of the last check of PollFile.
	fileFailure atomic.Pointer[error]
	// isLocked means that CheckMasterKey has failed in that check too.
	isLocked atomic.Bool
}

// NewVault does not read the file, so a missing or damaged one stops no other role of the node.
func NewVault(cache *Cache, masterKeyPath string) *Vault {
	return &Vault{cache: cache, masterKeyPath: masterKeyPath}
}

// RegisterHandlers makes server answer SyncVault.
func (vault *Vault) RegisterHandlers(server *rpc.Server) {
	SyncVault.Handle(server, func(ctx context.Context, _ metadata.Empty) ([]keyring.Fingerprint, error) {
		masters, err := keyring.ReadMasterKeys(vault.masterKeyPath)
		return masters.ListFingerprints(), errors.Join(err, vault.cache.syncKeys(ctx))
	})
}

// PollFile checks the master key file until ctx ends. A gateway keeps the keys that it has opened, so the loss of the
// file would otherwise show only at its next start.
func (vault *Vault) PollFile(ctx context.Context) {
	clock.RunPeriodically(ctx, "open the cluster's encryption keys", pollInterval, func(context.Context) error {
		err := vault.getRing().CheckMasterKeyFile(vault.masterKeyPath)
		vault.isLocked.Store(vault.CheckMasterKey() != nil)
		vault.fileFailure.Store(&err)
		return err
	})
}

// GetFileFailure returns "" unless the last check of PollFile has failed. It accepts a nil vault.
func (vault *Vault) GetFileFailure() string {
	if vault == nil {
		return ""
	}
	if err := vault.fileFailure.Load(); err != nil && *err != nil {
		return (*err).Error()
	}
	return ""
}

// IsLocked reports whether CheckMasterKey has failed in the last check of PollFile. It accepts a nil vault.
func (vault *Vault) IsLocked() bool { return vault != nil && vault.isLocked.Load() }

func (vault *Vault) getRing() keyring.Ring {
	vault.cache.mutex.RLock()
	defer vault.cache.mutex.RUnlock()
	return vault.cache.replica.Ring
}

// openEntry fails with errkind.Unavailable, because another gateway may have the master key.
func (vault *Vault) openEntry(entry keyring.Entry) (datakey.Secret, error) {
	if secret, isOpen := vault.ringSecrets.Load(entry.ID); isOpen {
		return secret.(datakey.Secret), nil
	}
	masters, err := keyring.ReadMasterKeys(vault.masterKeyPath)
	if err != nil {
		return datakey.Secret{}, errkind.Unavailable.Errorf("the gateway cannot use its master keys: %w", err)
	}
	secret, err := entry.OpenSecret(masters)
	if errors.Is(err, keyring.ErrMissingMasterKey) {
		return secret, errkind.Unavailable.Errorf("the gateway lacks master key %s", entry.MasterKey)
	} else if err == nil {
		vault.ringSecrets.Store(entry.ID, secret)
	}
	return secret, err
}

// getRingSecret asks the root for an entry that another gateway has seen first.
func (vault *Vault) getRingSecret(ctx context.Context, id uint32) (datakey.Secret, error) {
	if secret, isOpen := vault.ringSecrets.Load(id); isOpen {
		return secret.(datakey.Secret), nil
	}
	entry, exists := vault.getRing().FindEntry(id)
	if !exists {
		if err := vault.cache.syncKeys(ctx); err != nil {
			return datakey.Secret{}, err
		}
		entry, exists = vault.getRing().FindEntry(id)
	}
	if !exists {
		return datakey.Secret{}, errkind.Corrupt.Errorf("the cluster has no encryption key version %d", id)
	}
	return vault.openEntry(entry)
}

// CheckMasterKey fails if the cluster has a ring whose current key this gateway cannot open. It makes no call.
func (vault *Vault) CheckMasterKey() error {
	entry, err := vault.getRing().GetCurrentEntry(keyring.DefaultKeyName)
	if errors.Is(err, keyring.ErrNoRing) {
		return nil
	} else if err == nil {
		_, err = vault.openEntry(entry)
	}
	return err
}

// GetKey is that of the Cache, with SecretKey set.
func (vault *Vault) GetKey(ctx context.Context, accessKey string) (Key, error) {
	key, err := vault.cache.GetKey(ctx, accessKey)
	if err != nil {
		return key, err
	}
	return vault.openSecretKey(ctx, key)
}

// FetchKey is that of the Cache, with SecretKey set.
func (vault *Vault) FetchKey(ctx context.Context, accessKey string) (Key, error) {
	key, err := vault.cache.FetchKey(ctx, accessKey)
	if err != nil {
		return key, err
	}
	return vault.openSecretKey(ctx, key)
}

func (vault *Vault) openSecretKey(ctx context.Context, key Key) (Key, error) {
	sealed := key.SealedSecret
	if sealed == nil {
		return key, nil
	}
	if secretKey, isOpen := vault.secretKeys.Load(string(sealed.Ciphertext)); isOpen {
		key.SecretKey = secretKey.(string)
		return key, nil
	}
	secret, err := vault.getRingSecret(ctx, sealed.KeyID)
	if err != nil {
		return Key{}, err
	}
	if key.SecretKey, err = sealed.OpenText(secret, key.AccessKey); err != nil {
		return Key{}, err
	}
	vault.secretKeys.Store(string(sealed.Ciphertext), key.SecretKey)
	return key, nil
}

// GetDefaultPolicy returns the cluster's default encryption.
func (vault *Vault) GetDefaultPolicy() datakey.Policy { return vault.getRing().DefaultPolicy }

// CreateDataKey returns a new key in datakey.ModeS3 or ModeKMS. It fails with keyring.ErrNoRing or ErrUnknownKeyName.
func (vault *Vault) CreateDataKey(ctx context.Context, policy datakey.Policy) (*datakey.Key, error) {
	entry, err := vault.getRing().GetCurrentEntry(policy.KeyName)
	if err != nil {
		if err := vault.cache.syncKeys(ctx); err != nil {
			return nil, err
		}
		entry, err = vault.getRing().GetCurrentEntry(policy.KeyName)
	}
	if err != nil {
		return nil, err
	}
	secret, err := vault.openEntry(entry)
	if err != nil {
		return nil, err
	}
	return datakey.GenerateKey(policy, entry.ID, secret), nil
}

// OpenDataKey opens the envelope of a result of CreateDataKey.
func (vault *Vault) OpenDataKey(ctx context.Context, envelope *datakey.Envelope) (*datakey.Key, error) {
	secret, err := vault.getRingSecret(ctx, envelope.KeyID)
	if err != nil {
		return nil, err
	}
	return envelope.OpenKey(secret)
}
