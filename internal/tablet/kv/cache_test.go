package kv_test

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/tablet/kv"
	"restripe/internal/tablet/kv/kvtest"
)

func listRecords(source kv.Source) (records []string) {
	source.Scan(nil, []byte{0xff}, func(key, value []byte) bool {
		records = append(records, string(key)+string(value))
		return true
	})
	return records
}

func TestCacheEqualsItsStore(t *testing.T) {
	random, expected, store := rand.New(rand.NewPCG(1, 2)), &kvtest.Store{}, &kvtest.Store{}
	cache := kv.NewCache(store)
	drawKey := func() []byte { return []byte{byte(random.IntN(40))} }
	for range 5000 {
		switch key, choice := drawKey(), random.IntN(100); {
		case choice == 0:
			end := drawKey()
			expected.DeleteRange(key, end)
			cache.DeleteRange(key, end)
		case choice == 1:
			require.Equal(t, listRecords(expected), listRecords(cache))
		case choice == 2:
			cache.WriteBack()
			require.Equal(t, listRecords(expected), listRecords(store))
		case choice < 20:
			expected.Delete(key)
			cache.Delete(key)
		case choice < 60:
			// The large values exceed the capacity of the cache.
			value := bytes.Repeat(drawKey(), 1<<random.IntN(20))
			expected.Set(key, value)
			cache.Set(key, value)
			clear(value)
		default:
			require.True(t, bytes.Equal(expected.Get(key), cache.Get(key)))
		}
	}
}
