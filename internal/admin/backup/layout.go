package backup

import (
	"cmp"
	"slices"

	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/erasure"
	"restripe/internal/metadata/volumemeta"
)

// inferProfile returns the profile for a volume of which only files are known. It is at least as tolerant as the policy
// and as every file suggests, so any parity is given up by an ordinary conversion, with its checks. Its stripes fit
// nodeCount nodes.
func inferProfile(code erasure.Code, files []shardFile, policy erasure.Profile, nodeCount int) erasure.Profile {
	bound := policy
	for _, file := range files {
		bound = strengthenProfile(bound, file.role)
	}
	// The list has the widest stripes first.
	profiles := slices.DeleteFunc(code.ListProfiles(), func(profile erasure.Profile) bool {
		return profile.DataCount > bound.DataCount || profile.ParityCount != bound.ParityCount
	})
	if index := slices.IndexFunc(profiles, func(profile erasure.Profile) bool {
		return profile.GetWidth() <= nodeCount
	}); index >= 0 {
		return profiles[index]
	}
	return policy
}

// strengthenProfile returns a profile that is at least as tolerant as profile, and as the one that role implies.
func strengthenProfile(profile erasure.Profile, role erasure.Role) erasure.Profile {
	if role.IsData() {
		return profile
	}
	return cluster.CombineProfiles(profile,
		erasure.Profile{DataCount: int(role.End - role.Start), ParityCount: int(role.Index) + 1})
}

// inferShards lists files in volume, whose profile is set. Each slot goes to the node of its file that holds the most
// of rows, unless that node has another slot of the stripe. All other files become retiring shards, which serve reads
// and repair. A role without a file gets a new number, so that the audit finds what it lacks. A slot without any goes
// to placeholder, a node that is lost or replaced, so that repair places it.
func inferShards(volume *volumemeta.Volume, files []shardFile, rows []*foundRow, placeholder topology.NodeID) {
	roles := volume.Code.ListRoles(volume.Profile)
	heldRowCounts := map[shardFile]int{}
	for index, file := range files {
		for _, row := range rows {
			if row.holders[index] {
				heldRowCounts[file]++
			}
		}
	}
	// A later file replaces an equally complete one, which may have failed a scrub.
	ranked := slices.SortedFunc(slices.Values(files), func(a, b shardFile) int {
		return cmp.Or(cmp.Compare(heldRowCounts[b], heldRowCounts[a]), cmp.Compare(b.number, a.number))
	})
	for _, role := range roles {
		entry := volumemeta.Shard{Role: role, Node: placeholder}
		if index := slices.IndexFunc(ranked, func(file shardFile) bool {
			return volume.Code.GetSlot(file.role) == volume.Code.GetSlot(role) && slices.Contains(roles, file.role) &&
				!hasOtherSlotInStripe(volume, file)
		}); index >= 0 {
			entry.Node = ranked[index].node
		}
		if index := slices.IndexFunc(ranked, func(file shardFile) bool {
			return file.role == role && file.node == entry.Node
		}); index >= 0 {
			entry.Number = ranked[index].number
		} else {
			entry.Number = volume.ShardCount
			volume.ShardCount++
		}
		volume.Shards = append(volume.Shards, entry)
	}
	addUnlistedFiles(volume, files)
}

// hasOtherSlotInStripe reports whether volume.Shards gives the node of file another slot that shares a stripe with the
// file's.
func hasOtherSlotInStripe(volume *volumemeta.Volume, file shardFile) bool {
	slot, dataCount := volume.Code.GetSlot(file.role), volume.Profile.DataCount
	return slices.ContainsFunc(volume.Shards, func(entry volumemeta.Shard) bool {
		otherSlot := volume.Code.GetSlot(entry.Role)
		return entry.Node == file.node && otherSlot != slot &&
			(!entry.Role.IsData() || !file.role.IsData() || otherSlot/dataCount == slot/dataCount)
	})
}

// addUnlistedFiles adds those of files that volume does not list as retiring shards. Such a file may be the repaired
// copy of a corrupt shard that volume lists, so the volume then counts as never scrubbed. Parity of a more tolerant
// profile retires only after the checks of a merge.
func addUnlistedFiles(volume *volumemeta.Volume, files []shardFile) {
	for _, file := range files {
		if !volume.HasShard(file.number) {
			volume.Retiring = append(volume.Retiring,
				volumemeta.Shard{Number: file.number, Role: file.role, Node: file.node, HasMissedScrub: true})
			volume.Verified, volume.Scrub = volumemeta.ScrubMark{}, nil
			if strengthenProfile(volume.Profile, file.role) != volume.Profile {
				volume.RetiringProfile = new(
					strengthenProfile(*cmp.Or(volume.RetiringProfile, &volume.Profile), file.role))
			}
		}
	}
}
