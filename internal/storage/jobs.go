package storage

import (
	"restripe/internal/base/qos"
	"restripe/internal/rpc"
	"restripe/internal/shard"
	"restripe/internal/storage/build"
)

const (
	PollJobMethod    rpc.Method[PollJobRequest, build.Status]       = "storage.PollJob"
	ShortenJobMethod rpc.Method[ShortenJobRequest, build.Status]    = "storage.ShortenJob"
	ListJobsMethod   rpc.Method[ListJobsRequest, []build.ListedJob] = "storage.ListJobs"
	// DeriveMethod builds rows that a target derives from its own shards, so that they cost no bytes of the build's class.
	DeriveMethod rpc.Method[BatchRequest, build.Report] = "storage.Derive"
	// RebuildMethod is DeriveMethod for a tablet's leader.
	RebuildMethod rpc.Method[BatchRequest, build.Report] = "storage.Rebuild"
)

// BatchRequest is one batch of a job. Class is that of its reads and writes.
type BatchRequest struct {
	BuildLayout
	Class qos.Class
	Rows  shard.RowSet
}

// PollJobRequest submits Job with Layout, unless they are nil.
type PollJobRequest struct {
	ID           build.JobID
	LayoutDigest uint64
	Job          *build.Job   `cbor:",omitempty"`
	Layout       *BuildLayout `cbor:",omitempty"`
}

// ListJobsRequest also makes the node refuse the jobs of earlier terms for Key.
type ListJobsRequest struct {
	Key  build.Key
	Term uint64
}

// ShortenJobRequest applies Command to a submitted job.
type ShortenJobRequest struct {
	ID      build.JobID
	Command build.Command
}

const RewriteRowMethod rpc.Method[RewriteRowRequest, bool] = "storage.RewriteRow"

// RewriteRowRequest reads a row by its digest, and writes it to all Targets.
type RewriteRowRequest struct {
	Sources, Targets []Location
	Chunk            shard.Range
	UsedSlots        int
	Digest           shard.RowDigest
}
