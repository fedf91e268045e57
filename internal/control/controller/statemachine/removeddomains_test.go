package statemachine_test

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/knownbug"
	"restripe/internal/control/controller/statemachine"
	"restripe/internal/erasure"
	"restripe/internal/metadata"
	"restripe/internal/placement"
)

// The open part of F280: getProfileDomain counts one missing rack or host, but not two.
func TestRestoredVolumeKeepsItsProfileUntilRemovedDomainsAreReplaced(t *testing.T) {
	const nodesPerDomain = 16
	for _, domain := range []placement.Domain{placement.HostDomain, placement.RackDomain} {
		for _, removedDomainCount := range []int{1, 2} {
			t.Run(fmt.Sprint(domain, "/", removedDomainCount), func(t *testing.T) {
				options := modelOptions{basis: erasure.Nested, profile: narrowProfile, nodeCount: 3 * nodesPerDomain, rackCount: 3}
				if domain == placement.HostDomain {
					options.rackCount = 1
				}
				m := newModel(t, options)
				if domain == placement.HostDomain {
					m.setHosts(nodesPerDomain)
					m.now = m.now.Add(time.Minute)
				}
				m.record.IsSealed, m.record.Kind = true, metadata.PackedVolume
				m.runUntil(statemachine.Wait)
				require.Equal(t, domain, m.cachedMap.GetToleratedDomain(&m.record.Volume))
				m.widenPolicy("restore")

				nodesByDomain := map[string][]*modelNode{}
				for _, node := range m.nodes {
					name := m.rootMap.Nodes[node.ID].GetPlacementNode().GetDomainName(domain)
					nodesByDomain[name] = append(nodesByDomain[name], node)
				}
				for _, name := range slices.Sorted(maps.Keys(nodesByDomain))[:removedDomainCount] {
					// A repair follows each removal, so the volume stays readable in every placement.
					for _, node := range nodesByDomain[name] {
						m.repairWithoutNodes([]*modelNode{node}, true)
					}
				}
				if removedDomainCount == 1 {
					require.Equal(t, narrowProfile, m.record.Profile)
					return
				}
				var violation error
				if m.record.Profile != narrowProfile {
					violation = fmt.Errorf("the volume was merged to %v, which cannot tolerate the loss of one of 3 %vs", m.record.Profile, domain)
				}
				knownbug.ExpectFailure(t, "F280", violation)
			})
		}
	}
}
