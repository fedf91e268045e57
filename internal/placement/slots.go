package placement

import (
	"cmp"
	"maps"
	"math/rand/v2"
	"slices"

	"restripe/internal/base/errkind"
	"restripe/internal/erasure"
)

// ErrTooFewNodes means that some stripe cannot have each of its chunks on a different node.
const ErrTooFewNodes errkind.Kind = "too few nodes"

// Request describes a volume to place.
type Request struct {
	DataSlots int
	Profile   erasure.Profile
	// Current has the node of each slot. Slots with ID 0 and slots beyond its length are empty. Slots beyond
	// DataSlots+ParityCount are dropped. Its nodes need not be among Candidates.
	Current []Node
	// Candidates are the nodes that may receive a slot, each listed once.
	Candidates []Node
	// Avoided nodes are no candidates for the moment. PlaceVolume keeps them on its ring, which would otherwise shift.
	Avoided []Node
	// Cohort is the preferred cohort, or "" for none.
	Cohort string
	// Random makes the result reproducible. If it is nil, a randomly seeded generator is used.
	Random *rand.Rand
}

// PlaceSlots fills the empty slots so that each stripe has distinct nodes, or fails with ErrTooFewNodes. Among
// such placements it prefers, in this order:
//
//  1. at most ParityCount chunks of each stripe in a joined rack, or else in a rack, or else on a host;
//  2. the fewest slots that share a node, so that a later merge moves nothing;
//  3. at most ParityCount slots of the volume in a rack;
//  4. new nodes from one cohort: Cohort, else that of most kept nodes, else one drawn by free space;
//  5. an even spread over racks;
//  6. nodes drawn at random, weighted by FreeBytes.
func PlaceSlots(request Request) ([]Node, error) {
	if slots, isTolerant := placeOverJoinedRacks(request, placeOverRacks); isTolerant {
		return slots, nil
	}
	slots, err := placeOverRacks(request)
	if err == nil && GetToleratedDomain(request.DataSlots, request.Profile, slots) == NodeDomain {
		if spread, isHostTolerant := placeOverHosts(request, placeOverRacks); isHostTolerant {
			return spread, nil
		}
	}
	return slots, err
}

// placeOverRacks is PlaceSlots without regard to hosts.
func placeOverRacks(request Request) ([]Node, error) {
	if err := request.validate(); err != nil {
		return nil, err
	}
	current := newVolume(request.DataSlots, request.Profile, request.Current)
	for stripe := range current.getStripeCount() {
		if hasDuplicateNode(current.listStripeNodes(stripe)) {
			return nil, ErrTooFewNodes.Errorf("stripe %d of profile %s needs %d distinct nodes, but its kept slots share a node",
				stripe, request.Profile, request.Profile.DataCount+request.Profile.ParityCount)
		}
	}
	candidates := drawCandidates(request.Candidates, request.Random)
	best, found := fillVolume(current, candidates)
	if !found {
		emptyCount := countEmpty(current.slots)
		return nil, ErrTooFewNodes.Errorf("profile %s needs %d distinct nodes per stripe: %d candidate nodes cannot fill %d of %d slots",
			request.Profile, request.Profile.DataCount+request.Profile.ParityCount, len(candidates), emptyCount, len(current.slots))
	}
	for _, members := range listCohorts(request.Cohort, current, candidates) {
		if len(members) == len(candidates) {
			break
		}
		if placed, found := fillVolume(current, members); found && placed.getRuleScore() >= best.getRuleScore() {
			return placed.slots, nil
		}
	}
	return best.slots, nil
}

func (request Request) validate() error {
	code := erasure.Code{DataSlots: request.DataSlots, ParitySlots: request.Profile.ParityCount, Basis: erasure.Separate}
	if err := code.ValidateProfile(request.Profile); err != nil {
		return err
	}
	if index := slices.IndexFunc(request.Candidates, isEmpty); index >= 0 {
		return errkind.Invalid.Errorf("placement candidate %d has node ID 0", index)
	}
	return nil
}

// getRuleScore has one bit for each of rules 1 to 3 of PlaceSlots that holds, rule 1 being the most significant.
func (v volume) getRuleScore() int {
	merged := Evaluate(v.dataSlots, erasure.Profile{DataCount: v.dataSlots, ParityCount: v.profile.ParityCount}, v.slots)
	score := 0
	for _, holds := range []bool{v.isRackTolerant(), merged.HasDistinctNodes, merged.IsRackTolerant} {
		score <<= 1
		if holds {
			score |= 1
		}
	}
	return score
}

func (v volume) isRackTolerant() bool {
	return Evaluate(v.dataSlots, v.profile, v.slots).IsRackTolerant
}

// candidate is a node with an exponentially distributed key whose rate is its free space. The smallest key of
// any set of candidates is a draw from that set weighted by free space.
type candidate struct {
	*Node
	key float64
}

func compareKeys(left, right candidate) int {
	return cmp.Compare(left.key, right.key)
}

func drawCandidates(nodes []Node, random *rand.Rand) []candidate {
	drawExponential := rand.ExpFloat64
	if random != nil {
		drawExponential = random.ExpFloat64
	}
	candidates := make([]candidate, len(nodes))
	for index := range nodes {
		candidates[index] = candidate{Node: &nodes[index], key: drawExponential() / float64(max(nodes[index].FreeBytes, 1))}
	}
	return candidates
}

// listCohorts returns the candidates of each cohort that the volume may be confined to, in order of preference.
func listCohorts(preferred string, current volume, candidates []candidate) [][]candidate {
	members := map[string][]candidate{}
	for _, node := range candidates {
		members[node.Cohort] = append(members[node.Cohort], node)
	}
	var cohorts [][]candidate
	if preferred != "" {
		cohorts = append(cohorts, members[preferred])
	}
	if cohort, hasKeptNodes := GetMostCommonCohort(current.slots); hasKeptNodes {
		return append(cohorts, members[cohort])
	}
	smallestKeys := map[string]float64{}
	for cohort, nodes := range members {
		smallestKeys[cohort] = slices.MinFunc(nodes, compareKeys).key
	}
	for _, cohort := range slices.SortedFunc(maps.Keys(members), func(left, right string) int {
		return cmp.Compare(smallestKeys[left], smallestKeys[right])
	}) {
		cohorts = append(cohorts, members[cohort])
	}
	return cohorts
}

// SpansCohorts reports whether slots, none of which is empty, lie in more than one cohort.
func SpansCohorts(slots []Node) bool {
	return slices.ContainsFunc(slots, func(node Node) bool { return node.Cohort != slots[0].Cohort })
}

// GetMostCommonCohort returns false if all of slots are empty.
func GetMostCommonCohort(slots []Node) (cohort string, found bool) {
	slotCounts := map[string]int{}
	for _, node := range slots {
		if !isEmpty(node) {
			if slotCounts[node.Cohort]++; slotCounts[node.Cohort] > slotCounts[cohort] {
				cohort = node.Cohort
			}
		}
	}
	return cohort, len(slotCounts) > 0
}
