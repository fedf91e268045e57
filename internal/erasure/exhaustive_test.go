//go:build !race

// These tests enumerate 650,000 patterns of sequential arithmetic, which takes minutes under the race detector.

package erasure

import (
	"errors"
	"math/bits"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

var allDataSlots = []int{0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11}

// decodeRow reports whether the planner decodes the whole row, and checks the bytes if it does.
func decodeRow(t *testing.T, sources []Shard) bool {
	request := newReadRequest(sources, 12, allDataSlots...)
	if _, err := NewPlan(request); errors.Is(err, ErrUndecodable) {
		return false
	}
	requireCorrectPlan(t, request)
	return true
}

func TestEveryNodePattern(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	for _, code := range defaultCodes {
		for _, profile := range []Profile{narrowProfile, wideProfile} {
			shards := code.listShards(profile)
			for lost := range uint(1 << 15) {
				worstStripeLoss := 0
				for start := 0; start < 12; start += profile.DataCount {
					stripe := uint(1<<profile.DataCount-1)<<start | 0b111<<12
					worstStripeLoss = max(worstStripeLoss, bits.OnesCount(lost&stripe))
				}
				sources := slices.DeleteFunc(slices.Clone(shards), func(shard Shard) bool { return lost>>(shard.Node-1)&1 == 1 })
				require.Equal(t, worstStripeLoss <= 3, decodeRow(t, sources), "%s %s, lost nodes %015b", code.Basis, profile, lost)
				if bits.OnesCount(lost) <= 7 {
					require.Equal(
						t,
						max(3-worstStripeLoss, -1),
						GetFaultTolerance(sources, 12),
						"%s %s, lost nodes %015b",
						code.Basis,
						profile,
						lost,
					)
				}
			}
		}
	}
}

// A 12+3 row has one chunk per node, so TestEveryNodePattern covers its chunk patterns.
func TestEveryChunkPattern(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	for _, code := range defaultCodes {
		t.Run(string(code.Basis), func(t *testing.T) {
			t.Parallel()
			const firstStripe, secondStripe = 0b010101_000000_111111, 0b101010_111111_000000
			shards := code.listShards(narrowProfile)
			for lost := range uint(1 << 18) {
				sources := make([]Shard, 0, len(shards))
				for index, shard := range shards {
					if lost>>index&1 == 0 {
						sources = append(sources, shard)
					}
				}
				// Separate decodes exactly these patterns. Nested decodes them too, and any other of full rank.
				expected := bits.OnesCount(lost&firstStripe) <= 3 && bits.OnesCount(lost&secondStripe) <= 3
				if !expected && code.Basis == Nested && len(sources) >= 12 {
					expected = getShardRank(sources, 12) == 12
				}
				if decodeRow(t, sources) != expected {
					t.Fatalf("lost chunks %018b: expected decodable = %v", lost, expected)
				}
			}
		})
	}
}
