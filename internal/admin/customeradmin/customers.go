package customeradmin

import (
	"context"
	"math/rand/v2"
	"time"

	"restripe/internal/admin/adminconn"
	"restripe/internal/base/release"
	"restripe/internal/cluster/access"
	"restripe/internal/cluster/usage"
)

// quotaMeasurementTimeout bounds the measurement that follows a new quota.
const quotaMeasurementTimeout = 3 * time.Second

// CustomerLimits has 0 for each limit that is not set.
type CustomerLimits struct {
	IsSuspended       bool  `json:"suspended"`
	QuotaBytes        int64 `json:"quota_bytes"`
	RequestsPerSecond int64 `json:"request_rate"`
	BytesPerSecond    int64 `json:"bandwidth_bytes_per_second"`
}

func newCustomerLimits(customer access.Customer) CustomerLimits {
	return CustomerLimits{
		customer.IsSuspended,
		customer.QuotaBytes,
		customer.RequestsPerSecond,
		customer.BytesPerSecond,
	}
}

// CustomerReport describes a customer.
type CustomerReport struct {
	Name string `json:"name"`
	CustomerLimits
}

// GetCustomer returns the limits of a customer.
func (client *Client) GetCustomer(ctx context.Context, name string) (CustomerReport, error) {
	customer, err := adminconn.CallRoot(ctx, client.Conn, access.GetCustomerRecord, name)
	return CustomerReport{name, newCustomerLimits(customer)}, err
}

// ChangeCustomer changes the limits or the suspension of a customer.
func (client *Client) ChangeCustomer(ctx context.Context, change access.CustomerChange) (CustomerReport, error) {
	if change.IsSuspended != nil && *change.IsSuspended {
		clusterMap, err := client.Cluster.SyncMap(ctx)
		if err != nil {
			return CustomerReport{}, err
		}
		if clusterMap.FormatVersion >= release.Level5 {
			change.SuspensionID = rand.Uint64()
		}
	}
	customer, err := adminconn.CallRoot(ctx, client.Conn, access.ChangeCustomer, change)
	if err == nil && change.IsSuspended != nil {
		err = client.WaitForRestrictions(ctx)
	}
	if err == nil && change.QuotaBytes != nil {
		ctx, cancel := context.WithTimeout(ctx, quotaMeasurementTimeout)
		defer cancel()
		// If this fails, the next periodic measurement compares the quota with the usage.
		_, _ = adminconn.CallRoot(ctx, client.Conn, usage.GetStorage, usage.StorageRequest{Customer: change.Name})
	}
	return CustomerReport{change.Name, newCustomerLimits(customer)}, err
}
