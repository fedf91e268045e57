package workload

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/anishathalye/porcupine"
)

const (
	// minSegmentLength avoids the fixed cost of a porcupine run for every few operations.
	minSegmentLength    = 200
	segmentCheckTimeout = time.Minute
)

type operationKind string

const (
	putOperation    operationKind = "put"
	deleteOperation operationKind = "delete"
	getOperation    operationKind = "get"
	listOperation   operationKind = "list"
	// invalidRangeOperation is a ranged GET that was answered with InvalidRange.
	invalidRangeOperation operationKind = "invalid range"
)

// value is the state of a key. The zero value is an absent key.
type value struct {
	version uint64
	size    int64
}

// operation is one request in the history of a key. Failed reads are not recorded.
type operation struct {
	kind operationKind
	// value was written or read. For invalidRangeOperation, its size is the offset of the range.
	value value
	// isOutcomeUnknown marks a failed write, which may take effect at any time after callTime, or never.
	isOutcomeUnknown     bool
	callTime, returnTime time.Duration
}

func (operation operation) String() string {
	return fmt.Sprintf("[%s, %s] %s version=%d size=%d unknown=%t", operation.callTime, operation.returnTime,
		operation.kind, operation.value.version, operation.value.size, operation.isOutcomeUnknown)
}

// keyState is the state of the sequential model.
type keyState struct {
	value value
	// pendingDeleteCount is the number of failed deletes that may still take effect.
	pendingDeleteCount int
	// appliedDeleteCount is the number of failed deletes that have taken effect in this segment.
	appliedDeleteCount int
}

// applyOperation returns the next state, and whether operation is legal in state. A failed delete takes effect
// only when a read needs it: any linearization can be rearranged into that form.
func (state keyState) applyOperation(operation operation) (keyState, bool) {
	switch {
	case operation.kind == deleteOperation && operation.isOutcomeUnknown:
		state.pendingDeleteCount++
	case operation.kind == putOperation || operation.kind == deleteOperation:
		state.value = operation.value
	case operation.kind == invalidRangeOperation:
		return state, state.value.version != 0 && state.value.size <= operation.value.size
	case operation.value != state.value:
		isLegal := operation.value == value{} && state.pendingDeleteCount > 0
		return keyState{
			pendingDeleteCount: state.pendingDeleteCount - 1, appliedDeleteCount: state.appliedDeleteCount + 1,
		}, isLegal
	}
	return state, true
}

// checkHistory returns a WrongAnswer error if the history of an initially absent key is not linearizable.
//
// Porcupine's memory is quadratic in the length of a history, and its time is exponential in the number of
// operations that never return. So failed writes get finite intervals, and the history is checked in segments.
func checkHistory(key string, history []operation) error {
	var state keyState
	for _, segment := range splitHistory(boundFailedWrites(history)) {
		var result porcupine.CheckResult
		switch state, result = checkSegment(state, segment); result {
		case porcupine.Illegal:
			return WrongAnswer.Errorf("history of key %q is not linearizable: %s", key,
				describeViolation(state, segment))
		case porcupine.Unknown:
			return fmt.Errorf("check of %d operations on key %q exceeded the timeout of %s", len(segment), key,
				segmentCheckTimeout)
		}
	}
	return nil
}

// boundFailedWrites returns history in call order with a finite interval for each failed write. A failed put that
// was read took effect before the first such read returned; one that was never read is dropped. A failed
// delete becomes pending at its call. An InvalidRange answer that a failed put could explain is dropped.
func boundFailedWrites(history []operation) []operation {
	firstReadTimes := map[value]time.Duration{}
	var failedPuts []operation
	for _, current := range history {
		if readTime, isRead := firstReadTimes[current.value]; current.kind == getOperation &&
			(!isRead || current.returnTime < readTime) {
			firstReadTimes[current.value] = current.returnTime
		}
		if current.kind == putOperation && current.isOutcomeUnknown {
			failedPuts = append(failedPuts, current)
		}
	}
	bounded := make([]operation, 0, len(history))
	for _, current := range history {
		switch {
		case current.kind == invalidRangeOperation && slices.ContainsFunc(failedPuts, func(put operation) bool {
			return put.callTime <= current.returnTime && put.value.size <= current.value.size
		}):
			continue
		case current.kind == deleteOperation && current.isOutcomeUnknown:
			current.returnTime = current.callTime
		case current.isOutcomeUnknown:
			readTime, isRead := firstReadTimes[current.value]
			if !isRead {
				continue
			}
			current.returnTime = max(current.callTime, readTime)
		}
		bounded = append(bounded, current)
	}
	slices.SortFunc(bounded, func(left, right operation) int { return cmp.Compare(left.callTime, right.callTime) })
	return bounded
}

// splitHistory cuts history, which is in call order, after reads that overlap no other operation. Such a read is
// last in every linearization of its segment, so it determines the initial value of the next segment.
func splitHistory(history []operation) [][]operation {
	var segments [][]operation
	var latestReturnTime time.Duration
	start := 0
	for index, current := range history {
		isLast := index == len(history)-1
		isIsolated := !isLast && latestReturnTime < current.callTime && current.returnTime < history[index+1].callTime
		if isLast || (isIsolated && current.kind == getOperation && index-start >= minSegmentLength) {
			segments, start = append(segments, history[start:index+1]), index+1
		}
		latestReturnTime = max(latestReturnTime, current.returnTime)
	}
	return segments
}

// checkSegment returns the state after segment in the linearization that applies the fewest failed deletes, which
// leaves the most for later segments. If there is no linearization it returns initialState.
func checkSegment(initialState keyState, segment []operation) (keyState, porcupine.CheckResult) {
	pendingDeleteCount := initialState.pendingDeleteCount
	for _, current := range segment {
		if current.kind == deleteOperation && current.isOutcomeUnknown {
			pendingDeleteCount++
		}
	}
	result := porcupine.Illegal
	for limit := 0; limit <= pendingDeleteCount && result == porcupine.Illegal; limit++ {
		result = porcupine.CheckOperationsTimeout(newModel(initialState, limit), convertOperations(segment),
			segmentCheckTimeout)
		if result == porcupine.Ok {
			return keyState{
				value: segment[len(segment)-1].value, pendingDeleteCount: pendingDeleteCount - limit,
			}, result
		}
	}
	return initialState, result
}

func newModel(initialState keyState, maxAppliedDeleteCount int) porcupine.Model {
	return porcupine.Model{
		Init: func() any { return initialState },
		Step: func(state, input, _ any) (bool, any) {
			next, isLegal := state.(keyState).applyOperation(input.(operation))
			return isLegal && next.appliedDeleteCount <= maxAppliedDeleteCount, next
		},
	}
}

func convertOperations(segment []operation) []porcupine.Operation {
	converted := make([]porcupine.Operation, len(segment))
	for index, current := range segment {
		converted[index] = porcupine.Operation{
			Input: current, Call: int64(current.callTime), Return: int64(current.returnTime),
		}
	}
	return converted
}

// describeViolation lists the operations around the end of the longest linearizable prefix of segment.
func describeViolation(initialState keyState, segment []operation) string {
	const contextLength = 12
	_, information := porcupine.CheckOperationsVerbose(newModel(initialState, len(segment)),
		convertOperations(segment), segmentCheckTimeout)
	prefixLength := 0
	for _, linearization := range slices.Concat(information.PartialLinearizations()...) {
		prefixLength = max(prefixLength, len(linearization))
	}
	var descriptions []string
	for _, current := range segment[max(0, prefixLength-contextLength):min(len(segment), prefixLength+contextLength)] {
		descriptions = append(descriptions, current.String())
	}
	return strings.Join(descriptions, "; ")
}
