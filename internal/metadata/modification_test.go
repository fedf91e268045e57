package metadata

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"restripe/internal/tablet"
)

func TestTabletAssignsModificationTimes(t *testing.T) {
	f := newFixture(t)
	address := ObjectAddress{f.bucket, "key"}
	getModifiedAt := func() time.Time {
		response, err := f.getObject(address.Key)
		require.NoError(t, err)
		return response.Object.ModifiedAt
	}
	storeModifiedAt := func(modifiedAt time.Time) {
		f.requireUpdate(func(transaction *tablet.Transaction) error {
			objectTable.Put(transaction, address.getObjectKey(), Object{ModifiedAt: modifiedAt})
			return nil
		})
	}
	f.requireVersion(address.Key, Object{ModifiedAt: time.Now().AddDate(0, 0, -3)})
	require.WithinDuration(t, time.Now(), getModifiedAt(), time.Minute)

	for _, overwrite := range []func(){
		func() { f.putObject(address.Key) },
		func() {
			require.NoError(t, applyUpdate(f, replaceAttributes, ReplaceAttributesRequest{ObjectAddress: address}))
		},
	} {
		// An earlier leader was slightly ahead.
		previous := time.Now().Add(time.Second)
		storeModifiedAt(previous)
		overwrite()
		require.False(t, getModifiedAt().Before(previous))

		// An earlier release has stored the time of a wrong clock.
		previous = time.Now().AddDate(1, 0, 0)
		storeModifiedAt(previous)
		overwrite()
		require.Greater(t, getModifiedAt().Unix(), previous.Unix())
	}
}
