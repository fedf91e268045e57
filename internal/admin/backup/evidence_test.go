package backup

import (
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/topology"
	"restripe/internal/control/coordinator/membership"
	"restripe/internal/metadata"
	"restripe/internal/metadata/volumemeta"
	"restripe/internal/shard"
	"restripe/internal/storage"
)

func TestOnlyPunchedBlocksAreEvidenceOfALostRow(t *testing.T) {
	// Each key has one character for each of the 4 shards of a row: punched, on a missing node, with a device error, or stored as a hole.
	for states, isExpectedLost := range map[string]bool{"....": true, "???.": true, "???e": false, "..?e": true, "ssss": false, ".sss": false} {
		volume := &volumemeta.Volume{ID: shard.NewVolumeID(1, 1), Code: metadata.NewDefaultSettings().Code, Profile: wideProfile}
		s := &tabletSurvey{
			survey: &survey{nodes: nodeSet{}, files: map[shard.VolumeID][]shardFile{}}, volumes: map[shard.VolumeID]*volumemeta.Volume{volume.ID: volume},
			inspectVolume: func(shard.VolumeID) ([]shard.Ranges, error) { return make([]shard.Ranges, len(states)), nil },
			verifyBlock:   func(file storage.Location, _ int64) (bool, error) { return states[file.Shard.Number] == 's', nil },
			impairedRows:  newScratchTable[impairedRow](newTestScratchDatabase(t)),
		}
		for _, role := range volume.Code.ListRoles(wideProfile) {
			if !role.IsStored(1) {
				continue
			}
			entry := volumemeta.Shard{Number: uint32(len(volume.Shards)), Role: role, Node: topology.NodeID(len(volume.Shards) + 1)}
			if volume.Shards = append(volume.Shards, entry); states[entry.Number] != '?' {
				s.nodes[entry.Node] = membership.RestoreState{}
				s.addFiles(entry.Node, []shard.ID{volume.GetShardID(entry)})
			}
			if states[entry.Number] == 'e' {
				s.unreadableFiles.Store(volume.GetShardID(entry), struct{}{})
			}
		}
		isLost, err := s.IsRowLost(volume.ID, shard.Range{Count: 1}, 1)
		require.NoError(t, err)
		require.Equal(t, isExpectedLost, isLost, states)
		_, isImpaired, err := s.impairedRows.getEntry(encodeRowAddress(volumemeta.RowAddress{Volume: volume.ID}))
		require.NoError(t, err)
		require.True(t, isImpaired, "a moved copy is sought for %s", states)
	}
}
