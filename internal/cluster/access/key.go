// Package access defines the access keys of customers, stores them in the root tablet and caches them on gateways.
//
// A request passes two checks. The S3 layer compares the route's rights with the key's grant for the bucket's name.
// The object layer compares the key's customer with the owner in the bucket record whose ID it then uses, so a
// cached record of a deleted bucket never gives access to its successor.
package access

import (
	"context"
	"crypto/rand"
	"maps"
	"time"

	"restripe/internal/base/errkind"
)

const (
	// AllBuckets is the bucket name of the grant that applies to the buckets without a grant of their own.
	AllBuckets = "*"
	// FirstCustomer owns the key that a new cluster has.
	FirstCustomer = "default"
)

// ErrForeignBucket means that a bucket belongs to another customer.
const ErrForeignBucket errkind.Kind = "bucket of another customer"

// Key is an S3 access key. A revoked key keeps its record, without the secret, so that gateways learn of the revocation.
type Key struct {
	AccessKey string `cbor:"1,keyasint"`
	SecretKey string `cbor:"2,keyasint,omitempty"`
	Customer  string `cbor:"3,keyasint"`
	// Grants maps a bucket name, or AllBuckets, to rights. They apply only to buckets that Customer owns.
	Grants    map[string]Rights `cbor:"4,keyasint"`
	CreatedAt time.Time         `cbor:"5,keyasint"`
	IsRevoked bool              `cbor:"6,keyasint,omitempty"`
	// Limits is the record of Customer, if that has a limit or is suspended. Only a Cache sets it.
	Limits Customer `cbor:"-"`
}

// Grant gives Rights on Bucket, which is a name or AllBuckets.
type Grant struct {
	Bucket string
	Rights Rights
}

// GenerateKeyPair returns a random access key and secret key.
func GenerateKeyPair() (accessKey, secretKey string) {
	return rand.Text()[:20], (rand.Text() + rand.Text())[:40]
}

// NewKey returns a key with one grant. The root assigns CreatedAt when it stores the key.
func NewKey(accessKey, secretKey, customer string, grant Grant) Key {
	return Key{
		AccessKey: accessKey, SecretKey: secretKey, Customer: customer,
		Grants: map[string]Rights{grant.Bucket: grant.Rights},
	}
}

// GetRights returns the key's rights on a bucket, provided that its customer owns the bucket.
func (key Key) GetRights(bucket string) Rights {
	if rights, exists := key.Grants[bucket]; exists {
		return rights
	}
	return key.Grants[AllBuckets]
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
