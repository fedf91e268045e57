package access

import (
	"bytes"
	"cmp"
	"context"

	"restripe/internal/base/codec"
	"restripe/internal/base/errkind"
	"restripe/internal/config"
	"restripe/internal/tablet"
	"restripe/internal/tablet/table"
)

// customerTable lacks a customer that has never been changed.
const customerTable table.Table[Customer] = 0xc3 // name

// MaxRemainingBytes is the size of the largest write. It caps Customer.RemainingBytes, which therefore changes only for
// a customer near its quota.
const MaxRemainingBytes = 5 << 30

// A quota admits one metadata record per quotaBytesPerRecord, and at least minQuotaRecordCount. Only a customer whose
// objects are smaller on average reaches that before its bytes.
const (
	quotaBytesPerRecord = 4 << 10
	minQuotaRecordCount = 1000
)

// ErrQuotaExceeded means that a write does not fit into its customer's quota.
const ErrQuotaExceeded errkind.Kind = "quota exceeded"

// Methods of the root tablet.
const (
	ChangeCustomer tablet.Method[CustomerChange, Customer] = "access.ChangeCustomer"
	// GetCustomerRecord fails with errkind.NotFound for a name that has neither a record nor a key.
	GetCustomerRecord tablet.Method[string, Customer] = "access.GetCustomer"
	// ResetCustomer revokes all keys of a suspended customer, and removes its limits and its suspension.
	ResetCustomer tablet.Method[string, Customer] = "access.ResetCustomer"
)

// Customer holds the limits of the keys of one customer. A limit of 0 is none.
type Customer struct {
	Name        string `cbor:"1,keyasint"`
	IsSuspended bool   `cbor:"2,keyasint,omitempty"`
	QuotaBytes  int64  `cbor:"3,keyasint,omitempty"`
	// RemainingBytes is what the latest measurement has left of QuotaBytes, from 0 to MaxRemainingBytes.
	RemainingBytes    int64 `cbor:"4,keyasint,omitempty"`
	RequestsPerSecond int64 `cbor:"5,keyasint,omitempty"`
	BytesPerSecond    int64 `cbor:"6,keyasint,omitempty"`
	// SuspensionID differs for each suspension that began at release.Level5. It is 0 otherwise.
	SuspensionID uint64 `cbor:"7,keyasint,omitempty"`
	// HasMaxRecords means that the latest measurement has reached GetMaxRecordCount. It needs release.Level5.
	HasMaxRecords bool `cbor:"8,keyasint,omitempty"`
}

// IsDefault reports whether the customer has no limit and is not suspended.
func (customer Customer) IsDefault() bool { return customer == Customer{Name: customer.Name} }

// GetRemainingBytes returns the RemainingBytes that follow from usedBytes.
func (customer Customer) GetRemainingBytes(usedBytes int64) int64 {
	return min(max(customer.QuotaBytes-usedBytes, 0), MaxRemainingBytes)
}

// GetMaxRecordCount returns the number of versions, delete markers, uploads and parts that QuotaBytes admits.
func (customer Customer) GetMaxRecordCount() int64 {
	return max(customer.QuotaBytes/quotaBytesPerRecord, minQuotaRecordCount)
}

// CheckQuota refuses a write of byteCount bytes that does not fit, and any write once the quota is used up.
func (customer Customer) CheckQuota(byteCount int64) error {
	if customer.HasMaxRecords {
		return ErrQuotaExceeded.Errorf("customer %q has the %d versions, delete markers, uploads and parts that its "+
			"quota of %d bytes admits", customer.Name, customer.GetMaxRecordCount(), customer.QuotaBytes)
	}
	if customer.QuotaBytes == 0 || customer.RemainingBytes >= max(byteCount, 1) {
		return nil
	}
	return ErrQuotaExceeded.Errorf("customer %q has %d bytes left of its quota of %d bytes, and the write has %d",
		customer.Name, customer.RemainingBytes, customer.QuotaBytes, byteCount)
}

// CustomerChange sets the fields of a Customer that are not nil.
type CustomerChange struct {
	Name                                          string
	IsSuspended                                   *bool
	QuotaBytes, RequestsPerSecond, BytesPerSecond *int64
	// SuspensionID is stored if this change suspends the customer. It needs release.Level5.
	SuspensionID uint64 `cbor:",omitempty"`
}

func getCustomer(reader tablet.Reader, name string) (Customer, error) {
	customer, exists, err := customerTable.Get(reader, []byte(name))
	if exists || err != nil {
		return customer, err
	}
	keys, err := listKeys(reader, name)
	if err == nil && (len(keys) == 0 || name == "") {
		err = errkind.NotFound.Errorf("customer %q does not exist", name)
	}
	return Customer{Name: name}, err
}

// changeCustomer creates a customer only to set its limits, so that a misspelled suspension fails.
func changeCustomer(transaction *tablet.Transaction, change CustomerChange) (Customer, error) {
	if err := config.ValidateName("customer", change.Name); err != nil {
		return Customer{}, err
	}
	if err := transaction.RequireUnchangedSinceCall(customerTable.NewKey([]byte(change.Name))); err != nil {
		return Customer{}, err
	}
	customer, _, err := customerTable.Get(transaction, []byte(change.Name))
	if err == nil && change.IsSuspended != nil {
		customer, err = getCustomer(transaction, change.Name)
	}
	if err != nil {
		return customer, err
	}
	if change.QuotaBytes != nil && *change.QuotaBytes != customer.QuotaBytes {
		customer.QuotaBytes = *change.QuotaBytes
		customer.RemainingBytes, customer.HasMaxRecords = customer.GetRemainingBytes(0), false
	}
	customer.Name = change.Name
	if change.IsSuspended != nil && *change.IsSuspended != customer.IsSuspended {
		customer.IsSuspended, customer.SuspensionID = *change.IsSuspended, 0
		if customer.IsSuspended {
			customer.SuspensionID = change.SuspensionID
		}
	}
	customer.RequestsPerSecond = *cmp.Or(change.RequestsPerSecond, &customer.RequestsPerSecond)
	customer.BytesPerSecond = *cmp.Or(change.BytesPerSecond, &customer.BytesPerSecond)
	if min(customer.QuotaBytes, customer.RequestsPerSecond, customer.BytesPerSecond) < 0 {
		return customer, errkind.Invalid.Errorf("a limit of customer %q is negative", change.Name)
	}
	return customer, storeChanges(transaction, Changes{Customers: []Customer{customer}})
}

// RequireSuspension is the precondition of every step of a purge.
func (customer Customer) RequireSuspension() error {
	if customer.IsSuspended {
		return nil
	}
	return errkind.Conflict.Errorf("customer %q is not suspended: run restripe customer suspend first", customer.Name)
}

// serveCustomerReset first revokes the keys that exceed one transaction. Those steps have the conditions of
// resetCustomer, and leave its refusal to it.
func serveCustomerReset(ctx context.Context, leader *tablet.Leader, id tablet.RequestID, name string) (Customer, error) {
	for start := []byte{}; start != nil; {
		var next []byte
		err := tablet.UpdateLocally(ctx, leader, keyLockKey, func(transaction *tablet.Transaction) (err error) {
			next, err = revokeFullPage(transaction, id, name, start)
			return err
		})
		if err != nil {
			return Customer{}, err
		}
		start = next
	}
	return tablet.Update(ctx, leader, id, keyLockKey, func(transaction *tablet.Transaction) (Customer, error) {
		return resetCustomer(transaction, name)
	})
}

// revokeFullPage returns nil, and changes nothing, at the last page or if the customer has changed since the call id.
func revokeFullPage(transaction *tablet.Transaction, id tablet.RequestID, name string, start []byte) ([]byte, error) {
	version, err := customerTable.GetVersion(transaction, []byte(name))
	if err != nil || version > id.BaseIndex {
		return nil, err
	}
	customer, _, err := customerTable.Get(transaction, []byte(name))
	if err != nil || !customer.IsSuspended {
		return nil, err
	}
	keys, next, err := listRevocations(transaction, name, start)
	if err != nil || next == nil {
		return nil, err
	}
	return next, storeChanges(transaction, Changes{Keys: keys})
}

// listRevocations returns a page of the customer's valid keys from start on, as revoked. next is nil after the last.
func listRevocations(reader tablet.Reader, name string, start []byte) (keys []Key, next []byte, err error) {
	byteCount := 0
	err = keyTable.Scan(reader, table.Span{Start: start}, func(row table.Row[Key]) (bool, error) {
		key := row.Record
		if key.Customer != name || key.IsRevoked {
			return true, nil
		}
		if byteCount >= pageBytes {
			next = bytes.Clone(row.Key)
			return false, nil
		}
		key.removeSecret()
		key.IsRevoked = true
		keys, byteCount = append(keys, key), byteCount+len(codec.Encode(key))
		return true, nil
	})
	return keys, next, err
}

func resetCustomer(transaction *tablet.Transaction, name string) (Customer, error) {
	if err := transaction.RequireUnchangedSinceCall(customerTable.NewKey([]byte(name))); err != nil {
		return Customer{}, err
	}
	customer, err := getCustomer(transaction, name)
	if err := cmp.Or(err, customer.RequireSuspension()); err != nil {
		return customer, err
	}
	keys, next, err := listRevocations(transaction, name, nil)
	if err != nil {
		return customer, err
	}
	if next != nil {
		return customer, errkind.Conflict.Errorf("customer %q got new keys during its purge: repeat the command", name)
	}
	customer = Customer{Name: name}
	return customer, storeChanges(transaction, Changes{Keys: keys, Customers: []Customer{customer}})
}

// StoreRemainingBytes stores that field and HasMaxRecords of measured, except for a customer whose quota has changed meanwhile.
func StoreRemainingBytes(ctx context.Context, leader *tablet.Leader, measured []Customer) error {
	return tablet.UpdateLocally(ctx, leader, keyLockKey, func(transaction *tablet.Transaction) error {
		var changes Changes
		for _, measurement := range measured {
			customer, _, err := customerTable.Get(transaction, []byte(measurement.Name))
			if err != nil {
				return err
			}
			if customer.QuotaBytes == measurement.QuotaBytes {
				customer.RemainingBytes, customer.HasMaxRecords = measurement.RemainingBytes, measurement.HasMaxRecords
				changes.Customers = append(changes.Customers, customer)
			}
		}
		return storeChanges(transaction, changes)
	})
}
