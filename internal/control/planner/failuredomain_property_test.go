package planner_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/cluster/reconfig"
	"restripe/internal/control/planner"
	"restripe/internal/erasure"
	"restripe/internal/metadata/volumemeta"
	"restripe/internal/placement"
)

const topologyEventCount = 12

// topologySimulator applies operator commands and outages to one volume.
// Its oracle uses only the model's disks and domainIndexes.
type topologySimulator struct {
	*model
	usesRacks     bool
	domainIndexes map[topology.NodeID]int
	domainCount   int
	cohorts       []string
	// isToleranceRequired is set once all policies outside a wave have fitted the nodes that are up. No event clears
	// it.
	isToleranceRequired bool
	backupVolume        volumemeta.Volume
	backupMap           *cluster.Map
	history             []string
	violation           string
}

func TestFailureDomainProperties(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	violationCounts, shortestHistories := map[string]int{}, map[string][]string{}
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			s := newTopologySimulator(t, seed)
			t.Cleanup(func() {
				if t.Failed() {
					t.Log(strings.Join(s.history, "; "))
				}
			})
			if s.runHistory(1 + int(seed)%topologyEventCount); s.violation == "" {
				return
			}
			if violationCounts[s.violation]++; violationCounts[s.violation] == 1 ||
				len(s.history) < len(shortestHistories[s.violation]) {
				shortestHistories[s.violation] = s.history
			}
		})
	}
	for _, violation := range slices.Sorted(maps.Keys(violationCounts)) {
		t.Errorf("%d of %d seeds: %s\n%s", violationCounts[violation], *seedCount, violation,
			strings.Join(shortestHistories[violation], "; "))
	}
}

func newTopologySimulator(t *testing.T, seed uint64) *topologySimulator {
	random := rand.New(rand.NewPCG(seed, 2))
	s := &topologySimulator{
		usesRacks: random.IntN(2) == 0, domainIndexes: map[topology.NodeID]int{}, domainCount: 3 + random.IntN(4),
	}
	options := modelOptions{
		basis:     pickElement(random, allBases),
		profile:   pickElement(random, []erasure.Profile{narrowProfile, wideProfile}),
		nodeCount: 15 + random.IntN(12), rackCount: 1, seed: seed,
	}
	s.cohorts = []string{cohortName, otherCohortName}[:1+random.IntN(2)]
	options.nodeCount *= len(s.cohorts)
	s.model = newModel(t, options)
	for index, node := range s.nodes {
		s.assignDomain(node, index%s.domainCount)
		node.Cohort = s.cohorts[index*len(s.cohorts)/len(s.nodes)]
	}
	s.record.IsSealed = true
	s.recordEvent("seed %d: %d nodes, %d domains, %d cohorts, racks=%v, %s",
		seed, options.nodeCount, s.domainCount, len(s.cohorts), s.usesRacks, options.profile)
	s.runUntilIdle()
	s.createBackup()
	return s
}

func (s *topologySimulator) recordEvent(format string, arguments ...any) {
	s.history = append(s.history, fmt.Sprintf(format, arguments...))
}

func (s *topologySimulator) recordViolation(violation string) {
	if s.violation == "" {
		s.violation = violation
	}
}

func (s *topologySimulator) assignDomain(node *modelNode, domainIndex int) {
	s.domainIndexes[node.ID], node.Address, node.Rack = domainIndex, fmt.Sprintf("host%d:%d", domainIndex, node.ID),
		"rack0"
	if s.usesRacks {
		node.Rack = fmt.Sprint("rack", domainIndex)
	}
}

func (s *topologySimulator) runHistory(eventCount int) {
	events := []func(){
		s.convertPolicy, s.convertPolicy, s.stopNodes, s.stopNodes, s.startAllNodes, s.removeDeadNodes, s.drainNodes,
		s.addDomain, s.createBackup, s.restoreBackup, s.moveNode, s.moveRows,
	}
	for index := 0; index < eventCount && s.violation == ""; index++ {
		pickElement(s.random, events)()
		s.runUntilIdle()
	}
	s.startAllNodes()
	step, policy := s.runUntilIdle(), s.rootMap.GetPolicy(cohortName)
	hasOtherPolicy := func(cohort string) bool { return s.rootMap.GetPolicy(cohort) != policy }
	isPolicyBinding := !policy.IsFrozen && !slices.ContainsFunc(s.cohorts, hasOtherPolicy)
	isTolerant := len(s.listFatalDomains(s.record.ListCommittedShards())) == 0
	switch {
	case s.isToleranceRequired && s.canPlaceStripe(narrowProfile) && !isTolerant:
		s.recordViolation("convergence: the volume does not regain its tolerance")
	case isPolicyBinding && s.record.Profile != policy.Profile &&
		(!s.isToleranceRequired || s.canPlaceStripe(policy.Profile)):
		s.recordViolation(fmt.Sprint("policy: the volume does not reach its policy: ", step.Err))
	case s.record.ContainsShard(func(entry volumemeta.Shard) bool { return s.getNode(entry.Node).intent.IsDraining }):
		s.recordViolation(fmt.Sprint("drain: an accepted drain does not finish: ", step.Err))
	}
}

// runUntilIdle checks after each step that the dropped shards have made no further domain's loss fatal.
func (s *topologySimulator) runUntilIdle() planner.Step {
	s.now = s.now.Add(time.Minute)
	for range maxStepCount {
		s.syncMaps(cluster.NodeLost)
		s.isToleranceRequired = s.isToleranceRequired || !s.rootMap.Wave.IsActive() && s.canPlaceAllPolicies()
		w, fatalBefore := s.startWorker(), s.listFatalDomains(s.record.ListCommittedShards())
		if w.step.Action == planner.Wait {
			return w.step
		}
		w.runRemainingPhases()
		isNewlyFatal := func(domainIndex int) bool { return !slices.Contains(fatalBefore, domainIndex) }
		if s.isToleranceRequired && slices.ContainsFunc(s.listFatalDomains(s.record.ListCommittedShards()),
			isNewlyFatal) {
			s.recordViolation(fmt.Sprintf("release: step %q makes the loss of a domain fatal, tolerant before=%v",
				w.step.Action, len(fatalBefore) == 0))
		}
	}
	s.recordViolation("livelock")
	return planner.Step{}
}

// listFatalDomains counts the files of nodes that are down, and not those of removed ones.
func (s *topologySimulator) listFatalDomains(shards []volumemeta.Shard) (fatal []int) {
	for domainIndex := range s.domainCount {
		remaining := slices.DeleteFunc(slices.Clone(shards), func(entry volumemeta.Shard) bool {
			node := s.getNode(entry.Node)
			return node.isReplaced || node.files[entry.Number].getValidRows()&1 == 0 ||
				s.domainIndexes[node.ID] == domainIndex
		})
		if !isDecodable(remaining, dataSlotCount, nil) {
			fatal = append(fatal, domainIndex)
		}
	}
	return fatal
}

func (s *topologySimulator) listMembers() []*modelNode {
	return slices.DeleteFunc(slices.Clone(s.nodes), func(node *modelNode) bool {
		return node.isReplaced || node.intent.IsDraining
	})
}

func (s *topologySimulator) canPlaceStripe(profile erasure.Profile) bool {
	nodeCounts, chunkCount := map[int]int{}, 0
	for _, node := range s.listMembers() {
		if node.isUp && nodeCounts[s.domainIndexes[node.ID]] < profile.ParityCount {
			nodeCounts[s.domainIndexes[node.ID]]++
			chunkCount++
		}
	}
	return chunkCount >= profile.GetWidth()
}

// selectNodes returns one member, or all members of its domain.
func (s *topologySimulator) selectNodes() (ids []topology.NodeID) {
	members := s.listMembers()
	selected, isWholeDomain := pickElement(s.random, members), s.random.IntN(2) == 0
	for _, node := range members {
		if node == selected || isWholeDomain && s.domainIndexes[node.ID] == s.domainIndexes[selected.ID] {
			ids = append(ids, node.ID)
		}
	}
	return ids
}

func (s *topologySimulator) convertPolicy() {
	profile := pickElement(s.random, []erasure.Profile{narrowProfile, wideProfile})
	cohorts := pickElement(s.random, [][]string{s.cohorts, {pickElement(s.random, s.cohorts)}})
	if s.startWave(cluster.WaveRequest{Profile: profile, Cohorts: cohorts}) != nil {
		return
	}
	s.recordEvent("convert %s to %s", cohorts, profile)
	if s.random.IntN(4) == 0 {
		pickElement(s.random, []func(){s.moveRows, s.moveNode})()
	}
	s.runUntilIdle()
	state := cluster.WaveFinished
	if s.record.Profile != profile || s.random.IntN(3) == 0 {
		s.recordEvent("cancel")
		state = cluster.WaveCancelled
	}
	_ = s.setWaveState(state)
}

func (s *topologySimulator) stopNodes() {
	ids := s.selectNodes()
	if !isDecodable(s.listReadableChunks(0), dataSlotCount, ids) ||
		!isDecodable(s.listReadableChunks(1), s.usedSlots[1], ids) {
		return
	}
	s.recordEvent("stop %d", ids)
	for _, id := range ids {
		s.crashNode(s.getNode(id))
	}
}

func (s *topologySimulator) startAllNodes() {
	s.recordEvent("start all")
	for _, node := range s.nodes {
		if !node.isUp {
			s.restartNode(node)
		}
	}
}

func (s *topologySimulator) isRemovalAccepted(ids []topology.NodeID) bool {
	remaining := s.rootMap.PreviewNodes(ids, cluster.NewDrainChange(true))
	return len(ids) > 0 && len(s.listMembers())-len(ids) >= wideProfile.GetWidth() &&
		reconfig.CheckRequiredDomains(remaining, s.rootMap) == nil
}

func (s *topologySimulator) removeDeadNodes() {
	var ids []topology.NodeID
	for _, node := range s.listMembers() {
		if !node.isUp {
			ids = append(ids, node.ID)
		}
	}
	if !s.isRemovalAccepted(ids) {
		return
	}
	s.recordEvent("remove %d", ids)
	for _, id := range ids {
		s.getNode(id).isReplaced = true
	}
}

// drainNodes also applies the check that the drain command runs on each volume.
func (s *topologySimulator) drainNodes() {
	ids, environment := s.selectNodes(), s.getEnvironment()
	environment.Map = s.rootMap.PreviewNodes(ids, cluster.NewDrainChange(true))
	if !s.isRemovalAccepted(ids) || planner.PlanDrain(s.readVolumeState(), environment).Err != nil {
		return
	}
	s.recordEvent("drain %d", ids)
	for _, id := range ids {
		s.getNode(id).intent = cluster.NodeIntent{IsDraining: true, AllowsOtherCohorts: true}
	}
}

func (s *topologySimulator) addDomain() {
	nodeCount := 3 + s.random.IntN(3)
	s.recordEvent("add a domain of %d", nodeCount)
	for range nodeCount {
		s.addNode("")
		s.assignDomain(s.nodes[len(s.nodes)-1], s.domainCount)
	}
	s.domainCount++
}

func (s *topologySimulator) createBackup() {
	s.recordEvent("backup")
	s.backupVolume, s.backupMap = s.record.CloneVolume(), s.rootMap
}

// restoreBackup lists the newer shards as retiring ones, as package backup does.
// It keeps the current node table and failure domain, which the nodes store.
func (s *topologySimulator) restoreBackup() {
	isDown := func(node *modelNode) bool { return !node.isUp && !node.isReplaced }
	if s.backupVolume.Operation != nil || s.backupVolume.Suspended != nil || slices.ContainsFunc(s.nodes, isDown) {
		return
	}
	s.recordEvent("restore")
	restored := s.backupVolume.CloneVolume()
	for _, entry := range restored.ListCommittedShards() {
		s.destroyedRows[entry.Number] |= s.liveRows &^ s.getNode(entry.Node).files[entry.Number].getValidRows()
	}
	for _, entry := range s.record.ListCommittedShards() {
		if !restored.HasShard(entry.Number) {
			restored.Retiring = append(restored.Retiring,
				volumemeta.Shard{Number: entry.Number, Role: entry.Role, Node: entry.Node, HasMissedScrub: true})
			if !entry.Role.IsData() && int(entry.Role.End-entry.Role.Start) < restored.Profile.DataCount {
				restored.RetiringProfile = new(narrowProfile)
			}
		}
	}
	config := s.backupMap.Config
	config.FailureDomain = s.rootMap.FailureDomain
	config.Restore.Epoch = s.rootMap.Restore.Epoch + 1
	restored.Verified = volumemeta.ScrubMark{}
	restored.ShardCount = uint32(config.Restore.Epoch) * firstRestoredShardNumber
	s.record.Volume = restored
	s.publishConfig(config)
	for _, node := range s.nodes {
		node.Incarnation++
	}
}

func (s *topologySimulator) canPlaceAllPolicies() bool {
	isUnplaceable := func(cohort string) bool { return !s.canPlaceStripe(s.rootMap.GetPolicy(cohort).Profile) }
	return !slices.ContainsFunc(s.cohorts, isUnplaceable)
}

// moveNode is a change of a node's host, or the confirmation of its new rack.
func (s *topologySimulator) moveNode() {
	node, domainIndex := pickElement(s.random, s.listMembers()), s.random.IntN(s.domainCount)
	s.recordEvent("move node %d to domain %d", node.ID, domainIndex)
	s.assignDomain(node, domainIndex)
}

// moveRows replaces the volume by a destination of a compaction: a packed volume in any cohort, of any write profile
// that the failure domain allows. Nothing in its record tells which tolerance the source had.
func (s *topologySimulator) moveRows() {
	request := placement.Request{DataSlots: dataSlotCount, Cohort: pickElement(s.random, s.cohorts), Random: s.random}
	request.Profile = pickElement(s.random, cluster.ListWriteProfiles(s.rootMap.GetPolicy(request.Cohort).Profile))
	for _, node := range s.rootMap.ListNodes(cluster.Node.IsRemainingStorage) {
		request.Candidates = append(request.Candidates, node.GetPlacementNode())
	}
	slots, err := placement.PlaceVolume(request, s.random.Uint64N(100))
	if err != nil || placement.GetToleratedDomain(dataSlotCount, request.Profile, slots) < s.rootMap.FailureDomain {
		return
	}
	s.recordEvent("move rows to %s at %s", request.Cohort, request.Profile)
	volume := volumemeta.Volume{
		ID: s.record.ID, Kind: volumemeta.PackedVolume, Code: s.record.Code, Profile: request.Profile, IsSealed: true,
		CreatedAt: s.now, CreationWave: s.rootMap.Wave.ID, Verified: volumemeta.ScrubMark{Time: s.now},
		ShardCount: s.record.ShardCount,
	}
	for _, role := range volume.Code.ListRoles(volume.Profile) {
		node := s.rootMap.Nodes[topology.NodeID(slots[volume.Code.GetSlot(role)].ID)]
		entry := volumemeta.Shard{Number: volume.ShardCount, Role: role, Node: node.ID, AuditedEpoch: node.Epoch}
		s.writeChunks(entry, s.liveRows)
		volume.Shards = append(volume.Shards, entry)
		volume.ShardCount++
	}
	volume.SortShards()
	volume.IsNarrowed = volume.Profile != s.rootMap.GetPolicyProfile(volume.ListSlotNodes())
	s.record.Volume = volume
	// The model has one volume, so it cannot restore a backup that lists the source.
	s.createBackup()
}
