package erasure

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// The reference shares no arithmetic with the package: it multiplies bit by bit and has no tables.

var (
	narrowProfile = Profile{6, 3}
	wideProfile   = Profile{12, 3}
	nestedCode    = Code{12, 3, Nested}
	separateCode  = Code{12, 3, Separate}
	defaultCodes  = []Code{nestedCode, separateCode}
)

const (
	gatewayNode    = 1000
	spareNode      = 100
	testChunkBytes = 8
)

func multiplyReference(left, right byte) byte {
	var product byte
	for ; right != 0; right >>= 1 {
		product ^= left * (right & 1)
		left = left<<1 ^ 0x1d*(left>>7)
	}
	return product
}

func addScaledReference(output []byte, coefficient byte, input []byte) {
	for index, element := range input {
		output[index] ^= multiplyReference(element, coefficient)
	}
}

func encodeReference(role Role, data [][]byte) []byte {
	output := make([]byte, len(data[0]))
	coefficient := byte(1)
	for slot, chunk := range data {
		if role.IsData() && slot == int(role.Index) {
			return chunk
		}
		if int(role.Start) <= slot && slot < int(role.End) {
			addScaledReference(output, coefficient, chunk)
		}
		coefficient = multiplyReference(coefficient, 1<<(role.Index%8))
	}
	return output
}

// getReferenceRank eliminates by cross-multiplication, which needs no inverse.
func getReferenceRank(rows [][]byte) int {
	var basis [][]byte
	isNonzero := func(element byte) bool { return element != 0 }
	for _, row := range rows {
		for _, basisRow := range basis {
			if pivot := slices.IndexFunc(basisRow, isNonzero); row[pivot] != 0 {
				reduced := make([]byte, len(row))
				addScaledReference(reduced, basisRow[pivot], row)
				addScaledReference(reduced, row[pivot], basisRow)
				row = reduced
			}
		}
		if slices.ContainsFunc(row, isNonzero) {
			basis = append(basis, row)
		}
	}
	return len(basis)
}

func getShardRank(shards []Shard, usedSlots int) int {
	identity := make([][]byte, usedSlots)
	for slot := range identity {
		identity[slot] = make([]byte, usedSlots)
		identity[slot][slot] = 1
	}
	var rows [][]byte
	for _, shard := range shards {
		rows = append(rows, encodeReference(shard.Role, identity))
	}
	return getReferenceRank(rows)
}

func newRandomChunks(random *rand.Rand, count, byteCount int) [][]byte {
	chunks := make([][]byte, count)
	for index := range chunks {
		chunks[index] = make([]byte, byteCount)
		for offset := range chunks[index] {
			chunks[index][offset] = byte(random.Uint32())
		}
	}
	return chunks
}

// chunkStore holds one row. It has no entry for implicit zeros.
type chunkStore map[Shard][]byte

func newChunkStore(shards []Shard, data [][]byte) chunkStore {
	store := chunkStore{}
	for _, shard := range shards {
		if shard.Role.IsStored(len(data)) {
			store[shard] = encodeReference(shard.Role, data)
		}
	}
	return store
}

func addTerms(t *testing.T, sum []byte, terms []Term, getChunk func(index int) []byte) []byte {
	for _, term := range terms {
		require.NotZero(t, term.Coefficient)
		addScaledReference(sum, term.Coefficient, getChunk(term.Index))
	}
	return sum
}

// executePlan returns the targets that plan computes from store. It checks that nodes read only their own stored
// shards, and that the reads, writes and transfers add up to plan.Cost on every compute node.
func executePlan(t *testing.T, request Request, plan *Plan, store chunkStore) chunkStore {
	readSource := func(node uint64, index int) []byte {
		require.Equal(t, node, request.Sources[index].Node)
		require.NotNil(t, store[request.Sources[index]])
		return store[request.Sources[index]]
	}
	values := make([][]byte, len(plan.Matrix))
	for row := range values {
		require.Len(t, plan.Matrix[row], len(plan.Inputs))
		values[row] = make([]byte, testChunkBytes)
	}
	for column, input := range plan.Inputs {
		chunk := addTerms(
			t,
			make([]byte, testChunkBytes),
			input.Terms,
			func(index int) []byte { return readSource(input.Node, index) },
		)
		for row, value := range values {
			addScaledReference(value, plan.Matrix[row][column], chunk)
		}
	}
	results := chunkStore{}
	for _, output := range plan.Outputs {
		target := request.Targets[output.Target]
		sum := addTerms(
			t,
			make([]byte, testChunkBytes),
			output.SourceTerms,
			func(index int) []byte { return readSource(target.Node, index) },
		)
		results[target] = addTerms(t, sum, output.ValueTerms, func(index int) []byte { return values[index] })
	}
	require.Equal(t, len(plan.Inputs) == 0, len(plan.ComputeNodes) == 0)
	for _, computeNode := range plan.ComputeNodes {
		require.Equal(t, measureCost(request, plan, computeNode), plan.Cost)
	}
	if len(plan.Inputs) == 0 {
		require.Equal(t, measureCost(request, plan, 0), plan.Cost)
	}
	return results
}

func measureCost(request Request, plan *Plan, computeNode uint64) Cost {
	type indexOnNode struct {
		index int
		node  uint64
	}
	var cost Cost
	for _, input := range plan.Inputs {
		cost.DiskRead += len(input.Terms)
		if input.Node != computeNode {
			cost.Network++
		}
	}
	localReads, sentValues := map[indexOnNode]bool{}, map[indexOnNode]bool{}
	for _, output := range plan.Outputs {
		node := request.Targets[output.Target].Node
		sharesReads := len(output.ValueTerms) == 0 && slices.ContainsFunc(plan.Inputs, func(input Input) bool {
			return len(appendTermIndexes(appendTermIndexes(nil, input.Terms), output.SourceTerms)) == len(input.Terms)
		})
		if sharesReads {
			continue
		}
		for _, term := range output.SourceTerms {
			localReads[indexOnNode{term.Index, node}] = true
		}
		for _, term := range output.ValueTerms {
			if node != computeNode {
				sentValues[indexOnNode{term.Index, node}] = true
			}
		}
	}
	return Cost{
		DiskRead:  cost.DiskRead + len(localReads),
		DiskWrite: len(plan.Outputs),
		Network:   cost.Network + len(sentValues),
	}
}

// requireCorrectPlan plans request, executes it on random bytes, and compares with directly encoded targets.
func requireCorrectPlan(t *testing.T, request Request) *Plan {
	t.Helper()
	plan, err := NewPlan(request)
	require.NoError(t, err)
	data := newRandomChunks(rand.New(rand.NewPCG(1, 2)), request.UsedSlots, testChunkBytes)
	require.Equal(
		t,
		newChunkStore(request.Targets, data),
		executePlan(t, request, plan, newChunkStore(request.Sources, data)),
		"request %+v",
		request,
	)
	return plan
}

func newConversionRequest(code Code, from, to Profile, usedSlots int) Request {
	sources := code.listShards(from)
	targets := slices.DeleteFunc(code.listShards(to), func(shard Shard) bool { return slices.Contains(sources, shard) })
	return Request{Sources: sources, Targets: targets, UsedSlots: usedSlots}
}

func removeSlots(shards []Shard, slots ...int) []Shard {
	return slices.DeleteFunc(
		slices.Clone(shards),
		func(shard Shard) bool { return slices.Contains(slots, int(shard.Node)-1) },
	)
}

func newReadRequest(sources []Shard, usedSlots int, slots ...int) Request {
	request := Request{Sources: sources, UsedSlots: usedSlots, ComputeNode: gatewayNode}
	for _, slot := range slots {
		request.Targets = append(request.Targets, Shard{NewDataRole(slot), gatewayNode})
	}
	return request
}

func listProfiles(code Code) []Profile {
	var profiles []Profile
	for dataCount := 1; dataCount <= code.DataSlots; dataCount++ {
		for parityCount := 1; parityCount <= code.ParitySlots; parityCount++ {
			if profile := (Profile{dataCount, parityCount}); code.ValidateProfile(profile) == nil {
				profiles = append(profiles, profile)
			}
		}
	}
	return profiles
}
