package packing

import (
	"bytes"
	"maps"
	"slices"

	"restripe/internal/metadata"
	"restripe/internal/metadata/bucketmeta"
	"restripe/internal/metadata/volumemeta"
	"restripe/internal/shard"
)

const (
	// MaxRowMembers bounds the size of a move's transaction.
	MaxRowMembers = 1024
	// maxPendingRows bounds the memory of a Packer, however many buckets there are.
	maxPendingRows = 64
)

// Candidate is a member that has been selected.
type Candidate struct {
	volumemeta.Member
	// IsUrgent members are moved even if they do not fill a row.
	IsUrgent bool
	// FreesSpace is true if a copy in the same profile takes less space than the original, which has padding, replicas
	// or dead bytes.
	FreesSpace bool
	// DeadRatio is the ratio of dead to live bytes in the member's packed row.
	DeadRatio float64
}

// IsSmall reports whether the member shares a row with others. One that a gateway has staged always does, although
// the tags of an encryption can make it longer than a chunk.
func (member Candidate) IsSmall(settings metadata.Settings) bool {
	return member.Extent.Length <= settings.ChunkSize || member.IsUnpacked || member.Extent.IsPacked()
}

// GetOverhead returns the stored bytes that the move of the member out of source frees, per byte of the member.
func (member Candidate) GetOverhead(source *volumemeta.Volume) float64 {
	if !member.IsUnpacked {
		return source.Profile.GetOverhead() * (1 + member.DeadRatio)
	}
	shape := member.Extent.GetShape(source.Code.DataSlots)
	row := volumemeta.Usage{BlocksByUsedSlots: map[int]int64{shape.UsedSlots: shape.ChunkBlocks}}
	return float64(row.GetStoredBytes(source.Code.ListRoles(source.Profile)...)) / float64(max(1, member.Extent.Length))
}

// Row is the members of one move.
type Row struct {
	Members []Candidate
	// IsPartial is true for small members that do not fill a row.
	IsPartial bool
	// KeepsProfile asks for the profile of the sources if a copy under the policy would be larger.
	KeepsProfile bool
	// byteCount includes the members' entries in the index.
	byteCount int64
}

// GetByteCount returns about the length of the row.
func (row Row) GetByteCount() int64 { return row.byteCount }

// FreesSpace reports whether one of the members does.
func (row Row) FreesSpace() bool {
	return slices.ContainsFunc(row.Members, func(member Candidate) bool { return member.FreesSpace })
}

func (row *Row) addMember(member Candidate) {
	row.Members = append(row.Members, member)
	row.byteCount += shard.Member{Key: member.Key, Length: member.Extent.Length}.GetRowBytes()
}

// Packer groups members into rows. The members of one bucket share rows, in the order in which they were added,
// because they tend to be deleted together. Only what is left of each bucket shares rows with other buckets.
type Packer struct {
	settings metadata.Settings
	// No row in pending, and not mixed either, is full.
	pending map[bucketmeta.BucketID]Row
	mixed   Row
}

// NewPacker returns a packer without members.
func NewPacker(settings metadata.Settings) *Packer {
	return &Packer{settings: settings, pending: map[bucketmeta.BucketID]Row{}}
}

func (packer *Packer) isFull(row Row) bool {
	return row.byteCount >= packer.settings.GetRowSize() || len(row.Members) >= MaxRowMembers
}

// AddMembers returns the rows that are now full. A member that is not small has a row of its own.
func (packer *Packer) AddMembers(members []Candidate) (full []Row) {
	for _, member := range members {
		var row Row
		isSmall := member.IsSmall(packer.settings)
		if isSmall {
			row = packer.pending[member.Bucket]
			delete(packer.pending, member.Bucket)
		}
		row.addMember(member)
		if !isSmall || packer.isFull(row) {
			full = append(full, row)
			continue
		}
		packer.pending[member.Bucket] = row
		if len(packer.pending) > maxPendingRows {
			full = append(full, packer.MergeBuckets()...)
		}
	}
	return full
}

// MergeBuckets returns the rows that the remaining members of all buckets fill.
func (packer *Packer) MergeBuckets() (full []Row) {
	compareBuckets := func(a, b bucketmeta.BucketID) int { return bytes.Compare(a[:], b[:]) }
	for _, bucket := range slices.SortedFunc(maps.Keys(packer.pending), compareBuckets) {
		for _, member := range packer.pending[bucket].Members {
			packer.mixed.addMember(member)
			if packer.isFull(packer.mixed) {
				full = append(full, packer.mixed)
				packer.mixed = Row{}
			}
		}
	}
	clear(packer.pending)
	return full
}

// HasUrgentRemainder follows MergeBuckets, and reports whether Finish would return a partial row.
func (packer *Packer) HasUrgentRemainder() bool {
	return slices.ContainsFunc(packer.mixed.Members, func(member Candidate) bool { return member.IsUrgent })
}

// Finish returns the last rows. It omits a partial row unless one of its members is urgent.
func (packer *Packer) Finish() []Row {
	rows := packer.MergeBuckets()
	if packer.HasUrgentRemainder() {
		packer.mixed.IsPartial = true
		rows = append(rows, packer.mixed)
	}
	packer.mixed = Row{}
	return rows
}
