package backup

import (
	"context"
	"slices"

	"restripe/internal/cluster"
	"restripe/internal/config"
	"restripe/internal/erasure"
	"restripe/internal/metadata"
	"restripe/internal/shard"
	"restripe/internal/tablet"
)

// restoreMoves follows the copy of a tablet's records. It points each extent whose row is impaired at a better copy, if a
// move has made one, and counts the lost rows that remain.
func (r *restorer) restoreMoves(ctx context.Context, id tablet.ID, survey *tabletSurvey) error {
	search := &copySearch{survey: r.survey, dataSlots: r.clusterMap.Config.Settings.Code.DataSlots, sought: map[string]*soughtExtent{}}
	if len(survey.impairedRows) == 0 {
		return nil
	}
	err := r.visitRecords(id, func(record tablet.Record) error {
		member, isExtent, err := metadata.ParseExtentRecord(record)
		if impaired, isImpaired := survey.impairedRows[metadata.GetRowAddress(member.Extent)]; isExtent && isImpaired {
			search.sought[string(member.Key)] = &soughtExtent{extent: member.Extent, tolerance: impaired.tolerance}
		}
		return err
	})
	if err != nil || len(search.sought) == 0 {
		return err
	}
	if err := search.searchVolumes(ctx, survey.listedPackedBlocks); err != nil {
		return err
	}
	lostRows := map[metadata.RowAddress]bool{}
	for _, sought := range search.sought {
		if address := metadata.GetRowAddress(sought.extent); sought.copyRow != nil {
			r.survey.movedExtentCount.Add(1)
		} else if survey.impairedRows[address].isLost {
			lostRows[address] = true
		}
	}
	r.survey.lostRowCount.Add(int64(len(lostRows)))
	rows, members := search.listRecoveredRows()
	for len(rows) > 0 {
		rowCount := 1
		for rowCount < len(rows) && rows[rowCount].Volume == rows[0].Volume {
			rowCount++
		}
		if err := r.storeRecoveredRows(ctx, survey, rows[:rowCount], members); err != nil {
			return err
		}
		rows = rows[rowCount:]
	}
	return nil
}

// storeRecoveredRows takes the rows of one volume. Each is a transaction of its own, and they share counters of old rows, so they commit in turn.
func (r *restorer) storeRecoveredRows(ctx context.Context, survey *tabletSurvey, rows []*foundRow, members map[*foundRow][]metadata.MovedMember) error {
	id := rows[0].Volume
	var batch metadata.RestoreBatch
	volume, isListed := survey.volumes[id]
	if !isListed {
		volume = r.newRecoveredVolume(id, rows)
		batch.RecoveredVolume = volume
	}
	for _, row := range rows {
		batch.RecoveredRow = &metadata.RecoveredRow{Members: members[row], TotalBytes: row.totalBytes}
		if _, err := metadata.RestoreRecords.Call(ctx, r.router, tablet.ID(id.GetTablet()), batch); err != nil {
			return err
		}
		batch.RecoveredVolume = nil
		for index, file := range r.survey.files[id] {
			if row.holders[index] && slices.ContainsFunc(volume.Shards, func(entry metadata.Shard) bool { return entry.Number == file.number }) {
				r.survey.unknownBlockCount.Add(-row.shape.ChunkBlocks)
			}
		}
	}
	return nil
}

func (r *restorer) newRecoveredVolume(id shard.VolumeID, rows []*foundRow) *metadata.Volume {
	volume := metadata.NewRecoveredVolume(id, r.clusterMap.Config.Settings, r.epoch)
	volume.CreatedAt = r.StartedAt
	files := r.survey.files[id]
	volume.Profile = inferProfile(volume.Code, files, r.getPolicyProfile(files), r.countStorageNodes())
	inferShards(&volume, files, rows, r.placeholderNode)
	if slices.ContainsFunc(volume.Shards, func(entry metadata.Shard) bool { return entry.Node == r.placeholderNode }) {
		r.volumeNodes.Store(r.placeholderNode, struct{}{})
	}
	return &volume
}

// getPolicyProfile returns the profile that the backup's policies ask of a volume on the nodes of files.
func (r *restorer) getPolicyProfile(files []shardFile) (profile erasure.Profile) {
	for _, file := range files {
		profile = cluster.CombineProfiles(profile, r.clusterMap.Config.GetPolicy(r.survey.nodes[file.node].Info.Cohort).Profile)
	}
	return profile
}

// countStorageNodes returns the size of the cluster, whether it has grown since the backup or some nodes are missing.
func (r *restorer) countStorageNodes() int {
	listedCount, reachedCount := 0, 0
	for _, node := range r.clusterMap.Nodes {
		if node.HasRole(config.RoleStorage) && !node.State.IsGone() {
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
