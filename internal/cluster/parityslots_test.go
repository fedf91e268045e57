package cluster

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/erasure"
	"restripe/internal/metadata"
	"restripe/internal/tablet"
)

func TestRaisingParitySlots(t *testing.T) {
	for racks, expected := range map[string]struct {
		refusal                 string
		voterCount, largestRack int
	}{
		"abcdabcd":                  {refusal: "would not survive as many losses: a tablet can have 8 voters"},
		"aaaaaaaaabbbc":             {refusal: "would no longer survive the loss of a rack"},
		"abcabcabc":                 {voterCount: 9, largestRack: 3},
		"abcdabcdabcd":              {voterCount: 12, largestRack: 3},
		"abcdabcdabcdabc":           {voterCount: 12, largestRack: 3},
		"abcdabcdabcdaaaa":          {voterCount: 12, largestRack: 3},
		strings.Repeat("abcde", 3):  {voterCount: 15, largestRack: 3},
		strings.Repeat("abcd", 4):   {voterCount: 16, largestRack: 4},
		strings.Repeat("abcdef", 3): {voterCount: 16, largestRack: 3},
	} {
		t.Run(racks, func(t *testing.T) {
			clusterMap, _ := newRackMapWithAmpleSpace(racks)
			voters := clusterMap.PlaceNewTablet(metadata.RootTablet)
			clusterMap.Tablets = map[tablet.ID]Tablet{metadata.RootTablet: {Members: voters}}
			require.NoError(t, clusterMap.CheckParitySlots(3))
			require.ErrorContains(t, clusterMap.CheckParitySlots(2), "cannot fall from 3 to 2")
			if expected.refusal != "" {
				require.ErrorContains(t, clusterMap.CheckParitySlots(4), expected.refusal)
				return
			}
			require.NoError(t, clusterMap.CheckParitySlots(4))
			clusterMap.Settings.Code.ParitySlots = 4
			voters = clusterMap.PlanMembers(voters)
			require.Len(t, voters, expected.voterCount)
			require.Equal(t, expected.largestRack, clusterMap.CountLargestRack(voters))
			require.ElementsMatch(t, voters, clusterMap.PlanMembers(voters))
		})
	}
}

func TestMinParityCountDoesNotRiseAheadOfTheData(t *testing.T) {
	config := Config{Settings: metadata.NewDefaultSettings()}
	config.Settings.Code.ParitySlots = 4
	config.Policies = map[string]Policy{"old": {Profile: erasure.Profile{DataCount: 12, ParityCount: 4}}}
	require.Equal(t, 3, config.GetMinParityCount())
	config.Wave.Previous = map[string]erasure.Profile{"old": {DataCount: 12, ParityCount: 2}}
	require.Equal(t, 2, config.GetMinParityCount())
}
