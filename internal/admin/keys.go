package admin

import (
	"cmp"
	"context"
	"slices"
	"time"

	"restripe/internal/cluster/access"
)

// KeyReport describes an access key. SecretKey is set only at its creation.
type KeyReport struct {
	AccessKey string `json:"access_key"`
	SecretKey string `json:"secret_key,omitempty"`
	Customer  string `json:"customer"`
	// Grants maps a bucket name, or access.AllBuckets, to the names of rights.
	Grants    map[string][]string `json:"grants"`
	CreatedAt time.Time           `json:"created_at"`
	IsRevoked bool                `json:"revoked"`
}

func newKeyReport(key access.Key) KeyReport {
	report := KeyReport{
		AccessKey: key.AccessKey, SecretKey: key.SecretKey, Customer: key.Customer, Grants: map[string][]string{},
		CreatedAt: key.CreatedAt.UTC(), IsRevoked: key.IsRevoked,
	}
	for bucket, rights := range key.Grants {
		report.Grants[bucket] = rights.ListNames()
	}
	return report
}

// CreateKey generates and stores a key of customer.
func (client *Client) CreateKey(ctx context.Context, customer string, grant access.Grant) (KeyReport, error) {
	accessKey, secretKey := access.GenerateKeyPair()
	key := access.NewKey(accessKey, secretKey, customer, grant)
	stored, err := callRoot(ctx, client, access.CreateKey, key)
	key.CreatedAt = stored.CreatedAt
	return newKeyReport(key), err
}

// RevokeKey disables a key permanently.
func (client *Client) RevokeKey(ctx context.Context, accessKey string) (KeyReport, error) {
	key, err := callRoot(ctx, client, access.RevokeKey, accessKey)
	return newKeyReport(key), err
}

// SetGrant replaces the rights of a key on grant.Bucket.
func (client *Client) SetGrant(ctx context.Context, accessKey string, grant access.Grant) (KeyReport, error) {
	key, err := callRoot(ctx, client, access.SetGrant, access.GrantRequest{AccessKey: accessKey, Grant: grant})
	return newKeyReport(key), err
}

// ListKeys returns the keys of customer, or all keys for "", ordered by customer and creation time.
func (client *Client) ListKeys(ctx context.Context, customer string) ([]KeyReport, error) {
	keys, err := callRoot(ctx, client, access.ListKeys, customer)
	reports := make([]KeyReport, len(keys))
	for index, key := range keys {
		reports[index] = newKeyReport(key)
	}
	slices.SortStableFunc(reports, func(left, right KeyReport) int {
		return cmp.Or(cmp.Compare(left.Customer, right.Customer), left.CreatedAt.Compare(right.CreatedAt))
	})
	return reports, err
}
