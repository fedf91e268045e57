package access

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/codec"
	"restripe/internal/base/errkind"
	"restripe/internal/tablet"
	"restripe/internal/tablet/tablettest"
)

// storeFixture is a tablet with the tables of the root.
type storeFixture struct {
	t      *testing.T
	leader *tablet.Leader
}

func newStoreFixture(t *testing.T) storeFixture {
	t.Parallel()
	return storeFixture{t, tablettest.StartLeader(t)}
}

func runUpdate[Request, Response any](
	f storeFixture, update func(*tablet.Transaction, Request) (Response, error), request Request,
) (Response, error) {
	run := func(transaction *tablet.Transaction) (Response, error) { return update(transaction, request) }
	return tablet.Update(f.t.Context(), f.leader, tablet.RequestID{}, "", run)
}

func (f storeFixture) putKey(key Key) {
	update := func(transaction *tablet.Transaction) error { return PutKey(transaction, key) }
	require.NoError(f.t, tablet.UpdateLocally(f.t.Context(), f.leader, "", update))
}

// syncReplica returns the number of records that the replica has needed.
func (f storeFixture) syncReplica(replica *Replica) int {
	changes, err := tablet.View(f.t.Context(), f.leader, func(reader tablet.Reader) (Changes, error) {
		return ReadChanges(reader, replica.Version)
	})
	require.NoError(f.t, err)
	replica.ApplyChanges(changes)
	return len(changes.Keys) + len(changes.Customers)
}

func TestReplicaReadsOnlyTheChanges(t *testing.T) {
	f := newStoreFixture(t)
	var current, late Replica
	f.putKey(Key{AccessKey: "first"})
	f.syncReplica(&late)
	f.putKey(Key{AccessKey: "first", IsRevoked: true})
	for index := range changeLogLength {
		f.putKey(Key{AccessKey: fmt.Sprint(index % 10)})
	}
	require.Equal(t, 11, f.syncReplica(&current))
	require.Zero(t, f.syncReplica(&current))

	f.putKey(Key{AccessKey: "1", Customer: "alice"})
	f.putKey(Key{AccessKey: "1", IsRevoked: true})
	_, err := runUpdate(f, changeCustomer, CustomerChange{Name: "alice", QuotaBytes: new(int64(5))})
	require.NoError(t, err)
	require.Equal(t, 2, f.syncReplica(&current))
	require.Len(t, current.Keys, 9)
	require.Equal(t, map[string]Customer{"alice": {Name: "alice", QuotaBytes: 5, RemainingBytes: 5}}, current.Customers)

	// The revocation of the first key has left the log.
	f.syncReplica(&late)
	require.Equal(t, current, late)
}

func TestChangesOfACustomer(t *testing.T) {
	f := newStoreFixture(t)
	suspension := CustomerChange{Name: "alice", IsSuspended: new(true)}
	_, err := runUpdate(f, changeCustomer, suspension)
	require.ErrorIs(t, err, errkind.NotFound)
	f.putKey(Key{AccessKey: "alice", SecretKey: "secret", Customer: "alice"})
	f.putKey(Key{AccessKey: "bob", SecretKey: "secret", Customer: "bob"})
	_, err = runUpdate(f, resetCustomer, "alice")
	require.ErrorIs(t, err, errkind.Conflict)

	_, err = runUpdate(f, changeCustomer, CustomerChange{Name: "alice", QuotaBytes: new(int64(100))})
	require.NoError(t, err)
	require.NoError(t,
		StoreRemainingBytes(t.Context(), f.leader, []Customer{{Name: "alice", QuotaBytes: 100, RemainingBytes: 7}}))
	require.NoError(t, StoreRemainingBytes(t.Context(), f.leader, []Customer{{Name: "alice", QuotaBytes: 50}}))
	customer, err := runUpdate(f, changeCustomer, suspension)
	require.NoError(t, err)
	require.Equal(t, Customer{Name: "alice", IsSuspended: true, QuotaBytes: 100, RemainingBytes: 7}, customer)

	var replica Replica
	f.syncReplica(&replica)
	_, err = runUpdate(f, resetCustomer, "alice")
	require.NoError(t, err)
	f.syncReplica(&replica)
	require.Empty(t, replica.Customers)
	require.Equal(t, map[string]Key{"bob": {AccessKey: "bob", SecretKey: "secret", Customer: "bob"}}, replica.Keys)
}

// newLargeKey returns a key whose record has about half of pageBytes.
func newLargeKey(accessKey, customer string) Key {
	return Key{AccessKey: accessKey, Customer: customer, Grants: Grants{strings.Repeat("x", pageBytes/2): AllRights}}
}

// F1312.
func TestPagesOfChangesMissNoRecord(t *testing.T) {
	f := newStoreFixture(t)
	var logged, unlogged Replica
	f.putKey(Key{AccessKey: "first"})
	f.syncReplica(&logged)
	for index := range 6 {
		f.putKey(newLargeKey(fmt.Sprint(index), "alice"))
	}
	_, err := runUpdate(f, changeCustomer, CustomerChange{Name: "alice", IsSuspended: new(true)})
	require.NoError(t, err)
	for index, replica := range []*Replica{&logged, &unlogged} {
		revoked := fmt.Sprint(index)
		changes, err := collectChanges(replica.Version, func(request ChangePageRequest) (ChangePage, error) {
			page, err := tablet.View(t.Context(), f.leader, func(reader tablet.Reader) (ChangePage, error) {
				return readChangePage(reader, request)
			})
			require.Less(t, len(codec.Encode(page)), 2*pageBytes)
			if len(request.Start) == 0 {
				f.putKey(Key{AccessKey: revoked, IsRevoked: true})
			}
			return page, err
		})
		require.NoError(t, err)
		replica.ApplyChanges(changes)
		require.Len(t, replica.Keys, 7-index)
		require.True(t, replica.Customers["alice"].IsSuspended)
		require.Equal(t, 1, f.syncReplica(replica), "the key that was revoked behind the cursor")
		require.NotContains(t, replica.Keys, revoked)
	}
}

// F1492.
func TestPagesOfKeysHaveEachKeyOfTheCustomerOnce(t *testing.T) {
	f := newStoreFixture(t)
	expectedNames := map[string][]string{"nobody": nil}
	for index := range 9 {
		name, customer := fmt.Sprint(index), []string{"alice", "bob"}[index%2]
		key := newLargeKey(name, customer)
		key.SecretKey = "secret"
		f.putKey(key)
		expectedNames[customer], expectedNames[""] = append(expectedNames[customer], name), append(expectedNames[""], name)
	}
	for customer, expected := range expectedNames {
		keys, err := CollectKeys(customer, func(request KeyPageRequest) (KeyPage, error) {
			page, err := tablet.View(t.Context(), f.leader, func(reader tablet.Reader) (KeyPage, error) {
				return readKeyPage(reader, request)
			})
			require.Less(t, len(codec.Encode(page)), 2*pageBytes)
			return page, err
		})
		require.NoError(t, err)
		var names []string
		for _, key := range keys {
			require.Empty(t, key.SecretKey)
			names = append(names, key.AccessKey)
		}
		require.Equal(t, expected, names, customer)
	}
}

// F1312.
func TestResetRevokesMoreKeysThanATransactionHolds(t *testing.T) {
	t.Parallel()
	leader, router := tablettest.StartLeaderWithRouter(t, RegisterHandlers)
	f := storeFixture{t, leader}
	const keyCount = 2*tablet.MaxBatchBytes/pageBytes + 1
	for index := range keyCount {
		f.putKey(newLargeKey(fmt.Sprint(index), "alice"))
	}
	f.putKey(Key{AccessKey: "20-bob", Customer: "bob"})
	var replica Replica
	_, err := ResetCustomer.Call(t.Context(), router, leader.GetID(), "alice")
	require.ErrorIs(t, err, errkind.Conflict)
	f.syncReplica(&replica)
	require.Equal(t, keyCount+1, len(replica.Keys))

	_, err = ChangeCustomer.Call(t.Context(), router, leader.GetID(), CustomerChange{Name: "alice", IsSuspended: new(true)})
	require.NoError(t, err)
	_, err = ResetCustomer.Call(t.Context(), router, leader.GetID(), "alice")
	require.NoError(t, err)
	f.syncReplica(&replica)
	require.Equal(t, []string{"20-bob"}, slices.Collect(maps.Keys(replica.Keys)))
	require.Empty(t, replica.Customers)
}
