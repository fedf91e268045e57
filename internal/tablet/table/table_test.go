package table

import (
	"bytes"
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/tablet"
	"restripe/internal/tablet/tablettest"
)

func TestGetPrefixEnd(t *testing.T) {
	for prefix, expected := range map[string]string{"": "", "\xff\xff": "", "a": "b", "a\x00": "a\x01", "a\xff\xff": "b"} {
		require.Equal(t, expected, string(GetPrefixEnd([]byte(prefix))), "prefix %q", prefix)
	}
}

func TestIntegersSortNumerically(t *testing.T) {
	prefix := make([]byte, 1, 64)
	var previous []byte
	for _, value := range []int64{0, 1, 255, 256, 1 << 32, math.MaxInt64} {
		key := AppendInteger(prefix, value)
		require.Equal(t, value, GetFinalInteger(key))
		require.Positive(t, bytes.Compare(key, previous), "value %d", value)
		previous = key
	}
}

func TestSpansStayWithinTheirTable(t *testing.T) {
	leader := tablettest.StartLeader(t)
	tables := []Table[string]{0xfd, 0xfe, 0xff}
	runUpdate := func(update func(*tablet.Transaction) error) {
		_, err := tablet.Update(
			t.Context(),
			leader,
			tablet.RequestID{},
			"",
			func(transaction *tablet.Transaction) (bool, error) {
				return true, update(transaction)
			},
		)
		require.NoError(t, err)
	}
	listKeys := func(records Table[string], prefix, start string, limit int) (keys []string) {
		rows, err := tablet.View(t.Context(), leader, func(reader tablet.Reader) ([]Row[string], error) {
			return records.List(reader, Span{Prefix: []byte(prefix), Start: []byte(start)}, limit)
		})
		require.NoError(t, err)
		for _, row := range rows {
			require.Equal(t, string(row.Key), row.Record)
			keys = append(keys, row.Record)
		}
		return keys
	}
	allKeys := []string{"", "a", "a\x00", "a\xff", "b", "\xff"}
	runUpdate(func(transaction *tablet.Transaction) error {
		for _, records := range tables {
			for _, key := range allKeys {
				records.Put(transaction, []byte(key), key)
			}
		}
		return nil
	})
	for _, records := range tables {
		require.Equal(t, allKeys, listKeys(records, "", "", math.MaxInt))
		require.Equal(t, []string{"a", "a\x00"}, listKeys(records, "a", "", 2))
		require.Equal(t, []string{"a\xff"}, listKeys(records, "a", "a\x01", math.MaxInt))
		require.Empty(t, listKeys(records, "a", "b", math.MaxInt))
		runUpdate(func(transaction *tablet.Transaction) error { return records.DeletePrefix(transaction, []byte("a")) })
		require.Equal(t, []string{"", "b", "\xff"}, listKeys(records, "", "", math.MaxInt))
	}
}
