// Package datakey encrypts the bytes of objects.
//
//	key of the ring, or of an SSE-C request ── wraps ──▶ data key, random for each version or upload
//	data key ── HKDF, with the IDs of the content and the body ──▶ body key
//	body key ── AES-256-GCM, with the offset in the body as the nonce ──▶ segments
//
// A body is the payload of one request, and gets a new ID in every attempt. No key is therefore used twice with one
// nonce, also if a part is retried or replaced.
package datakey

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
	"fmt"

	"restripe/internal/base/errkind"
)

// ErrWrongKey means that a wrapped key is damaged, or was wrapped with another key.
const ErrWrongKey errkind.Kind = "wrong key"

const (
	// formatVersion covers the envelope, the derivation of keys and the segments.
	formatVersion = 1
	// SecretSize is the number of bytes of every key.
	SecretSize = 32
	saltSize   = 16
	nonceSize  = 12
)

// Secret is a 256-bit key.
type Secret [SecretSize]byte

// GenerateSecret returns a random key.
func GenerateSecret() (secret Secret) {
	_, _ = rand.Read(secret[:])
	return secret
}

// Format keeps the key out of logs and error messages.
func (Secret) Format(state fmt.State, _ rune) { _, _ = state.Write([]byte("[secret]")) }

// DeriveSecret returns an independent key for each purpose. No purpose may be a prefix of another.
func (secret Secret) DeriveSecret(purpose string) Secret {
	return Secret(requireResult(hkdf.Expand(sha256.New, secret[:], purpose, SecretSize)))
}

func (secret Secret) newAEAD() cipher.AEAD {
	return requireResult(cipher.NewGCM(requireResult(aes.NewCipher(secret[:]))))
}

// requireResult takes the result of a function that fails only for a wrong key size.
func requireResult[Result any](result Result, err error) Result {
	if err != nil {
		panic(err)
	}
	return result
}

// WrapSecret encrypts inner, and binds it to label. Each call uses a key of its own, derived from a random salt,
// because random nonces would limit a key to 2^32 calls.
func (secret Secret) WrapSecret(inner Secret, label string) []byte {
	salt := make([]byte, saltSize, saltSize+SecretSize+tagSize)
	_, _ = rand.Read(salt)
	return secret.newWrappingAEAD(salt).Seal(salt, make([]byte, nonceSize), inner[:], []byte(label))
}

// UnwrapSecret reverses WrapSecret, or fails with ErrWrongKey.
func (secret Secret) UnwrapSecret(wrapped []byte, label string) (Secret, error) {
	if len(wrapped) != saltSize+SecretSize+tagSize {
		return Secret{}, ErrWrongKey.Errorf("the wrapped key has an invalid length of %d bytes", len(wrapped))
	}
	aead := secret.newWrappingAEAD(wrapped[:saltSize])
	inner, err := aead.Open(nil, make([]byte, nonceSize), wrapped[saltSize:], []byte(label))
	if err != nil {
		return Secret{}, ErrWrongKey.Errorf("the wrapped key is damaged, or was wrapped with another key")
	}
	return Secret(inner), nil
}

func (secret Secret) newWrappingAEAD(salt []byte) cipher.AEAD {
	return secret.DeriveSecret("wrap" + string(salt)).newAEAD()
}

// Mode is a kind of server-side encryption.
type Mode uint8

// The modes.
const (
	Unencrypted Mode = iota
	// ModeS3 uses the ring's default key.
	ModeS3
	// ModeKMS uses a named key of the ring.
	ModeKMS
	// ModeCustomer uses a key that comes with each request, and is never stored.
	ModeCustomer
)

// Policy selects the encryption of a write. The zero value selects none.
type Policy struct {
	Mode Mode `cbor:"1,keyasint,omitempty"`
	// KeyName may be set in ModeKMS. It is empty for the ring's default key.
	KeyName string `cbor:"2,keyasint,omitempty"`
}

// Envelope is the stored form of a data key.
type Envelope struct {
	_             struct{} `cbor:",toarray"`
	FormatVersion uint8
	Mode          Mode
	KeyName       string
	// KeyID selects the key of the ring. It is 0 in ModeCustomer.
	KeyID      uint32
	WrappedKey []byte
}

// GetPolicy accepts nil, which stands for an unencrypted object.
func (envelope *Envelope) GetPolicy() Policy {
	if envelope == nil {
		return Policy{}
	}
	return Policy{Mode: envelope.Mode, KeyName: envelope.KeyName}
}

func (envelope *Envelope) getLabel() string {
	return fmt.Sprintf("data key %d %d %d %s", envelope.FormatVersion, envelope.Mode, envelope.KeyID, envelope.KeyName)
}

// OpenKey returns the data key, or fails with ErrWrongKey.
func (envelope *Envelope) OpenKey(wrappingKey Secret) (*Key, error) {
	if envelope.FormatVersion != formatVersion {
		return nil, errkind.Corrupt.Errorf("the object has encryption format %d, and this binary reads format %d",
			envelope.FormatVersion, formatVersion)
	}
	secret, err := wrappingKey.UnwrapSecret(envelope.WrappedKey, envelope.getLabel())
	if err != nil {
		return nil, err
	}
	return &Key{envelope: envelope, secret: secret}, nil
}

// Key is the data key of one version or multipart upload.
type Key struct {
	envelope *Envelope
	secret   Secret
}

// GenerateKey returns a random data key. keyID identifies wrappingKey in the ring.
func GenerateKey(policy Policy, keyID uint32, wrappingKey Secret) *Key {
	envelope := &Envelope{FormatVersion: formatVersion, Mode: policy.Mode, KeyName: policy.KeyName, KeyID: keyID}
	key := &Key{envelope: envelope, secret: GenerateSecret()}
	envelope.WrappedKey = wrappingKey.WrapSecret(key.secret, envelope.getLabel())
	return key
}

// GetEnvelope returns nil for a nil key.
func (key *Key) GetEnvelope() *Envelope {
	if key == nil {
		return nil
	}
	return key.envelope
}

// ComputeETag returns the MD5 digest of a body, or in ModeCustomer a keyed hash of it: a listing needs no key, and
// must not confirm a guess of the content. It accepts a nil key.
func (key *Key) ComputeETag(md5Digest []byte) []byte {
	if key.GetEnvelope().GetPolicy().Mode != ModeCustomer {
		return md5Digest
	}
	keyed := key.secret.DeriveSecret("etag" + string(md5Digest))
	return keyed[:len(md5Digest)]
}
