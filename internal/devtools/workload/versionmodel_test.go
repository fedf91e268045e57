package workload

import (
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestCheckVersionHistory(t *testing.T) {
	first, second, marker := storedVersion{"1", "a"}, storedVersion{"2", "b"}, storedVersion{id: "3"}
	answer := func(operation versionOperation, status int, returned ...storedVersion) versionOperation {
		operation.status, operation.returned = status, returned
		return operation
	}
	put := versionOperation{kind: putOperation, version: storedVersion{etag: second.etag}}
	putIfAbsent, putIfFirst, putIfOther := put, put, put
	putIfAbsent.ifAbsent, putIfFirst.ifMatch, putIfOther.ifMatch = true, first.etag, "other"
	get := versionOperation{kind: getOperation}
	list := versionOperation{kind: listVersionsOperation}
	remove := versionOperation{kind: deleteOperation}
	selectVersion := func(kind operationKind, version storedVersion) versionOperation {
		return versionOperation{kind: kind, version: storedVersion{id: version.id}}
	}
	type history = []versionOperation
	for name, testCase := range map[string]struct {
		history        history
		isLinearizable bool
	}{
		"conditional put":          {history{answer(putIfFirst, 200, second), answer(list, 200, second, first)}, true},
		"If-Match is ignored":      {history{answer(putIfOther, 200, second)}, false},
		"If-None-Match is ignored": {history{answer(putIfAbsent, 200, second)}, false},
		"valid condition fails":    {history{answer(putIfFirst, 412)}, false},
		"rejected put is stored":   {history{answer(putIfOther, 412), answer(get, 200, second)}, false},
		"put has no version ID":    {history{answer(put, 200, put.version)}, false},
		"old version is lost":      {history{answer(put, 200, second), answer(list, 200, second)}, false},
		"versions are misordered":  {history{answer(put, 200, second), answer(list, 200, first, second)}, false},
		"version ID changes":       {history{answer(get, 200, storedVersion{"9", first.etag})}, false},
		"put reuses an ID":         {history{answer(put, 200, storedVersion{first.id, second.etag})}, false},
		"marker reuses an ID":      {history{answer(remove, 204, marker), answer(remove, 204, marker)}, false},
		"failed put reuses an ID":  {history{put, answer(get, 200, storedVersion{first.id, second.etag})}, false},
		"read by ID is refused":    {history{answer(selectVersion(getVersionOperation, first), 404)}, false},
		"marker hides the key": {
			history{answer(remove, 204, marker), answer(get, 404, marker), answer(putIfFirst, 404)}, true,
		},
		"marker is ignored": {history{answer(remove, 204, marker), answer(get, 200, first)}, false},
		"marker is removed": {
			history{
				answer(remove, 204, marker), answer(selectVersion(deleteVersionOperation, marker), 204),
				answer(get, 200, first),
			}, true,
		},
		"removed version returns": {
			history{answer(selectVersion(deleteVersionOperation, first), 204), answer(list, 200, first)}, false,
		},
		"failed put applies late": {
			history{
				put, answer(get, 200, first), answer(get, 200, second),
				answer(selectVersion(getVersionOperation, second), 200, second),
			}, true,
		},
		"failed put is reverted": {history{put, answer(get, 200, second), answer(get, 200, first)}, false},
		"failed put applies twice": {
			history{put, answer(list, 200, storedVersion{"9", second.etag}, second, first)}, false,
		},
	} {
		operations := slices.Concat(history{
			answer(versionOperation{kind: putOperation, version: storedVersion{etag: first.etag}}, 200, first),
		}, testCase.history)
		for index := range operations {
			operations[index].callTime, operations[index].returnTime = time.Duration(2*index), time.Duration(2*index+1)
		}
		if err := checkVersionHistory("key", operations); testCase.isLinearizable {
			require.NoError(t, err, name)
		} else {
			require.ErrorIs(t, err, WrongAnswer, name)
		}
	}
}

// Without a listing between them, these rounds of concurrent puts have 24^15 orders.
func TestConcurrentPutsAreCheckedWithoutTryingEveryOrder(t *testing.T) {
	var history []versionOperation
	list := versionOperation{kind: listVersionsOperation, status: 200, callTime: time.Hour, returnTime: 2 * time.Hour}
	for round := range time.Duration(maxVersionedRequestCount / versionedWorkerCount) {
		var versions []storedVersion
		for worker := range time.Duration(versionedWorkerCount) {
			name := strconv.Itoa(len(history))
			versions = append(versions, storedVersion{name, name})
			history = append(history, versionOperation{
				kind: putOperation, version: storedVersion{etag: name}, status: 200, returned: versions[worker:],
				callTime: round*time.Second + worker, returnTime: round*time.Second + time.Millisecond,
			})
		}
		list.returned = slices.Concat(versions, list.returned)
	}
	require.NoError(t, checkVersionHistory("key", append(history, list)))
	slices.Reverse(list.returned)
	require.ErrorIs(t, checkVersionHistory("key", append(history, list)), WrongAnswer)
}
