package audit

import (
	"encoding/json"
	"math"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/topology"
	"restripe/internal/cluster/access"
	"restripe/internal/tablet"
	"restripe/internal/tablet/table"
	"restripe/internal/tablet/tablettest"
)

func TestFormatArguments(t *testing.T) {
	type Limits struct{ Rate, Quota int }
	type change[Value any] struct{ Expected, Next Value }
	getNodeName := func(id topology.NodeID) string { return map[topology.NodeID]string{1: "n01"}[id] }
	for name, test := range map[string]struct {
		request  any
		expected string
	}{
		"no request": {nil, `{}`},
		"scalar":     {"acme", `{"value":"acme"}`},
		"secret key": {
			access.Key{AccessKey: "AK", SecretKey: "hidden", Customer: "acme", Grants: access.Grants{}},
			`{"access_key":"AK","secret_key":"[redacted]","customer":"acme","grants":{},"is_revoked":false}`,
		},
		"nested secrets and bytes": {
			[]struct {
				Password *string
				Material []byte
				Nonce    [2]byte
			}{{new("hidden"), []byte("hidden"), [2]byte{}}},
			`{"value":[{"password":"[redacted]","material":"[redacted]","nonce":"[redacted]"}]}`,
		},
		"compare-and-swap": {change[Limits]{Limits{1, 2}, Limits{0, 2}}, `{"expected":{"rate":1},"next":{"rate":0}}`},
		"node names": {
			map[topology.NodeID]time.Duration{1: time.Second, 2: 0},
			`{"n01":"1s","` + topology.NodeID(2).String() + `":"0s"}`,
		},
		"embedded struct": {struct{ Limits }{Limits{1, 2}}, `{"rate":1,"quota":2}`},
		"infinity":        {math.Inf(1), `{"value":"+Inf"}`},
	} {
		t.Run(name, func(t *testing.T) {
			require.JSONEq(t, test.expected, formatArguments(test.request, getNodeName))
		})
	}
	for _, text := range []string{"a", `"`, "<", "é"} {
		encoded := formatArguments(strings.Repeat(text, maxArgumentBytes), getNodeName)
		require.LessOrEqual(t, len(encoded), maxArgumentBytes)
		require.True(t, json.Valid([]byte(encoded)))
		require.Contains(t, encoded, "truncated")
	}
}

func TestLogDeletesItsOldestEvents(t *testing.T) {
	const eventCount, retainedCount = 20, 5
	leader := tablettest.StartLeader(t)
	event := Event{Sequence: 1, Method: "test.Change", Arguments: strings.Repeat("a", maxPageBytes/2)}
	for range eventCount {
		require.NoError(t, tablet.UpdateLocally(t.Context(), leader, "", func(transaction *tablet.Transaction) error {
			return appendEvent(transaction, event, retainedCount*event.countBytes())
		}))
	}
	for query, expected := range map[Query][]uint64{
		{}: {16, 17}, {After: 17}: {18, 19}, {After: 19}: {20}, {After: 20}: nil, {After: math.MaxUint64}: nil,
		{LastCount: 1}: {20}, {LastCount: 100}: {16, 17},
	} {
		page, err := tablet.View(t.Context(), leader, func(reader tablet.Reader) (Page, error) {
			rows, err := eventTable.List(reader, table.Span{}, eventCount)
			require.NoError(t, err)
			require.Len(t, rows, retainedCount)
			return listEvents(reader, query)
		})
		require.NoError(t, err)
		var sequences []uint64
		for _, listed := range page.Events {
			sequences = append(sequences, listed.Sequence)
		}
		require.Equal(t, expected, sequences, "query %+v", query)
		require.EqualValues(t, eventCount-retainedCount, page.DeletedCount)
	}
}
