package access

import (
	"maps"
	"strings"

	"restripe/internal/base/keyring"
	"restripe/internal/cluster"
	"restripe/internal/metadata"
	"restripe/internal/tablet"
	"restripe/internal/tablet/table"
)

// restrictionTable has one record in the root tablet. The map copies it, and every node stores that copy.
const restrictionTable table.Table[cluster.RestrictionLog] = 0xd7

// ReadRestrictions returns the log of the root tablet.
func ReadRestrictions(reader tablet.Reader) (cluster.RestrictionLog, error) {
	log, _, err := restrictionTable.Get(reader, nil)
	return log, err
}

// ParseRestrictionRecord takes any record of an export of the root tablet.
func ParseRestrictionRecord(record tablet.Record) (log cluster.RestrictionLog, isLog bool, err error) {
	row, isLog, err := restrictionTable.ParseRecord(record)
	return row.Record, isLog, err
}

// logRestrictions compares changes with the stored records, so it must precede their writes.
func logRestrictions(transaction *tablet.Transaction, changes Changes) error {
	stored, err := ReadRestrictions(transaction)
	if err != nil {
		return err
	}
	log := stored
	for _, key := range changes.Keys {
		switch former, _, err := keyTable.Get(transaction, []byte(key.AccessKey)); {
		case err != nil:
			return err
		case key.IsRevoked && !former.IsRevoked:
			log = log.RemoveEntry(cluster.RightsReduction, key.AccessKey).AddEntry(cluster.KeyRevocation, key.AccessKey)
		case key.Grants.lacksRightsOf(former.Grants):
			log = log.AddEntry(cluster.RightsReduction, key.AccessKey)
		}
	}
	for _, customer := range changes.Customers {
		switch former, _, err := customerTable.Get(transaction, []byte(customer.Name)); {
		case err != nil:
			return err
		case customer.IsSuspended && !former.IsSuspended:
			log = log.AddEntry(cluster.CustomerSuspension, customer.Name)
		case !customer.IsSuspended && former.IsSuspended:
			log = log.RemoveEntry(cluster.CustomerSuspension, customer.Name)
		}
	}
	if changes.Ring != nil {
		switch former, err := getRing(transaction, metadata.Empty{}); {
		case err != nil:
			return err
		case former.GetMasterKey() != changes.Ring.GetMasterKey():
			log = log.AddEntry(cluster.MasterKeyActivation, string(changes.Ring.GetMasterKey()))
		}
	}
	if log.ChangeCount != stored.ChangeCount {
		restrictionTable.Put(transaction, nil, log)
	}
	return nil
}

// lacksRightsOf reports whether former allows a request that grants refuses. Rights change only at the prefix of a
// grant, and only in the bucket of one that differs.
func (grants Grants) lacksRightsOf(former Grants) bool {
	scopes := Grants{}
	maps.Copy(scopes, former)
	maps.Copy(scopes, grants)
	changedBuckets := map[string]bool{}
	for scope := range scopes {
		formerRights, wasGranted := former[scope]
		if rights, isGranted := grants[scope]; rights != formerRights || isGranted != wasGranted {
			bucket, _, _ := strings.Cut(scope, "/")
			changedBuckets[bucket] = true
		}
	}
	for bucket := range changedBuckets {
		for scope := range scopes {
			_, prefix, _ := strings.Cut(scope, "/")
			if former.GetRights(bucket, prefix)&^grants.GetRights(bucket, prefix) != 0 {
				return true
			}
		}
	}
	return false
}

// RepeatRestrictions applies the entries of log that the restored records of the root lack. The log has no grants, so a
// key whose rights have been reduced loses all of them. ring is nil unless the master key has changed.
func RepeatRestrictions(transaction *tablet.Transaction, log cluster.RestrictionLog, ring *keyring.Ring) error {
	restored, err := ReadRestrictions(transaction)
	if err != nil || log.ChangeCount <= restored.ChangeCount {
		return err
	}
	changes := Changes{Ring: ring}
	entries, _ := log.ListEntriesAfter(restored)
	for _, entry := range entries {
		if err := changes.addRestriction(transaction, entry); err != nil {
			return err
		}
	}
	if err := storeChanges(transaction, changes); err != nil {
		return err
	}
	erasureTable.Put(transaction, nil, metadata.Empty{})
	restrictionTable.Put(transaction, nil, log)
	return nil
}

func (changes *Changes) addRestriction(reader tablet.Reader, entry cluster.Restriction) error {
	switch entry.Kind {
	case cluster.KeyRevocation, cluster.RightsReduction:
		key, exists, err := keyTable.Get(reader, []byte(entry.Subject))
		if err != nil || !exists {
			return err
		}
		if entry.Kind == cluster.KeyRevocation {
			key.removeSecret()
			key.IsRevoked = true
		} else {
			key.Grants = Grants{}
		}
		changes.Keys = append(changes.Keys, key)
	case cluster.CustomerSuspension:
		customer, _, err := customerTable.Get(reader, []byte(entry.Subject))
		if err != nil {
			return err
		}
		customer.Name, customer.IsSuspended = entry.Subject, true
		changes.Customers = append(changes.Customers, customer)
	case cluster.MasterKeyActivation:
		// Only the administrator's machine has the master keys, and it has rotated the ring.
	}
	return nil
}
