package customeradmin

import (
	"cmp"
	"context"
	"slices"
	"time"

	"restripe/internal/admin/adminconn"
	"restripe/internal/base/release"
	"restripe/internal/cluster/access"
)

// KeyReport describes an access key. SecretKey is set only at its creation.
type KeyReport struct {
	AccessKey string `json:"access_key"`
	SecretKey string `json:"secret_key,omitempty"`
	Customer  string `json:"customer"`
	// Grants has the keys of access.Grants, and the names of the rights.
	Grants    map[string][]string `json:"grants"`
	CreatedAt time.Time           `json:"created_at"`
	ExpiresAt time.Time           `json:"expires_at,omitzero"`
	IsRevoked bool                `json:"revoked"`
}

func newKeyReport(key access.Key) KeyReport {
	report := KeyReport{
		AccessKey: key.AccessKey, SecretKey: key.SecretKey, Customer: key.Customer, Grants: map[string][]string{},
		CreatedAt: key.CreatedAt.UTC(), ExpiresAt: key.ExpiresAt.UTC(), IsRevoked: key.IsRevoked,
	}
	for bucket, rights := range key.Grants {
		report.Grants[bucket] = rights.ListNames()
	}
	return report
}

// KeyRequest describes a new key.
type KeyRequest struct {
	AccessKey, SecretKey, Customer string
	Grant                          access.Grant
	// Lifetime is 0 for a key that does not expire.
	Lifetime time.Duration
}

// CreateKey stores a key. The report lacks its secret.
func (client *Client) CreateKey(ctx context.Context, request KeyRequest) (KeyReport, error) {
	if err := access.ValidateKeyPair(request.AccessKey, request.SecretKey); err != nil {
		return KeyReport{}, err
	}
	key := access.NewKey(request.AccessKey, request.SecretKey, request.Customer, request.Grant)
	if request.Lifetime != 0 {
		now, err := client.GetTime(ctx)
		if err != nil {
			return KeyReport{}, err
		}
		key.ExpiresAt = now.Add(request.Lifetime)
	}
	stored, err := adminconn.CallRoot(ctx, client.Conn, access.CreateKey, key)
	return newKeyReport(stored), err
}

// RevokeKey disables a key permanently.
func (client *Client) RevokeKey(ctx context.Context, accessKey string) (KeyReport, error) {
	key, err := adminconn.CallRoot(ctx, client.Conn, access.RevokeKey, accessKey)
	if err != nil {
		return KeyReport{}, err
	}
	return newKeyReport(key), client.WaitForRestrictions(ctx)
}

// SetGrant replaces the rights of a key on the bucket and prefix of grant.
func (client *Client) SetGrant(ctx context.Context, accessKey string, grant access.Grant) (KeyReport, error) {
	key, err := adminconn.CallRoot(ctx, client.Conn, access.SetGrant,
		access.GrantRequest{AccessKey: accessKey, Grant: grant})
	if err != nil {
		return KeyReport{}, err
	}
	return newKeyReport(key), client.WaitForRestrictions(ctx)
}

// ListKeys returns the keys of customer, or all keys for "", ordered by customer and creation time.
func (client *Client) ListKeys(ctx context.Context, customer string) ([]KeyReport, error) {
	keys, err := client.fetchKeys(ctx, customer)
	reports := make([]KeyReport, len(keys))
	for index, key := range keys {
		reports[index] = newKeyReport(key)
	}
	slices.SortStableFunc(reports, func(left, right KeyReport) int {
		return cmp.Or(cmp.Compare(left.Customer, right.Customer), left.CreatedAt.Compare(right.CreatedAt))
	})
	return reports, err
}

func (client *Client) fetchKeys(ctx context.Context, customer string) ([]access.Key, error) {
	clusterMap, err := client.Cluster.SyncMap(ctx)
	if err != nil {
		return nil, err
	}
	if clusterMap.FormatVersion < release.Level5 {
		return adminconn.CallRoot(ctx, client.Conn, access.ListKeys, customer)
	}
	return access.CollectKeys(customer, func(request access.KeyPageRequest) (access.KeyPage, error) {
		return adminconn.CallRoot(ctx, client.Conn, access.ListKeyPage, request)
	})
}
