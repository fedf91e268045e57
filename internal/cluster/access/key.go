// Package access defines the access keys of customers, stores them in the root tablet and caches them on gateways.
//
// A request passes two checks. The S3 layer compares the route's rights with the key's grants for the bucket and the
// object key. The object layer compares the key's customer with the owner in the bucket record whose ID it then uses,
// so a cached record of a deleted bucket never gives access to its successor.
package access

import (
	"context"
	"crypto/rand"
	"maps"
	"regexp"
	"sync/atomic"
	"time"

	"restripe/internal/base/codec"
	"restripe/internal/base/errkind"
	"restripe/internal/base/keyring"
)

const (
	// FirstCustomer owns the key that a new cluster has.
	FirstCustomer = "default"
)

// ErrForeignBucket means that a bucket belongs to another customer.
const ErrForeignBucket errkind.Kind = "bucket of another customer"

// Key is an S3 access key. A revoked key keeps its record, without the secret, so that gateways learn of the
// revocation.
type Key struct {
	AccessKey string `cbor:"1,keyasint"`
	SecretKey string `cbor:"2,keyasint,omitempty"`
	Customer  string `cbor:"3,keyasint"`
	// Grants apply only to buckets that Customer owns.
	Grants    Grants    `cbor:"250,keyasint"`
	CreatedAt time.Time `cbor:"5,keyasint"`
	IsRevoked bool      `cbor:"6,keyasint,omitempty"`
	// ExpiresAt is zero for a key that does not expire.
	ExpiresAt time.Time `cbor:"251,keyasint,omitzero"`
	// SealedSecret replaces SecretKey in the records of a cluster with a master key. A Vault opens it.
	SealedSecret *keyring.SealedText `cbor:"260,keyasint,omitempty"`
	// SecretDigest lets a repeated initialization compare the first key's sealed secret.
	SecretDigest []byte `cbor:"261,keyasint,omitempty"`
	// Limits is the record of Customer, if that has a limit or is suspended. Only a Cache sets it.
	Limits Customer `cbor:"-"`
}

// UnmarshalCBOR also reads the keys of records format 3, which keep what they could do.
func (key *Key) UnmarshalCBOR(data []byte) error {
	type keyFields Key
	decoded, err := codec.Decode[struct {
		keyFields
		FormerGrants Grants `cbor:"4,keyasint"`
	}](data)
	*key = Key(decoded.keyFields)
	if decoded.FormerGrants != nil {
		key.Grants = Grants{}
	}
	for bucket, rights := range decoded.FormerGrants {
		key.Grants[bucket] = rights.addFormerlyImplied()
	}
	return err
}

// IsExpiredAt takes a cluster time.
func (key Key) IsExpiredAt(now time.Time) bool {
	return !key.ExpiresAt.IsZero() && !now.Before(key.ExpiresAt)
}

var (
	accessKeyPattern = regexp.MustCompile(`^[A-Za-z0-9._@+-]{3,128}$`)
	secretKeyPattern = regexp.MustCompile(`^[!-~]{8,128}$`)
)

// ValidateKeyPair refuses an access key that a signature cannot carry, and a secret that is short or was pasted
// wrongly.
func ValidateKeyPair(accessKey, secretKey string) error {
	if !accessKeyPattern.MatchString(accessKey) {
		return errkind.Invalid.Errorf("the access key must have 3 to 128 letters, digits or characters of ._@+-")
	}
	if !secretKeyPattern.MatchString(secretKey) {
		return errkind.Invalid.Errorf("the secret key must have 8 to 128 printable ASCII characters, without spaces")
	}
	return nil
}

// GenerateKeyPair returns a random access key and secret key.
func GenerateKeyPair() (accessKey, secretKey string) {
	return rand.Text()[:20], (rand.Text() + rand.Text())[:40]
}

// NewKey returns a key with one grant. The root assigns CreatedAt when it stores the key.
func NewKey(accessKey, secretKey, customer string, grant Grant) Key {
	return Key{
		AccessKey: accessKey, SecretKey: secretKey, Customer: customer,
		Grants: Grants{grant.getScope(): grant.Rights},
	}
}

// HasSameAccess reports whether two states of a key allow the same requests.
func (key Key) HasSameAccess(other Key) bool {
	return maps.Equal(key.Grants, other.Grants) && key.Limits.IsSuspended == other.Limits.IsSuspended
}

type customerKey struct{}

// WithCustomer returns a context whose requests act for customer.
func WithCustomer(ctx context.Context, customer string) context.Context {
	return context.WithValue(ctx, customerKey{}, customer)
}

// GetCustomer returns the customer of ctx. Without one it returns "", which owns no bucket of any key.
func GetCustomer(ctx context.Context) string {
	customer, _ := ctx.Value(customerKey{}).(string)
	return customer
}

// BucketClaim is the bucket that a request names. It is confirmed once the request has found that its customer owns it.
type BucketClaim struct {
	name        string
	isConfirmed atomic.Bool
}

type bucketClaimKey struct{}

// WithBucketClaim returns a context in which ConfirmBucket confirms the claim to the bucket name.
func WithBucketClaim(ctx context.Context, name string) (context.Context, *BucketClaim) {
	claim := &BucketClaim{name: name}
	return context.WithValue(ctx, bucketClaimKey{}, claim), claim
}

// ConfirmBucket records that the customer of ctx owns the bucket name.
func ConfirmBucket(ctx context.Context, name string) {
	if claim, exists := ctx.Value(bucketClaimKey{}).(*BucketClaim); exists && claim.name == name {
		claim.isConfirmed.Store(true)
	}
}

// IsConfirmed is false for a nil claim.
func (claim *BucketClaim) IsConfirmed() bool { return claim != nil && claim.isConfirmed.Load() }
