package workload

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"

	"restripe/internal/base/errkind"
)

type operationWeight struct {
	kind   operationKind
	weight uint32
}

// OperationMix is a distribution of gets, listings, puts and deletes.
type OperationMix []operationWeight

// ParseOperationMix accepts a comma-separated list of OPERATION[:WEIGHT], such as "get:90,put:8,delete:2".
func ParseOperationMix(text string) (OperationMix, error) {
	var mix OperationMix
	for entry := range strings.SplitSeq(text, ",") {
		name, weight, err := cutWeight(entry)
		if err != nil {
			return nil, errkind.Invalid.Errorf("operation %q: %w", entry, err)
		}
		kind := operationKind(strings.ToLower(name))
		if !slices.Contains(mixedKinds, kind) || mix.hasKind(kind) {
			return nil, errkind.Invalid.Errorf("operation %q: expected get, list, put or delete, each at most once",
				entry)
		}
		mix = append(mix, operationWeight{kind, weight})
	}
	if mix.hasKind(deleteOperation) && !mix.hasKind(putOperation) {
		return nil, errkind.Invalid.Errorf(
			"operations %q: delete requires put, because it deletes objects of the same run", text)
	}
	return mix, nil
}

var mixedKinds = []operationKind{getOperation, listOperation, putOperation, deleteOperation}

// String returns a text that ParseOperationMix accepts.
func (mix OperationMix) String() string {
	texts := make([]string, len(mix))
	for index, entry := range mix {
		texts[index] = fmt.Sprintf("%s:%d", entry.kind, entry.weight)
	}
	return strings.Join(texts, ",")
}

// HasReads reports whether the mix needs a data set.
func (mix OperationMix) HasReads() bool {
	return mix.hasKind(getOperation) || mix.hasKind(listOperation)
}

func (mix OperationMix) hasKind(kind operationKind) bool {
	return slices.ContainsFunc(mix, func(entry operationWeight) bool { return entry.kind == kind })
}

func (mix OperationMix) selectKind(random *rand.Rand) operationKind {
	return selectWeighted(random, mix, func(entry operationWeight) uint32 { return entry.weight }).kind
}

// zipfDistribution holds the cumulative weights of ranks. Unlike rand.Zipf it accepts exponents of 1 and below.
type zipfDistribution []float64

func newZipfDistribution(rankCount int, exponent float64) zipfDistribution {
	distribution := make(zipfDistribution, rankCount)
	sum := 0.0
	for rank := range distribution {
		sum += math.Pow(float64(rank+1), -exponent)
		distribution[rank] = sum
	}
	return distribution
}

func (distribution zipfDistribution) selectRank(random *rand.Rand) int {
	return distribution.findRank(random.Float64())
}

// findRank returns the rank at fraction, from 0 to 1, of the total weight.
func (distribution zipfDistribution) findRank(fraction float64) int {
	rank, _ := slices.BinarySearch(distribution, fraction*distribution[len(distribution)-1])
	return rank
}
