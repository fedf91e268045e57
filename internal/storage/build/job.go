// Package build schedules the jobs that compute the pending shards of a volume. A Driver on the leader of the volume's
// tablet divides the volume into jobs, and a Queue on each storage node runs them. A job outlives the leader that
// submitted it. The package moves no shard bytes. See journal/build-jobs.md.
package build

import (
	"slices"
	"time"

	"restripe/internal/base/errkind"
	"restripe/internal/base/qos"
	"restripe/internal/base/topology"
	"restripe/internal/shard"
)

const (
	// PollDuration is the longest that a node holds a poll of an unfinished job.
	PollDuration = 10 * time.Second
	// progressTimeout fails a job whose running batch has moved no bytes for that long. A job that waits in a queue has no timeout.
	progressTimeout = 5 * time.Minute
	// orphanTimeout cancels a job that no leader polls, because nobody would stop it if one of its nodes were lost.
	orphanTimeout = 3 * PollDuration
	// RetentionDuration is how long a node keeps the status of a finished job for a later leader.
	RetentionDuration = 10 * time.Minute
)

// ErrBrokenLink is the kind of a batch's failure if its node cannot reach a source or a target, which another builder may.
const ErrBrokenLink errkind.Kind = "broken link"

// Key names a build by the number of its first pending shard. Shard numbers are never reused, so the progress of a job
// can never be mistaken for that of a later attempt.
type Key struct {
	_           struct{} `cbor:",toarray"`
	Volume      shard.VolumeID
	ShardNumber uint32
}

// JobID identifies a job on its node. Nonce distinguishes the submissions of one range.
type JobID struct {
	_     struct{} `cbor:",toarray"`
	Key   Key
	Nonce uint64
}

// Job builds Rows, which hold every block of Span that was live at the submission. The live rows of a sealed volume only
// shrink, so that stays a superset of the live blocks.
type Job struct {
	Class qos.Class
	// Priority orders the jobs of one class on a node, the highest first.
	Priority float64
	Span     shard.Range
	Rows     shard.RowSet
	// BatchBlocks is the number of blocks per shard that the job reads, computes and syncs at a time. While batches
	// finish fast, the node enlarges them up to MaxBatchBlocks, unless that is lower.
	BatchBlocks, MaxBatchBlocks int64
	// BatchCount is the most batches that the node runs with one of this job. 0 means DefaultBatchCount.
	BatchCount int
	// Cohorts are those of the volume. A pause of any of them holds a conversion. The Nodes of a driver set them.
	Cohorts []string `cbor:",omitempty"`
	// LayoutDigest identifies the shards, addresses and cohorts that the job uses. The Nodes of a driver set it.
	LayoutDigest uint64
	// Term orders the leaders of the volume's tablet. The Nodes of a driver set it.
	Term uint64
}

// Status is the state of a job. Between two statuses of one job, NextBlock never falls and EndBlock never rises.
type Status struct {
	ID JobID
	// StartBlock <= NextBlock <= EndBlock. The job's rows below NextBlock have been synced by every target.
	StartBlock, NextBlock, EndBlock int64
	// IsFinished means that the job will write no more. NextBlock may then be below EndBlock.
	IsFinished bool
	// InterruptedBlocks, unless it is 0, is the span of the batch at NextBlock that was running when the job was cancelled.
	// The node may still have its inputs.
	InterruptedBlocks int64 `cbor:",omitempty"`
	// UndecodableBlocks are the exception to NextBlock: the targets may lack them. The slice is never changed in place.
	UndecodableBlocks shard.Ranges `cbor:",omitempty"`
	// Report, if not nil, describes the last batch, which ended the job by failing or by meeting a corrupt source.
	Report *Report
}

// ListedJob describes a job to a driver that has not submitted it.
type ListedJob struct {
	Status
	// Rows are those of the submission, some of which may have been freed since.
	Rows shard.RowSet
}

// Report is the outcome of one batch.
type Report struct {
	// Blocks are those of the batch. If one of them has been freed since the submission, CorruptSources and Failure may
	// be the result of a punch, and prove nothing.
	Blocks shard.Ranges
	// CorruptSources failed their checksums. The batch may still have succeeded without them.
	CorruptSources []shard.ID
	// UndecodableBlocks have been skipped, which is no failure.
	UndecodableBlocks shard.Ranges `cbor:",omitempty"`
	// FailedTarget is the node whose disk refused a write.
	FailedTarget topology.NodeID
	Failure      *errkind.Encoded
}

// AddCorruptSources ignores the shards that the report lists already.
func (report *Report) AddCorruptSources(ids ...shard.ID) {
	for _, id := range ids {
		if !slices.Contains(report.CorruptSources, id) {
			report.CorruptSources = append(report.CorruptSources, id)
		}
	}
}

// Command makes a job give up blocks.
type Command uint8

// The commands, in ascending order of what they give up.
const (
	// Halve gives up the second half of the batches that have not started, rounded up.
	Halve Command = iota + 1
	// Stop gives up all batches that have not started.
	Stop
	// Cancel also interrupts the running batch, and finishes the job at once. A write that it has sent may still arrive.
	Cancel
)
