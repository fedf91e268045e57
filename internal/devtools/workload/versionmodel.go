package workload

import (
	"fmt"
	"math"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/anishathalye/porcupine"
)

// Operations that only versioned keys have.
const (
	deleteVersionOperation operationKind = "delete version"
	getVersionOperation    operationKind = "get version"
	listVersionsOperation  operationKind = "list versions"
)

// storedVersion is a version of a key. Every put has a content, and so an ETag, of its own.
type storedVersion struct {
	// id is empty in the model until a response has named it.
	id string
	// etag is empty for a delete marker.
	etag string
}

// versionOperation is one request on a versioned key, and its response.
type versionOperation struct {
	kind operationKind
	// version has the ETag of a put, or the ID that the request selects.
	version storedVersion
	// ifMatch and ifAbsent are the conditions of a put.
	ifMatch  string
	ifAbsent bool

	// status is 0 for a failed write, which may take effect at any time after callTime, or never.
	status int
	// returned holds the versions that the response names, from the newest to the oldest.
	returned             []storedVersion
	callTime, returnTime time.Duration
}

// versionStack is the state of the sequential model: the versions from the newest to the oldest. It is immutable.
type versionStack []storedVersion

// matchVersions reports whether returned can be the first versions of stack, and records the IDs that it reveals.
func (stack versionStack) matchVersions(returned []storedVersion) (versionStack, bool) {
	isSame := func(stored, actual storedVersion) bool {
		return stored.etag == actual.etag && actual.id != "" && (stored.id == "" || stored.id == actual.id)
	}
	if len(returned) > len(stack) || !slices.EqualFunc(stack[:len(returned)], returned, isSame) {
		return stack, false
	}
	return slices.Concat(returned, stack[len(returned):]), true
}

// getPutStatus returns the status of a put in this state.
func (stack versionStack) getPutStatus(put versionOperation) int {
	exists := len(stack) > 0 && stack[0].etag != ""
	switch {
	case put.ifMatch != "" && !exists:
		return http.StatusNotFound
	case put.ifMatch != "" && put.ifMatch != stack[0].etag, put.ifAbsent && exists:
		return http.StatusPreconditionFailed
	}
	return http.StatusOK
}

// applyOperation returns the next state, and whether operation is legal in this state.
func (stack versionStack) applyOperation(operation versionOperation) (next versionStack, isLegal bool) {
	// described is the number of leading versions of next that the response must name.
	next, status, described := stack, http.StatusOK, 1
	index := slices.IndexFunc(stack, func(version storedVersion) bool { return version.id == operation.version.id })
	switch operation.kind {
	case putOperation:
		if status, described = stack.getPutStatus(operation), 0; status == http.StatusOK {
			next, described = slices.Concat(versionStack{operation.version}, stack), 1
		}
	case deleteOperation:
		next, status = slices.Concat(versionStack{{}}, stack), http.StatusNoContent
	case deleteVersionOperation:
		if status, described = http.StatusNoContent, 0; index >= 0 {
			next = slices.Concat(stack[:index], stack[index+1:])
		}
	case getOperation:
		if described = min(len(stack), 1); described == 0 || stack[0].etag == "" {
			status = http.StatusNotFound
		}
	case getVersionOperation:
		return stack, stack.isVersionResponse(index, operation)
	case listVersionsOperation:
		described = len(stack)
	}
	if operation.status == 0 {
		return next, true
	}
	next, isLegal = next.matchVersions(operation.returned)
	return next, isLegal && operation.status == status && len(operation.returned) == described
}

func (stack versionStack) isVersionResponse(index int, read versionOperation) bool {
	if index < 0 {
		return read.status == http.StatusNotFound && len(read.returned) == 0
	}
	status := http.StatusOK
	if stack[index].etag == "" {
		status = http.StatusMethodNotAllowed
	}
	return read.status == status && slices.Equal(read.returned, stack[index:index+1])
}

// newVersionModel rejects a write at once if a listing in history shows it below a version that precedes it. That
// listing would reject it too, but only after the search had tried every order of all concurrent writes before it. It
// only removes steps, so it accepts no wrong history. It rejects no right one, because versions have distinct IDs and
// keep their order.
func newVersionModel(history []versionOperation) porcupine.Model {
	type versionPair struct{ newer, older storedVersion }
	listedPairs := map[versionPair]bool{}
	for _, operation := range history {
		for index, newer := range operation.returned {
			for _, older := range operation.returned[index+1:] {
				listedPairs[versionPair{newer, older}] = true
			}
		}
	}
	return porcupine.Model{
		Init: func() any { return versionStack{} },
		Step: func(state, input, _ any) (bool, any) {
			stack := state.(versionStack)
			next, isLegal := stack.applyOperation(input.(versionOperation))
			isListedAbove := func(earlier storedVersion) bool { return listedPairs[versionPair{earlier, next[0]}] }
			return isLegal && (len(next) <= len(stack) || !slices.ContainsFunc(stack, isListedAbove)), next
		},
		Equal: func(left, right any) bool { return slices.Equal(left.(versionStack), right.(versionStack)) },
	}
}

func convertVersionHistory(history []versionOperation) []porcupine.Operation {
	operations := make([]porcupine.Operation, len(history))
	for index, current := range history {
		operations[index] = porcupine.Operation{
			Input: current, Call: int64(current.callTime), Return: int64(current.returnTime),
		}
		if current.status == 0 {
			operations[index].Return = math.MaxInt64
		}
	}
	return operations
}

// findReusedVersionID returns an ID that two writes have returned or that has two ETags, or "".
func findReusedVersionID(history []versionOperation) string {
	etagsByID, isWritten := map[string]string{}, map[string]bool{}
	for _, operation := range history {
		isWrite := operation.kind == putOperation || operation.kind == deleteOperation
		for _, version := range operation.returned {
			if etag, isFound := etagsByID[version.id]; isFound && etag != version.etag ||
				isWrite && isWritten[version.id] {
				return version.id
			}
			etagsByID[version.id], isWritten[version.id] = version.etag, isWritten[version.id] || isWrite
		}
	}
	return ""
}

// checkVersionHistory returns a WrongAnswer error if the history of an initially absent key is not linearizable.
// Its time is exponential in the number of failed writes.
func checkVersionHistory(key string, history []versionOperation) error {
	if id := findReusedVersionID(history); id != "" {
		return WrongAnswer.Errorf("two versions of key %q have the ID %q", key, id)
	}
	switch porcupine.CheckOperationsTimeout(newVersionModel(history), convertVersionHistory(history),
		segmentCheckTimeout) {
	case porcupine.Illegal:
		var description strings.Builder
		for _, current := range history {
			fmt.Fprintf(&description, " %+v", current)
		}
		return WrongAnswer.Errorf("history of versioned key %q is not linearizable:%s", key, &description)
	case porcupine.Unknown:
		return fmt.Errorf("check of %d operations on versioned key %q exceeded the timeout of %s", len(history), key,
			segmentCheckTimeout)
	}
	return nil
}
