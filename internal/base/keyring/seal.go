package keyring

import (
	"crypto/ecdh"
	"crypto/hpke"

	"restripe/internal/base/datakey"
	"restripe/internal/base/errkind"
)

// SealedText is a short text, encrypted with HPKE (RFC 9180). Sealing takes only a public key, so the root tablet
// seals the S3 secrets although no metadata server has the master key.
type SealedText struct {
	KeyID      uint32 `cbor:"1,keyasint"`
	Ciphertext []byte `cbor:"2,keyasint"`
}

// sealInfoPrefix numbers the format.
const sealInfoPrefix = "restripe sealed text 1 "

func derivePrivateKey(secret datakey.Secret) hpke.PrivateKey {
	seed := secret.DeriveSecret("seal")
	key, err := hpke.DHKEM(ecdh.X25519()).DeriveKeyPair(seed[:])
	if err != nil {
		panic(err)
	}
	return key
}

// SealText binds text to label.
func (ring Ring) SealText(text, label string) (*SealedText, error) {
	entry, err := ring.GetCurrentEntry(DefaultKeyName)
	if err != nil {
		return nil, err
	}
	publicKey, err := hpke.DHKEM(ecdh.X25519()).NewPublicKey(entry.PublicKey)
	if err != nil {
		return nil, err
	}
	ciphertext, err := hpke.Seal(publicKey, hpke.HKDFSHA256(), hpke.AES256GCM(), []byte(sealInfoPrefix+label),
		[]byte(text))
	return &SealedText{KeyID: entry.ID, Ciphertext: ciphertext}, err
}

// OpenText takes the secret of entry KeyID.
func (sealed *SealedText) OpenText(secret datakey.Secret, label string) (string, error) {
	info := []byte(sealInfoPrefix + label)
	text, err := hpke.Open(derivePrivateKey(secret), hpke.HKDFSHA256(), hpke.AES256GCM(), info, sealed.Ciphertext)
	if err != nil {
		return "", errkind.Corrupt.Errorf("the encrypted secret of %q is damaged", label)
	}
	return string(text), nil
}
