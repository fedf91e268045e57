package access

import (
	"math"
	"slices"

	"restripe/internal/base/keyring"
	"restripe/internal/metadata"
	"restripe/internal/tablet"
	"restripe/internal/tablet/table"
)

// Tables of the root tablet.
const (
	// keyVersionTable's single record is rewritten with each change to keyTable or customerTable.
	keyVersionTable table.Table[changeCounter] = 'L'
	// changeLogTable names the records that the latest changeLogLength changes have written.
	changeLogTable table.Table[changeLogEntry] = 0xc4 // inverted number of the change
)

const changeLogLength = 1024

type changeCounter struct {
	ChangeCount uint64 `cbor:"1,keyasint,omitempty"`
}

type changeLogEntry struct {
	AccessKeys []string `cbor:"1,keyasint,omitempty"`
	Customers  []string `cbor:"2,keyasint,omitempty"`
	HasRing    bool     `cbor:"260,keyasint,omitempty"`
}

// Changes brings a Replica to Version.
type Changes struct {
	Version   uint64
	Keys      []Key
	Customers []Customer
	// Ring is nil if it has not changed.
	Ring *keyring.Ring `cbor:",omitempty"`
}

func newChangeLogKey(number uint64) []byte { return table.AppendInteger(nil, math.MaxUint64-number) }

// storeChanges may be called once in a transaction. It ignores changes.Version.
func storeChanges(transaction *tablet.Transaction, changes Changes) error {
	counter, _, err := keyVersionTable.Get(transaction, nil)
	if err != nil {
		return err
	}
	if err := logRestrictions(transaction, changes); err != nil {
		return err
	}
	var entry changeLogEntry
	for _, key := range changes.Keys {
		keyTable.Put(transaction, []byte(key.AccessKey), key)
		entry.AccessKeys = append(entry.AccessKeys, key.AccessKey)
	}
	for _, customer := range changes.Customers {
		customerTable.Put(transaction, []byte(customer.Name), customer)
		entry.Customers = append(entry.Customers, customer.Name)
	}
	if changes.Ring != nil {
		ringTable.Put(transaction, nil, *changes.Ring)
		entry.HasRing = true
	}
	counter.ChangeCount++
	keyVersionTable.Put(transaction, nil, counter)
	changeLogTable.Put(transaction, newChangeLogKey(counter.ChangeCount), entry)
	if counter.ChangeCount > changeLogLength {
		changeLogTable.Delete(transaction, newChangeLogKey(counter.ChangeCount-changeLogLength))
	}
	return nil
}

// ReadChanges returns the records that were written after a version. It reads all records only if the log does not
// reach back to that version.
func ReadChanges(reader tablet.Reader, afterVersion uint64) (changes Changes, err error) {
	changes.Version, err = keyVersionTable.GetVersion(reader, nil)
	if err != nil || changes.Version == afterVersion {
		return changes, err
	}
	var changed changeLogEntry
	isLogSufficient := false
	err = changeLogTable.Scan(reader, table.Span{}, func(row table.Row[changeLogEntry]) (bool, error) {
		isLogSufficient = row.Version <= afterVersion
		if !isLogSufficient {
			changed.AccessKeys = append(changed.AccessKeys, row.Record.AccessKeys...)
			changed.Customers = append(changed.Customers, row.Record.Customers...)
			changed.HasRing = changed.HasRing || row.Record.HasRing
		}
		return !isLogSufficient, nil
	})
	if err != nil {
		return changes, err
	}
	if !isLogSufficient || changed.HasRing {
		ring, err := getRing(reader, metadata.Empty{})
		if err != nil {
			return changes, err
		}
		changes.Ring = &ring
	}
	if !isLogSufficient {
		if changes.Keys, err = scanRecords(reader, keyTable); err == nil {
			changes.Customers, err = scanRecords(reader, customerTable)
		}
		return changes, err
	}
	if changes.Keys, err = getRecords(reader, keyTable, changed.AccessKeys); err == nil {
		changes.Customers, err = getRecords(reader, customerTable, changed.Customers)
	}
	return changes, err
}

func scanRecords[Record any](reader tablet.Reader, source table.Table[Record]) (records []Record, err error) {
	err = source.Scan(reader, table.Span{}, func(row table.Row[Record]) (bool, error) {
		records = append(records, row.Record)
		return true, nil
	})
	return records, err
}

func getRecords[Record any](reader tablet.Reader, source table.Table[Record], names []string) ([]Record, error) {
	var records []Record
	slices.Sort(names)
	for _, name := range slices.Compact(names) {
		record, _, err := source.Get(reader, []byte(name))
		if err != nil {
			return nil, err
		}
		records = append(records, record)
	}
	return records, nil
}

// Replica is a copy of the keys that are not revoked, and of the customers that are not IsDefault. The zero value is
// empty. It is not safe for concurrent use.
type Replica struct {
	Version   uint64
	Keys      map[string]Key
	Customers map[string]Customer
	Ring      keyring.Ring
}

// ApplyChanges takes the result of ReadChanges for the replica's Version.
func (replica *Replica) ApplyChanges(changes Changes) {
	if replica.Keys == nil {
		replica.Keys, replica.Customers = map[string]Key{}, map[string]Customer{}
	}
	for _, key := range changes.Keys {
		replica.Keys[key.AccessKey] = key
		if key.IsRevoked {
			delete(replica.Keys, key.AccessKey)
		}
	}
	for _, customer := range changes.Customers {
		replica.Customers[customer.Name] = customer
		if customer.IsDefault() {
			delete(replica.Customers, customer.Name)
		}
	}
	if changes.Ring != nil {
		replica.Ring = *changes.Ring
	}
	replica.Version = changes.Version
}
