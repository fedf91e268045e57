package backup

import (
	"context"
	"slices"

	"restripe/internal/cluster"
	"restripe/internal/config"
	"restripe/internal/erasure"
	"restripe/internal/metadata"
	"restripe/internal/metadata/volumemeta"
	"restripe/internal/shard"
	"restripe/internal/tablet"
	"restripe/internal/tablet/table"
)

// restoreMoves follows the copy of a tablet's records. It points each extent whose row is impaired at a better copy, if
// a move has made one, and counts the lost rows that remain.
func (r *restorer) restoreMoves(ctx context.Context, id tablet.ID, survey *tabletSurvey) error {
	search := &copySearch{
		survey: r.survey, dataSlots: r.clusterMap.Config.Settings.Code.DataSlots,
		sought: newScratchTable[*soughtExtent](r.scratch),
	}
	copiedKeys, verifiedRows := newScratchTable[struct{}](r.scratch), newScratchTable[struct{}](r.scratch)
	destinations, err := search.listCopiedKeys(ctx, survey.listedPackedBlocks, copiedKeys)
	if err != nil || len(destinations) == 0 && !survey.impairedRows.hasEntries.Load() {
		return err
	}
	err = r.visitRecords(id, func(record tablet.Record) error {
		member, isExtent, err := volumemeta.ParseExtentRecord(record)
		if err != nil || !isExtent {
			return err
		}
		_, isCopied, err := copiedKeys.getEntry(member.Key)
		if isCopied {
			err = survey.verifyCopiedRow(ctx, member.Extent, verifiedRows)
		}
		if err != nil {
			return err
		}
		impaired, isImpaired, err := survey.impairedRows.getEntry(
			encodeRowAddress(volumemeta.GetRowAddress(member.Extent)))
		if !isImpaired {
			return err
		}
		return search.sought.putEntry(member.Key, &soughtExtent{extent: member.Extent, tolerance: impaired.Tolerance})
	})
	if err != nil || !search.sought.hasEntries.Load() {
		return err
	}
	if err := search.searchVolumes(ctx, destinations); err != nil {
		return err
	}
	copies := newScratchTable[chosenCopy](r.scratch)
	err = search.sought.visitEntries(func(key []byte, sought *soughtExtent) error {
		if sought.copyRow == nil {
			return survey.countRowIfLost(volumemeta.GetRowAddress(sought.extent))
		}
		r.survey.movedExtentCount.Add(1)
		return copies.putEntry(table.AppendInteger(encodeRowAddress(sought.copyRow.RowAddress),
			sought.copyExtent.Offset), chosenCopy{Key: key, Sought: sought})
	})
	if err != nil || !copies.hasEntries.Load() {
		return err
	}
	return r.storeChosenCopies(ctx, survey, copies)
}

// chosenCopy is the key of an extent, and the result of its search.
type chosenCopy struct {
	_      struct{} `cbor:",toarray"`
	Key    []byte
	Sought *soughtExtent
}

// countRowIfLost adds a lost row to lostRowCount. It clears the row's IsLost, so that its other members do not count it
// again.
func (s *tabletSurvey) countRowIfLost(address volumemeta.RowAddress) error {
	impaired, _, err := s.impairedRows.getEntry(encodeRowAddress(address))
	if !impaired.IsLost {
		return err
	}
	s.lostRowCount.Add(1)
	impaired.IsLost = false
	return s.impairedRows.putEntry(encodeRowAddress(address), impaired)
}

// storeChosenCopies requires at least one copy, and keys that sort by volume, block and offset. It holds those of one
// volume in memory.
func (r *restorer) storeChosenCopies(
	ctx context.Context, survey *tabletSurvey, copies *scratchTable[chosenCopy],
) error {
	var rows []*foundRow
	members := map[*foundRow][]volumemeta.MovedMember{}
	err := copies.visitEntries(func(_ []byte, chosen chosenCopy) error {
		row := chosen.Sought.copyRow
		if len(rows) > 0 && rows[0].Volume != row.Volume {
			if err := r.storeRecoveredRows(ctx, survey, rows, members); err != nil {
				return err
			}
			rows = nil
			clear(members)
		}
		if len(rows) == 0 || rows[len(rows)-1].Block != row.Block {
			rows = append(rows, row)
		}
		row = rows[len(rows)-1]
		members[row] = append(members[row], volumemeta.MovedMember{
			Member:    volumemeta.Member{Key: chosen.Key, Extent: chosen.Sought.extent},
			NewExtent: chosen.Sought.copyExtent,
		})
		return nil
	})
	if err != nil {
		return err
	}
	return r.storeRecoveredRows(ctx, survey, rows, members)
}

// storeRecoveredRows takes the rows of one volume. Each is a transaction of its own, and they share counters of old
// rows, so they commit in turn.
func (r *restorer) storeRecoveredRows(
	ctx context.Context, survey *tabletSurvey, rows []*foundRow, members map[*foundRow][]volumemeta.MovedMember,
) error {
	id := rows[0].Volume
	var batch metadata.RestoreBatch
	volume, isListed := survey.volumes[id]
	if !isListed {
		volume = r.newRecoveredVolume(id, rows)
		batch.RecoveredVolume = volume
	}
	for _, row := range rows {
		batch.RecoveredRow = &volumemeta.RecoveredRow{Members: members[row], TotalBytes: row.totalBytes}
		if err := r.storeBatch(ctx, tablet.ID(id.GetTablet()), batch); err != nil {
			return err
		}
		batch.RecoveredVolume = nil
		for index, file := range r.survey.files[id] {
			if row.holders[index] && slices.ContainsFunc(volume.Shards, func(entry volumemeta.Shard) bool {
				return entry.Number == file.number
			}) {
				r.survey.unknownBlockCount.Add(-row.shape.ChunkBlocks)
			}
		}
	}
	return nil
}

func (r *restorer) newRecoveredVolume(id shard.VolumeID, rows []*foundRow) *volumemeta.Volume {
	volume := volumemeta.NewRecoveredVolume(id, r.clusterMap.Config.Settings.Code, r.epoch)
	volume.CreatedAt = r.StartedAt
	files := r.survey.files[id]
	for _, file := range files {
		if !file.role.IsData() {
			// The backup may precede a rise of the parity slot count.
			volume.Code.ParitySlots = max(volume.Code.ParitySlots, int(file.role.Index)+1)
		}
	}
	volume.Profile = inferProfile(volume.Code, files, r.getPolicyProfile(files), r.countStorageNodes())
	inferShards(&volume, files, rows, r.placeholderNode)
	if slices.ContainsFunc(volume.Shards, func(entry volumemeta.Shard) bool {
		return entry.Node == r.placeholderNode
	}) {
		r.volumeNodes.Store(r.placeholderNode, struct{}{})
	}
	return &volume
}

// getPolicyProfile returns the profile that the backup's policies ask of a volume on the nodes of files.
func (r *restorer) getPolicyProfile(files []shardFile) (profile erasure.Profile) {
	for _, file := range files {
		profile = cluster.CombineProfiles(profile,
			r.clusterMap.Config.GetPolicy(r.survey.nodes[file.node].Info.Cohort).Profile)
	}
	return profile
}

// countStorageNodes returns the size of the cluster, whether it has grown since the backup or some nodes are missing.
func (r *restorer) countStorageNodes() int {
	listedCount, reachedCount := 0, 0
	for _, node := range r.clusterMap.Nodes {
		if node.HasRole(config.RoleStorage) && !node.State.NeedsRebuild() {
			listedCount++
		}
	}
	for _, node := range r.survey.nodes {
		if node.Info.HasRole(config.RoleStorage) {
			reachedCount++
		}
	}
	return max(listedCount, reachedCount)
}
