package access

import (
	"cmp"
	"context"

	"restripe/internal/base/codec"
	"restripe/internal/base/errkind"
	"restripe/internal/config"
	"restripe/internal/metadata"
	"restripe/internal/tablet"
	"restripe/internal/tablet/table"
)

// keyTable is a table of the root tablet.
const keyTable table.Table[Key] = 'K' // access key

const (
	keyLockKey = "access keys"
	// maxGrantCount bounds the size of a key's record.
	maxGrantCount = 1000
)

// Methods of the root tablet. Only GetChanges and GetChangePage return secrets.
const (
	CreateKey tablet.Method[Key, Key]          = "access.CreateKey"
	RevokeKey tablet.Method[string, Key]       = "access.RevokeKey"
	SetGrant  tablet.Method[GrantRequest, Key] = "access.SetGrant"
	// ListKeys returns the keys of a customer, or all keys for "".
	ListKeys tablet.Method[string, []Key] = "access.ListKeys"
	// ListKeyPage replaces ListKeys at release.Level5, because that reply has no bound.
	ListKeyPage tablet.Method[KeyPageRequest, KeyPage] = "access.ListKeyPage"
	// GetChanges returns the keys and customers that were written after a version.
	GetChanges tablet.Method[uint64, Changes] = "access.GetChanges"
	// GetChangePage replaces GetChanges at release.Level5, because that reply has no bound.
	GetChangePage tablet.Method[ChangePageRequest, ChangePage] = "access.GetChangePage"
)

// GrantRequest replaces one grant of a key.
type GrantRequest struct {
	AccessKey string
	Grant
}

// KeyPageRequest selects the keys of a customer, or all for "", from the access key Start on.
type KeyPageRequest struct {
	Customer, Start string
}

// KeyPage has keys without their secrets. Next is the Start of the following page, or empty.
type KeyPage struct {
	Keys []Key
	Next string
}

// RegisterHandlers makes host serve the methods of this package.
func RegisterHandlers(host *tablet.Host) {
	registerRingHandlers(host)
	handleKeyUpdate(host, CreateKey, createKey)
	handleKeyUpdate(host, RevokeKey, revokeKey)
	handleKeyUpdate(host, SetGrant, setGrant)
	ListKeys.HandleView(host, listKeys)
	ListKeyPage.HandleView(host, readKeyPage)
	GetChanges.HandleView(host, ReadChanges)
	GetChangePage.HandleView(host, readChangePage)
	handleUpdate(host, ChangeCustomer, changeCustomer)
	ResetCustomer.Handle(host, serveCustomerReset)
	GetCustomerRecord.HandleView(host, getCustomer)
}

func handleUpdate[Request, Response any](
	host *tablet.Host, method tablet.Method[Request, Response],
	update func(*tablet.Transaction, Request) (Response, error),
) {
	method.Handle(host, func(
		ctx context.Context, leader *tablet.Leader, id tablet.RequestID, request Request,
	) (Response, error) {
		return tablet.Update(ctx, leader, id, keyLockKey, func(transaction *tablet.Transaction) (Response, error) {
			return update(transaction, request)
		})
	})
}

// handleKeyUpdate stores the key that buildKey returns. The response lacks the secret, because the tablet stores it
// too.
func handleKeyUpdate[Request any](
	host *tablet.Host, method tablet.Method[Request, Key], buildKey func(*tablet.Transaction, Request) (Key, error),
) {
	handleUpdate(host, method, func(transaction *tablet.Transaction, request Request) (Key, error) {
		key, err := buildKey(transaction, request)
		if err == nil {
			err = PutKey(transaction, key)
		}
		key.removeSecret()
		return key, err
	})
}

// PutKey stores key in the root tablet, with its secret sealed. It may be called once in a transaction.
func PutKey(transaction *tablet.Transaction, key Key) error {
	ring, err := getRing(transaction, metadata.Empty{})
	if err != nil {
		return err
	}
	if key, err = key.sealSecret(ring); err != nil {
		return err
	}
	return storeChanges(transaction, Changes{Keys: []Key{key}})
}

// HasKeyPair reports whether the root tablet holds the access key of key with the same secret.
func HasKeyPair(reader tablet.Reader, key Key) (bool, error) {
	stored, exists, err := keyTable.Get(reader, []byte(key.AccessKey))
	return exists && stored.hasSecretOf(key), err
}

func getKey(reader tablet.Reader, accessKey string) (Key, error) {
	key, exists, err := keyTable.Get(reader, []byte(accessKey))
	if err == nil && !exists {
		err = newUnknownKeyError(accessKey)
	}
	return key, err
}

func newUnknownKeyError(accessKey string) error {
	return errkind.NotFound.Errorf("access key %q does not exist", accessKey)
}

func createKey(transaction *tablet.Transaction, key Key) (Key, error) {
	key.CreatedAt = transaction.GetTime()
	_, exists, err := keyTable.Get(transaction, []byte(key.AccessKey))
	if exists {
		err = errkind.Conflict.Errorf("access key %q already exists", key.AccessKey)
	}
	return key, cmp.Or(err, config.ValidateName("customer", key.Customer))
}

func revokeKey(transaction *tablet.Transaction, accessKey string) (Key, error) {
	key, err := getKey(transaction, accessKey)
	key.removeSecret()
	key.IsRevoked = true
	return key, err
}

func setGrant(transaction *tablet.Transaction, request GrantRequest) (Key, error) {
	if err := transaction.RequireUnchangedSinceCall(keyTable.NewKey([]byte(request.AccessKey))); err != nil {
		return Key{}, err
	}
	key, err := getKey(transaction, request.AccessKey)
	if err != nil {
		return key, err
	}
	if key.IsRevoked {
		return key, errkind.Conflict.Errorf("access key %q is revoked", key.AccessKey)
	}
	key.Grants[request.getScope()] = request.Rights
	if len(key.Grants) > maxGrantCount {
		return key, errkind.Invalid.Errorf("access key %q already has the maximum of %d grants", key.AccessKey,
			maxGrantCount)
	}
	return key, nil
}

func listKeys(reader tablet.Reader, customer string) ([]Key, error) {
	return CollectKeys(customer, func(request KeyPageRequest) (KeyPage, error) { return readKeyPage(reader, request) })
}

// CollectKeys joins the pages of a customer's keys, or of all keys for "".
func CollectKeys(customer string, getPage func(KeyPageRequest) (KeyPage, error)) ([]Key, error) {
	var keys []Key
	for request := (KeyPageRequest{Customer: customer}); ; {
		page, err := getPage(request)
		if err != nil {
			return nil, err
		}
		keys, request.Start = append(keys, page.Keys...), page.Next
		if page.Next == "" {
			return keys, nil
		}
	}
}

func readKeyPage(reader tablet.Reader, request KeyPageRequest) (page KeyPage, err error) {
	byteCount := 0
	err = keyTable.Scan(reader, table.Span{Start: []byte(request.Start)}, func(row table.Row[Key]) (bool, error) {
		key := row.Record
		if request.Customer != "" && key.Customer != request.Customer {
			return true, nil
		}
		if byteCount >= pageBytes {
			page.Next = string(row.Key)
			return false, nil
		}
		key.removeSecret()
		page.Keys, byteCount = append(page.Keys, key), byteCount+len(codec.Encode(key))
		return true, nil
	})
	return page, err
}
