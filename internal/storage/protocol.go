// Package storage is the protocol of storage nodes: the methods, their messages and errors, and the layout of a build.
// It holds no state. Package shardclient calls the methods, and package shardservice serves them.
//
// A node evaluates linear combinations of its shards, so one read and one write method cover client I/O, conversion and
// repair. Method names and the fields of messages are part of the wire format.
package storage

import (
	"time"

	"restripe/internal/base/errkind"
	"restripe/internal/base/topology"
	"restripe/internal/rpc"
	"restripe/internal/shard"
)

// MaxPieceBlocks bounds the blocks per shard of one read or write.
const MaxPieceBlocks = 1024

// ValidateBlockCount refuses a transfer that is empty or exceeds MaxPieceBlocks.
func ValidateBlockCount(blockCount int64) error {
	if blockCount < 1 || blockCount > MaxPieceBlocks {
		return errkind.Invalid.Errorf("a transfer of %d blocks is outside the range 1 to %d", blockCount, MaxPieceBlocks)
	}
	return nil
}

// Location is a shard and the node that holds it.
type Location struct {
	Shard shard.ID
	Peer  topology.Peer
	// IsDown makes the shard a last resort.
	IsDown bool `cbor:",omitempty"`
	// Generation is that of the node in the map from which the location was taken, or 0; see AnnounceGeneration.
	Generation uint64 `cbor:"G,omitempty"`
	// Token admits a builder to the volume's shards on Peer.
	Token AccessToken `cbor:"T,omitempty"`
}

// The methods on the shards of a node.
const (
	ReadMethod    rpc.Method[ReadRequest, SourceReport]      = "storage.Read"
	WriteMethod   rpc.Method[WriteRequest, SourceReport]     = "storage.Write"
	InspectMethod rpc.Method[InspectRequest, InspectReport]  = "storage.Inspect"
	SignMethod    rpc.Method[SignatureRequest, shard.Buffer] = "storage.Sign"
	PunchMethod   rpc.Method[PunchRequest, struct{}]         = "storage.Punch"
	DeleteMethod  rpc.Method[DeleteRequest, struct{}]        = "storage.Delete"
	ListMethod    rpc.Method[ListRequest, []shard.ID]        = "storage.List"
	EraseMethod   rpc.Method[struct{}, struct{}]             = "storage.EraseJournal"

	SampleMethod        rpc.Method[SampleRequest, struct{}]            = "storage.Sample"
	ReserveMethod       rpc.Method[ReserveRequest, struct{}]           = "storage.Reserve"
	ListUnwrittenMethod rpc.Method[ListUnwrittenRequest, shard.Ranges] = "storage.ListUnwritten"
	GenerationMethod    rpc.Method[GenerationRequest, struct{}]        = "storage.AnnounceGeneration"
	IsolationMethod     rpc.Method[[]topology.Peer, bool]              = "storage.CheckIsolation"
)

// ShardTerm is a multiple of a shard on the node that receives the request.
type ShardTerm struct {
	_           struct{} `cbor:",toarray"`
	Shard       shard.ID
	Coefficient byte
}

// ReadRequest asks for the sum of Terms. The response payload is one shard.Buffer.
type ReadRequest struct {
	_      struct{} `cbor:",toarray"`
	Terms  []ShardTerm
	Ranges shard.Ranges
	// Unread selects the blocks of SourceReport.UnreadTags, whose payloads are not read.
	Unread shard.Ranges
	// IsPayloadOnly lets the node skip the checksums and the tags, because the caller verifies the whole row.
	IsPayloadOnly bool
	// Builder is the calling node, and nil for a gateway.
	Builder *topology.Peer
	// Token is the Location.Token of the terms.
	Token AccessToken
}

// SourceReport names the local shard that failed its checksums, in which case the request was not done.
type SourceReport struct {
	Corrupt        *shard.ID `cbor:",omitempty"`
	LacksAllBlocks bool      `cbor:",omitempty"`
	// CorruptBlocks is CorruptSourceError.CorruptBlocks.
	CorruptBlocks shard.Ranges `cbor:",omitempty"`
	// HasSlowReads is true if the node's latest disk read for a repair took at least SlowReadDuration.
	HasSlowReads bool `cbor:",omitempty"`
	// UnreadTags is the sum of the terms of a read over the tags of ReadRequest.Unread.
	UnreadTags shard.TagSum `cbor:",omitzero"`
	// RequiredGeneration is 0 unless a write was refused with a StaleWriteError.
	RequiredGeneration uint64 `cbor:",omitempty"`
}

// WriteRequest stores Outputs durably. Its payload is one shard.Buffer per column of Output.Coefficients.
type WriteRequest struct {
	_       struct{} `cbor:",toarray"`
	Outputs []Output
	Ranges  shard.Ranges
	// Builder is the calling node, and nil for a gateway.
	Builder *topology.Peer
	// SpaceUse applies to qos.ClassPacking.
	SpaceUse shard.SpaceUse
	// IsJob means that the outputs are pending shards.
	IsJob bool
	// Generation and Token are those of the outputs' Location.
	Generation uint64
	Token      AccessToken
}

// Validate requires that all outputs have the same number of coefficients, and at least one term.
func (request WriteRequest) Validate() error {
	if len(request.Outputs) == 0 {
		return errkind.Invalid.Errorf("the write request has no outputs")
	}
	columnCount := len(request.Outputs[0].Coefficients)
	for _, output := range request.Outputs {
		if len(output.Coefficients) != columnCount || columnCount+len(output.LocalTerms) == 0 {
			return errkind.Invalid.Errorf(
				"output %s has %d coefficients and %d local terms, expected %d coefficients and at least one term",
				output.Shard,
				len(output.Coefficients),
				len(output.LocalTerms),
				columnCount,
			)
		}
	}
	return nil
}

// Output defines a shard as a combination of the payload buffers plus LocalTerms.
type Output struct {
	_            struct{} `cbor:",toarray"`
	Shard        shard.ID
	Coefficients []byte
	LocalTerms   []ShardTerm
}

// InspectRequest compares the allocated blocks of a shard with a shard.Ranges.ComputeDigest.
type InspectRequest struct {
	Shard          shard.ID
	ExpectedDigest uint64
	// IsSealing makes the node refuse new rows of the volume, and requires RootLineage.
	IsSealing bool
	// IsBuilt makes it refuse the writes of jobs to the shard too.
	IsBuilt     bool
	RootLineage *Lineage
}

// InspectReport lists no blocks if IsAsExpected.
type InspectReport struct {
	IsAsExpected bool
	Allocated    shard.Ranges
	// WithoutChecksums are the blocks of Allocated whose checksum page is absent.
	WithoutChecksums shard.Ranges `cbor:",omitempty"`
}

// SignatureRequest asks for the result of shard.AddSignature over Ranges.
type SignatureRequest struct {
	Shard  shard.ID
	Ranges shard.Ranges
	Seed   uint64
}

// PunchRequest frees Ranges of a shard.
type PunchRequest struct {
	// IsBuilt is that of InspectRequest.
	IsBuilt     bool
	Shard       shard.ID
	Ranges      shard.Ranges
	RootLineage *Lineage
	// IsPending makes the node refuse all writes to Ranges but those of new rows.
	IsPending bool
	// IfSignature, unless it is nil, is the signature with seed 0 that Ranges must have. It requires release.Level5.
	IfSignature shard.Buffer `cbor:",omitempty"`
}

// DeleteRequest removes a shard file.
type DeleteRequest struct {
	Shard       shard.ID
	RootLineage *Lineage
}

// ListRequest asks for the shards of the volumes of a tablet.
type ListRequest struct {
	TabletID uint32
	// RootLineage is set by a sweep, through which every node learns the root's lineage.
	RootLineage *Lineage
}

// MaxSampleBlocks fits into the least that a call takes from the transfer budget of a node.
const MaxSampleBlocks = 16

// SampleRequest verifies at most MaxSampleBlocks of a shard from its disk.
type SampleRequest struct {
	Shard  shard.ID
	Ranges shard.Ranges
}

// ReserveRequest takes or renews a lease on the space of a pending shard.
type ReserveRequest struct {
	Shard        shard.ID
	Use          shard.SpaceUse
	PayloadBytes int64
	RootLineage  *Lineage
}

// ListUnwrittenRequest asks for the blocks of Ranges that have no checksum.
type ListUnwrittenRequest struct {
	Shard  shard.ID
	Ranges shard.Ranges
}

// GenerationRequest makes a node refuse to create a shard file for a write of an earlier generation.
type GenerationRequest struct {
	Generation  uint64
	RootLineage *Lineage
}

// SharedReadMethod is a read that also stores the outputs of erasure.Plan.FindSharedInput. Its response payload is the
// sum of the terms.
const SharedReadMethod rpc.Method[SharedReadRequest, struct{}] = "storage.ReadAndDerive"

// SharedReadRequest has outputs whose Coefficients refer to the shards of Terms, in place of a payload.
type SharedReadRequest struct {
	Terms []ShardTerm
	Write WriteRequest
}

// ListVerifiableBlocks returns the allocated blocks that have a checksum page.
func (report InspectReport) ListVerifiableBlocks() shard.Ranges {
	return report.Allocated.SubtractRanges(report.WithoutChecksums)
}

// SlowReadDuration applies to one call on the disk, so it excludes the waits for a cap or for other classes.
const SlowReadDuration = time.Second
