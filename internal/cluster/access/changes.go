package access

import (
	"bytes"
	"math"
	"slices"

	"restripe/internal/base/codec"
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

const (
	changeLogLength = 1024
	// pageBytes is the size of the records after which a reply or a transaction takes no further one.
	pageBytes = 1 << 20
)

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

// ChangePageRequest selects the records that were written after a version, from the tablet key Start on.
type ChangePageRequest struct {
	AfterVersion uint64
	Start        []byte
}

// ChangePage is a part of the Changes. Next is the Start of the following page, or empty.
type ChangePage struct {
	Changes Changes
	Next    []byte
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
func ReadChanges(reader tablet.Reader, afterVersion uint64) (Changes, error) {
	return collectChanges(afterVersion, func(request ChangePageRequest) (ChangePage, error) {
		return readChangePage(reader, request)
	})
}

// collectChanges joins pages that may be read at different times. The result has the version of the first page, so
// the next call returns a record that was written behind the cursor.
func collectChanges(afterVersion uint64, getPage func(ChangePageRequest) (ChangePage, error)) (Changes, error) {
	page, err := getPage(ChangePageRequest{AfterVersion: afterVersion})
	changes := page.Changes
	for err == nil && len(page.Next) > 0 {
		page, err = getPage(ChangePageRequest{AfterVersion: afterVersion, Start: page.Next})
		changes.Keys = append(changes.Keys, page.Changes.Keys...)
		changes.Customers = append(changes.Customers, page.Changes.Customers...)
	}
	return changes, err
}

func readChangePage(reader tablet.Reader, request ChangePageRequest) (page ChangePage, err error) {
	page.Changes.Version, err = keyVersionTable.GetVersion(reader, nil)
	if err != nil || page.Changes.Version == request.AfterVersion {
		return page, err
	}
	changed, isLogSufficient, err := readChangeLog(reader, request.AfterVersion)
	if err != nil {
		return page, err
	}
	if len(request.Start) == 0 && (!isLogSufficient || changed.HasRing) {
		ring, err := getRing(reader, metadata.Empty{})
		if err != nil {
			return page, err
		}
		page.Changes.Ring = &ring
	}
	byteCount := 0
	addRecord := func(key, value []byte, _ uint64) (more bool, err error) {
		if byteCount >= pageBytes {
			page.Next = bytes.Clone(key)
			return false, nil
		}
		byteCount += len(value)
		return true, page.Changes.addRecord(key, value)
	}
	if isLogSufficient {
		err = changed.visitRecords(reader, request.Start, addRecord)
		return page, err
	}
	for _, prefix := range [][]byte{keyTable.NewKey(nil), customerTable.NewKey(nil)} {
		start, end := slices.MaxFunc([][]byte{prefix, request.Start}, bytes.Compare), table.GetPrefixEnd(prefix)
		if err == nil && len(page.Next) == 0 && bytes.Compare(start, end) < 0 {
			err = reader.Scan(start, end, addRecord)
		}
	}
	return page, err
}

// readChangeLog merges the entries after a version. isSufficient is false if the log does not reach back to it.
func readChangeLog(reader tablet.Reader, afterVersion uint64) (changed changeLogEntry, isSufficient bool, err error) {
	err = changeLogTable.Scan(reader, table.Span{}, func(row table.Row[changeLogEntry]) (bool, error) {
		isSufficient = row.Version <= afterVersion
		if !isSufficient {
			changed.AccessKeys = append(changed.AccessKeys, row.Record.AccessKeys...)
			changed.Customers = append(changed.Customers, row.Record.Customers...)
			changed.HasRing = changed.HasRing || row.Record.HasRing
		}
		return !isSufficient, nil
	})
	return changed, isSufficient, err
}

// visitRecords visits the records that entry names, in the order of their tablet keys and from start on.
func (entry changeLogEntry) visitRecords(
	reader tablet.Reader, start []byte, visit func(key, value []byte, version uint64) (more bool, err error),
) error {
	var keys [][]byte
	for _, accessKey := range entry.AccessKeys {
		keys = append(keys, keyTable.NewKey([]byte(accessKey)))
	}
	for _, name := range entry.Customers {
		keys = append(keys, customerTable.NewKey([]byte(name)))
	}
	keys = slices.DeleteFunc(keys, func(key []byte) bool { return bytes.Compare(key, start) < 0 })
	slices.SortFunc(keys, bytes.Compare)
	for _, key := range slices.CompactFunc(keys, bytes.Equal) {
		value, version, err := reader.Get(key)
		if err != nil {
			return err
		}
		if more, err := visit(key, value, version); !more || err != nil {
			return err
		}
	}
	return nil
}

// addRecord takes a record of keyTable or customerTable.
func (changes *Changes) addRecord(key, value []byte) error {
	if keyTable.HasKey(key) {
		record, err := codec.Decode[Key](value)
		changes.Keys = append(changes.Keys, record)
		return err
	}
	record, err := codec.Decode[Customer](value)
	changes.Customers = append(changes.Customers, record)
	return err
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
