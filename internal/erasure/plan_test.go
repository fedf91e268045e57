package erasure

import (
	"maps"
	"math/bits"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/codec"
	"restripe/internal/base/errkind"
)

func TestConversionCosts(t *testing.T) {
	for _, test := range []struct {
		from, to         Profile
		usedSlots        int
		nested, separate Cost
	}{
		{narrowProfile, wideProfile, 12, Cost{0, 0, 0}, Cost{6, 3, 0}},
		{wideProfile, narrowProfile, 12, Cost{6, 3, 8}, Cost{9, 6, 8}},
		{wideProfile, Profile{4, 3}, 12, Cost{8, 6, 12}, Cost{11, 9, 12}},
		{wideProfile, Profile{3, 3}, 12, Cost{9, 9, 15}, Cost{12, 12, 15}},
		{Profile{4, 3}, wideProfile, 12, Cost{0, 0, 0}, Cost{9, 3, 0}},
		{narrowProfile, Profile{3, 3}, 12, Cost{9, 9, 10}, Cost{12, 12, 10}},
		{Profile{4, 3}, narrowProfile, 12, Cost{5, 3, 4}, Cost{11, 6, 4}},
		{Profile{12, 2}, wideProfile, 12, Cost{12, 1, 12}, Cost{12, 1, 12}},
		{wideProfile, Profile{12, 2}, 12, Cost{}, Cost{}},
		{wideProfile, narrowProfile, 7, Cost{1, 3, 3}, Cost{4, 6, 3}},
		{wideProfile, narrowProfile, 6, Cost{}, Cost{3, 3, 0}},
		{wideProfile, narrowProfile, 0, Cost{}, Cost{}},
	} {
		require.Equal(t, test.nested, nestedCode.GetConversionCost(test.from, test.to, test.usedSlots), "nested %+v", test)
		require.Equal(
			t,
			test.separate,
			separateCode.GetConversionCost(test.from, test.to, test.usedSlots),
			"separate %+v",
			test,
		)
	}
}

func TestFourthParityCosts(t *testing.T) {
	for _, test := range []struct {
		from, to         Profile
		usedSlots        int
		nested, separate Cost
	}{
		{wideProfile, Profile{12, 4}, 12, Cost{12, 1, 12}, Cost{12, 1, 12}},
		{Profile{12, 4}, wideProfile, 12, Cost{}, Cost{}},
		{narrowProfile, Profile{12, 4}, 12, Cost{11, 1, 9}, Cost{12, 4, 9}},
		{narrowProfile, Profile{12, 4}, 8, Cost{8, 1, 6}, Cost{10, 4, 6}},
		{narrowProfile, Profile{12, 4}, 5, Cost{5, 1, 5}, Cost{5, 4, 5}},
		{Profile{12, 4}, narrowProfile, 12, Cost{6, 3, 8}, Cost{9, 6, 8}},
	} {
		for basis, expected := range map[Basis]Cost{Nested: test.nested, Separate: test.separate} {
			request := newConversionRequest(Code{12, 4, basis}, test.from, test.to, test.usedSlots)
			require.Equal(t, expected, requireCorrectPlan(t, request).Cost, "%s %+v", basis, test)
		}
	}
}

// No set of fewer chunks of a nested 6+3 row, and no set of fewer nodes, determines the fourth parity of 12+4.
func TestAddedParityCostMatchesExhaustiveSearch(t *testing.T) {
	code := Code{12, 4, Nested}
	roles := code.ListRoles(narrowProfile)
	minimum := Cost{DiskRead: len(roles), DiskWrite: 1, Network: len(roles)}
	for subset := uint(1); subset < 1<<len(roles); subset++ {
		var selected []Role
		var slots uint
		for index, role := range roles {
			if subset>>index&1 == 1 {
				selected, slots = append(selected, role), slots|1<<code.GetSlot(role)
			}
		}
		if len(selected) >= minimum.DiskRead && bits.OnesCount(slots) >= minimum.Network {
			continue
		}
		pivots := reduceMatrix(transposeMatrix(buildCoefficientMatrix(append(selected, NewParityRole(3, 0, 12)), 12)))
		if !slices.Contains(pivots, len(selected)) {
			minimum.DiskRead = min(minimum.DiskRead, len(selected))
			minimum.Network = min(minimum.Network, bits.OnesCount(slots))
		}
	}
	require.Equal(t, minimum, code.GetConversionCost(narrowProfile, Profile{12, 4}, 12))
}

func TestBaselineCosts(t *testing.T) {
	for _, code := range defaultCodes {
		require.Equal(t, Cost{12, 15, 27}, code.GetRewriteCost(wideProfile, 12))
		require.Equal(t, Cost{12, 18, 30}, code.GetRewriteCost(narrowProfile, 12))
		require.Equal(t, Cost{1, 4, 5}, code.GetRewriteCost(narrowProfile, 1))
	}
	getReencodeCost := func(code Code, from, to Profile, lostSlots ...int) Cost {
		request := newConversionRequest(code, from, to, 12)
		request.Sources, request.Reencode = removeSlots(request.Sources, lostSlots...), true
		return requireCorrectPlan(t, request).Cost
	}
	require.Equal(t, Cost{12, 3, 14}, getReencodeCost(separateCode, narrowProfile, wideProfile))
	require.Equal(t, Cost{12, 6, 16}, getReencodeCost(separateCode, wideProfile, narrowProfile))
	require.Equal(t, Cost{12, 3, 14}, getReencodeCost(nestedCode, wideProfile, narrowProfile))
	require.Equal(t, Cost{12, 6, 15}, getReencodeCost(separateCode, wideProfile, narrowProfile, 4))
}

func TestSplitIsDividedAmongParityNodes(t *testing.T) {
	for _, code := range defaultCodes {
		for usedSlots := 7; usedSlots <= 12; usedSlots++ {
			plan := requireCorrectPlan(t, newConversionRequest(code, wideProfile, narrowProfile, usedSlots))
			require.Equal(t, []uint64{13, 14, 15}, plan.ComputeNodes)
			require.Equal(t, usedSlots-6+2, plan.Cost.Network)
		}
	}
}

func TestDegradedSplitCosts(t *testing.T) {
	for _, test := range []struct {
		lostSlots        []int
		nested, separate Cost
	}{
		{[]int{0, 1, 2}, Cost{6, 3, 8}, Cost{9, 6, 8}},
		{[]int{7}, Cost{9, 3, 8}, Cost{9, 6, 8}},
		{[]int{6, 7, 11}, Cost{9, 3, 8}, Cost{9, 6, 8}},
		// Separate reads 3 parities locally in addition to the 12 inputs, to send 2 values instead of 4.
		{[]int{0, 7}, Cost{12, 3, 13}, Cost{15, 6, 13}},
		{[]int{0, 1, 7}, Cost{12, 3, 13}, Cost{15, 6, 13}},
	} {
		for code, expected := range map[Code]Cost{nestedCode: test.nested, separateCode: test.separate} {
			request := newConversionRequest(code, wideProfile, narrowProfile, 12)
			request.Sources = removeSlots(request.Sources, test.lostSlots...)
			require.Equal(t, expected, requireCorrectPlan(t, request).Cost, "%s, lost slots %v", code.Basis, test.lostSlots)
		}
	}

	request := newConversionRequest(nestedCode, wideProfile, narrowProfile, 12)
	request.Sources = removeSlots(request.Sources, 14)
	request.Targets = append(request.Targets, Shard{NewParityRole(2, 0, 12), 15})
	require.Equal(t, Cost{12, 4, 14}, requireCorrectPlan(t, request).Cost, "a lost parity")
}

func TestDegradedReadCosts(t *testing.T) {
	for _, test := range []struct {
		code      Code
		profile   Profile
		usedSlots int
		lostSlots []int
		expected  Cost
	}{
		{nestedCode, narrowProfile, 12, []int{0}, Cost{7, 1, 6}},
		{nestedCode, narrowProfile, 12, []int{0, 1, 2}, Cost{9, 3, 6}},
		{nestedCode, narrowProfile, 12, []int{8}, Cost{6, 1, 6}},
		{nestedCode, narrowProfile, 12, []int{0, 8}, Cost{12, 2, 12}},
		{nestedCode, narrowProfile, 7, []int{0}, Cost{7, 1, 6}},
		{nestedCode, narrowProfile, 1, []int{0}, Cost{1, 1, 1}},
		{nestedCode, Profile{3, 3}, 12, []int{0}, Cost{6, 1, 3}},
		{nestedCode, wideProfile, 12, []int{0}, Cost{12, 1, 12}},
		{separateCode, narrowProfile, 12, []int{0}, Cost{6, 1, 6}},
	} {
		request := newReadRequest(
			removeSlots(test.code.listShards(test.profile), test.lostSlots...),
			test.usedSlots,
			test.lostSlots...)
		plan := requireCorrectPlan(t, request)
		require.Equal(t, test.expected, plan.Cost, "%+v", test)
		require.Equal(t, []uint64{gatewayNode}, plan.ComputeNodes)
	}
}

func TestDegradedReadStaysInItsStripeInAnySourceOrder(t *testing.T) {
	random := rand.New(rand.NewPCG(7, 8))
	for range 500 {
		code, slot := defaultCodes[random.IntN(2)], random.IntN(12)
		sources := removeSlots(code.listShards(narrowProfile), slot, random.IntN(15), random.IntN(15))
		random.Shuffle(len(sources), func(left, right int) { sources[left], sources[right] = sources[right], sources[left] })
		require.Equal(
			t,
			6,
			requireCorrectPlan(t, newReadRequest(sources, 12, slot)).Cost.Network,
			"slot %d from %v",
			slot,
			sources,
		)
	}
}

func TestRetiringParityServesReads(t *testing.T) {
	merge := newConversionRequest(separateCode, narrowProfile, wideProfile, 12)
	sources := removeSlots(slices.Concat(merge.Targets, merge.Sources), 0, 1, 6, 7)
	require.Equal(t, Cost{6, 1, 6}, requireCorrectPlan(t, newReadRequest(sources, 12, 0)).Cost)
}

func TestEarlierSourcesArePreferred(t *testing.T) {
	sources := removeSlots(nestedCode.listShards(wideProfile), 0)
	slices.Reverse(sources)
	plan := requireCorrectPlan(t, newReadRequest(sources, 12, 0))
	require.Equal(t, []int{11, 10, 9, 8, 7, 6, 5, 4, 3, 2, 1, 0}, plan.listSourcesDescending())

	copies := []Shard{{NewDataRole(3), 9}, {NewDataRole(3), 4}}
	require.Equal(t, []Input{{9, []Term{{0, 1}}}}, requireCorrectPlan(t, newReadRequest(copies, 12, 3)).Inputs)
}

func TestRelocationIsACopy(t *testing.T) {
	for _, code := range defaultCodes {
		for _, profile := range listProfiles(code) {
			sources := code.listShards(profile)
			for _, shard := range sources {
				request := Request{Sources: sources, Targets: []Shard{{shard.Role, spareNode}}, UsedSlots: 12}
				require.Equal(t, Cost{1, 1, 1}, requireCorrectPlan(t, request).Cost, "%s %s %s", code.Basis, profile, shard.Role)
			}
		}
	}
	merged := Request{
		Sources:   separateCode.listShards(narrowProfile),
		Targets:   []Shard{{NewParityRole(2, 0, 12), spareNode}},
		UsedSlots: 12,
	}
	require.Equal(t, Cost{2, 1, 1}, requireCorrectPlan(t, merged).Cost, "the old node merges before it sends")
}

func TestRepairCosts(t *testing.T) {
	for _, test := range []struct {
		profile   Profile
		lostSlots []int
		expected  Cost
	}{
		{narrowProfile, []int{2}, Cost{7, 1, 6}},
		{narrowProfile, []int{7, 8, 9}, Cost{6, 3, 8}},
		{narrowProfile, []int{13}, Cost{12, 2, 12}},
		{wideProfile, []int{2, 7, 13}, Cost{12, 3, 14}},
	} {
		shards := nestedCode.listShards(test.profile)
		request := Request{Sources: removeSlots(shards, test.lostSlots...), UsedSlots: 12}
		for _, shard := range shards {
			if !slices.Contains(request.Sources, shard) {
				request.Targets = append(request.Targets, Shard{shard.Role, shard.Node + spareNode})
			}
		}
		require.Equal(t, test.expected, requireCorrectPlan(t, request).Cost, "%+v", test)
	}
}

// Each conversion reads only what earlier conversions wrote, so an error would persist until the comparison.
func TestConvertedParityEqualsEncodedParity(t *testing.T) {
	t.Parallel()
	random := rand.New(rand.NewPCG(9, 10))
	for _, code := range []Code{nestedCode, separateCode, {20, 4, Nested}, {8, 2, Separate}} {
		profiles := listProfiles(code)
		for usedSlots := 1; usedSlots <= code.DataSlots; usedSlots++ {
			data := newRandomChunks(random, usedSlots, testChunkBytes)
			cycle := []Profile{{code.DataSlots / 2, code.ParitySlots}, {code.DataSlots, code.ParitySlots}}
			sequence := slices.Repeat(cycle, 3)
			for range 20 {
				sequence = append(sequence, profiles[random.IntN(len(profiles))])
			}
			store := newChunkStore(code.listShards(sequence[0]), data)
			for step, to := range sequence[1:] {
				request := newConversionRequest(code, sequence[step], to, usedSlots)
				plan, err := NewPlan(request)
				require.NoError(t, err)
				maps.Copy(store, executePlan(t, request, plan, store))
				retained := code.listShards(to)
				maps.DeleteFunc(store, func(shard Shard, _ []byte) bool { return !slices.Contains(retained, shard) })
				require.Equal(
					t,
					newChunkStore(retained, data),
					store,
					"%+v from %s to %s, %d used slots",
					code,
					sequence[step],
					to,
					usedSlots,
				)
			}
		}
	}
}

func TestPlanSurvivesEncoding(t *testing.T) {
	plan := requireCorrectPlan(t, newConversionRequest(separateCode, wideProfile, narrowProfile, 12))
	decoded, err := codec.Decode[Plan](codec.Encode(plan))
	require.NoError(t, err)
	require.Equal(t, *plan, decoded)
}

func TestNewPlanRejectsInvalidRequests(t *testing.T) {
	for _, request := range []Request{
		{UsedSlots: -1},
		{UsedSlots: MaxDataSlots + 1},
		{UsedSlots: 12, Sources: []Shard{{Role: NewParityRole(0, 6, 6)}}},
		{UsedSlots: 12, Targets: []Shard{{Role: NewParityRole(MaxParitySlots, 0, 6)}}},
	} {
		_, err := NewPlan(request)
		require.ErrorIs(t, err, errkind.Invalid, "%+v", request)
	}
	plan, err := NewPlan(Request{UsedSlots: 12})
	require.NoError(t, err)
	require.Empty(t, plan.Outputs)
}

func BenchmarkNewPlan(b *testing.B) {
	for _, benchmark := range []struct {
		name    string
		request Request
	}{
		{"read 6+3", newReadRequest(removeSlots(nestedCode.listShards(narrowProfile), 0), 12, 0)},
		{"read 12+3", newReadRequest(removeSlots(nestedCode.listShards(wideProfile), 0), 12, 0)},
		{"read 6+3 three lost", newReadRequest(removeSlots(nestedCode.listShards(narrowProfile), 0, 1, 7), 12, 0, 1, 7)},
		{"split", newConversionRequest(nestedCode, wideProfile, narrowProfile, 12)},
	} {
		b.Run(benchmark.name, func(b *testing.B) {
			for b.Loop() {
				if _, err := NewPlan(benchmark.request); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}

func BenchmarkGetFaultTolerance(b *testing.B) {
	shards := nestedCode.listShards(narrowProfile)
	b.Run("cached", func(b *testing.B) {
		for b.Loop() {
			GetFaultTolerance(shards, 12)
		}
	})
	b.Run("uncached", func(b *testing.B) {
		for b.Loop() {
			faultTolerances.entries.Purge()
			GetFaultTolerance(shards, 12)
		}
	})
}
