package workload

import (
	"flag"
	"math/rand/v2"
	"net/http"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/anishathalye/porcupine"
	"github.com/stretchr/testify/require"
)

var versionHistoryCount = flag.Int("version-histories", 1000,
	"number of random histories on which the pruned and the unpruned model are compared")

// isLinearizableWithoutPruning tries every order. Unless allowsReusedIDs, no two versions may ever have the same ID.
func isLinearizableWithoutPruning(history []versionOperation, allowsReusedIDs bool) bool {
	type state struct{ stack, named versionStack }
	return porcupine.CheckOperations(porcupine.Model{
		Init: func() any { return state{} },
		Step: func(current, input, _ any) (bool, any) {
			stack, named := current.(state).stack, current.(state).named
			next, isLegal := stack.applyOperation(input.(versionOperation))
			for index, version := range next {
				previousIndex := index - (len(next) - len(stack))
				if len(next) >= len(stack) && version.id != "" && (previousIndex < 0 || stack[previousIndex].id == "") {
					isReused := slices.ContainsFunc(named, func(other storedVersion) bool {
						return other.id == version.id
					})
					isLegal, named = isLegal && (allowsReusedIDs || !isReused), append(slices.Clip(named), version)
				}
			}
			return isLegal, state{next, named}
		},
		Equal: func(left, right any) bool {
			return slices.Equal(left.(state).stack, right.(state).stack) &&
				slices.Equal(left.(state).named, right.(state).named)
		},
	}, convertVersionHistory(history))
}

// executeRandomOperation acts as a correct server. A new version gets name as its ID and ETag.
func executeRandomOperation(
	random *rand.Rand, stack versionStack, name string, known storedVersion,
) (versionStack, versionOperation) {
	kinds := []operationKind{
		putOperation, putOperation, putOperation, deleteOperation, getOperation, listVersionsOperation,
	}
	if known.id != "" {
		kinds = append(kinds, deleteVersionOperation, getVersionOperation)
	}
	operation := versionOperation{kind: kinds[random.IntN(len(kinds))], status: http.StatusOK}
	index := slices.Index(stack, known)
	switch operation.kind {
	case putOperation:
		condition := random.IntN(4)
		if operation.version.etag, operation.ifAbsent = name, condition == 0; condition == 1 {
			operation.ifMatch = known.etag
		}
		if operation.status = stack.getPutStatus(operation); operation.status == http.StatusOK {
			operation.returned = []storedVersion{{name, name}}
		}
		stack = slices.Concat(operation.returned, stack)
	case deleteOperation:
		operation.status, operation.returned = http.StatusNoContent, []storedVersion{{id: name}}
		stack = slices.Concat(operation.returned, stack)
	case getOperation:
		if operation.returned = stack[:min(len(stack), 1)]; len(stack) == 0 || stack[0].etag == "" {
			operation.status = http.StatusNotFound
		}
	case listVersionsOperation:
		operation.returned = stack
	case deleteVersionOperation:
		if operation.version.id, operation.status = known.id, http.StatusNoContent; index >= 0 {
			stack = slices.Concat(stack[:index], stack[index+1:])
		}
	case getVersionOperation:
		if operation.version.id = known.id; index < 0 {
			operation.status = http.StatusNotFound
		} else if operation.returned = stack[index : index+1]; known.etag == "" {
			operation.status = http.StatusMethodNotAllowed
		}
	}
	return stack, operation
}

// generateVersionHistory returns a linearizable history with overlapping operations and failed writes.
func generateVersionHistory(random *rand.Rand) (history []versionOperation) {
	var stack versionStack
	failedWriteCount := 0
	for index := range 4 + random.IntN(7) {
		callTime, returnTime := time.Duration(10*index-random.IntN(30)), time.Duration(10*index+random.IntN(30))
		// Like a client, the operation selects only a version that an earlier response has named.
		named := []storedVersion{{}}
		for _, earlier := range history {
			if earlier.returnTime < callTime {
				named = append(named, earlier.returned...)
			}
		}
		next, operation := executeRandomOperation(random, stack, strconv.Itoa(index), named[random.IntN(len(named))])
		operation.callTime, operation.returnTime = callTime, returnTime
		if versionMethods[operation.kind] != http.MethodGet && failedWriteCount < maxFailedWriteCount &&
			random.IntN(6) == 0 {
			operation.status, operation.returned, failedWriteCount = 0, nil, failedWriteCount+1
		}
		if operation.status != 0 || random.IntN(2) == 0 {
			stack = next
		}
		history = append(history, operation)
	}
	return append(history, versionOperation{
		kind: listVersionsOperation, status: http.StatusOK, returned: stack, callTime: time.Hour, returnTime: time.Hour,
	})
}

// mutateVersionHistory changes the response or the time of one operation. The result can still be linearizable.
func mutateVersionHistory(random *rand.Rand, history []versionOperation) []versionOperation {
	history = slices.Clone(history)
	operation, other := &history[random.IntN(len(history))], history[random.IntN(len(history))]
	if random.IntN(3) == 0 {
		operation = &history[len(history)-1]
	}
	operation.returned = slices.Clone(operation.returned)
	switch choice, count := random.IntN(6), len(operation.returned); {
	case choice <= 1 && count > 1:
		slices.Reverse(operation.returned[random.IntN(count-1):][:2])
	case choice == 2 && count > 0:
		index := random.IntN(count)
		operation.returned = slices.Delete(operation.returned, index, index+1)
	case choice == 3:
		operation.status, operation.returned = other.status, other.returned
	case choice == 4 && count > 0 && len(other.returned) > 0:
		operation.returned[random.IntN(count)].id = other.returned[0].id
	default:
		operation.callTime, operation.returnTime = other.callTime, other.returnTime
	}
	return history
}

func TestPruningChangesNoVerdict(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	mutantCounts := map[bool]int{}
	for seed := range uint64(*versionHistoryCount) {
		random := rand.New(rand.NewPCG(seed, 0))
		history := generateVersionHistory(random)
		require.NoError(t, checkVersionHistory("key", history), "seed %d", seed)
		for range 5 {
			mutant := mutateVersionHistory(random, history)
			isAccepted := porcupine.CheckOperations(newVersionModel(mutant), convertVersionHistory(mutant))
			// A history that needs a reused ID is wrong, and may get either verdict from the model alone.
			require.Equal(t, isLinearizableWithoutPruning(mutant, isAccepted), isAccepted, "seed %d: %+v", seed, mutant)
			mutantCounts[isAccepted]++
		}
	}
	t.Logf("%d linearizable mutants and %d others", mutantCounts[true], mutantCounts[false])
	require.Greater(t, min(mutantCounts[true], mutantCounts[false]), *versionHistoryCount/2)
}
