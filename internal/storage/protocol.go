// Package storage is the service of a storage node and its client. The service evaluates linear
// combinations of its shards, and executes build plans from node to node.
package storage

import (
	"restripe/internal/base/errkind"
	"restripe/internal/base/qos"
	"restripe/internal/base/topology"
	"restripe/internal/rpc"
	"restripe/internal/shard"
)

// MaxPieceBlocks bounds the blocks per shard of one read or write.
const MaxPieceBlocks = 1024

func validateBlockCount(blockCount int64) error {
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
}

const (
	readMethod    rpc.Method[readRequest, sourceReport]      = "storage.Read"
	writeMethod   rpc.Method[writeRequest, sourceReport]     = "storage.Write"
	inspectMethod rpc.Method[inspectRequest, inspectReport]  = "storage.Inspect"
	signMethod    rpc.Method[signatureRequest, shard.Buffer] = "storage.Sign"
	punchMethod   rpc.Method[punchRequest, struct{}]         = "storage.Punch"
	deleteMethod  rpc.Method[deleteRequest, struct{}]        = "storage.Delete"
	listMethod    rpc.Method[listRequest, []shard.ID]        = "storage.List"
	eraseMethod   rpc.Method[struct{}, struct{}]             = "storage.EraseJournal"
)

// shardTerm is a multiple of a shard on the node that receives the request.
type shardTerm struct {
	_           struct{} `cbor:",toarray"`
	Shard       shard.ID
	Coefficient byte
}

// readRequest asks for the sum of Terms. The response payload is one shard.Buffer.
type readRequest struct {
	_      struct{} `cbor:",toarray"`
	Terms  []shardTerm
	Ranges shard.Ranges
	// Unread selects the blocks of sourceReport.UnreadTags, whose payloads are not read.
	Unread shard.Ranges
	// IsPayloadOnly lets the node skip the checksums and the tags, because the caller verifies the whole row.
	IsPayloadOnly bool
	// Builder is the calling node, and nil for a gateway.
	Builder *topology.Peer
}

// sourceReport names the local shard that failed its checksums, in which case the request was not done.
type sourceReport struct {
	Corrupt        *shard.ID `cbor:",omitempty"`
	LacksAllBlocks bool      `cbor:",omitempty"`
	// CorruptBlocks is corruptSourceError.corruptBlocks.
	CorruptBlocks shard.Ranges `cbor:",omitempty"`
	// HasSlowReads is true if the node's latest disk read for a repair took at least slowReadDuration.
	HasSlowReads bool `cbor:",omitempty"`
	// UnreadTags is the sum of the terms of a read over the tags of readRequest.Unread.
	UnreadTags shard.TagSum `cbor:",omitzero"`
	// RequiredGeneration is 0 unless a write was refused with a staleWriteError.
	RequiredGeneration uint64 `cbor:",omitempty"`
}

// writeRequest stores Outputs durably. Its payload is one shard.Buffer per column of Output.Coefficients.
type writeRequest struct {
	_       struct{} `cbor:",toarray"`
	Outputs []output
	Ranges  shard.Ranges
	// Builder is the calling node, and nil for a gateway.
	Builder *topology.Peer
	// SpaceUse applies to qos.ClassPacking.
	SpaceUse shard.SpaceUse
	// IsJob means that the outputs are pending shards.
	IsJob bool
	// Generation is the Location.Generation of the outputs.
	Generation uint64
}

func getWriteKind(request writeRequest, class qos.Class) writeKind {
	switch {
	case class == qos.ClassClient || class == qos.ClassPacking:
		return newRowWrite
	case request.IsJob:
		return jobWrite
	default:
		return holeWrite
	}
}

func (request writeRequest) validate() error {
	if len(request.Outputs) == 0 {
		return errkind.Invalid.Errorf("the write request has no outputs")
	}
	columnCount := len(request.Outputs[0].Coefficients)
	for _, output := range request.Outputs {
		if len(output.Coefficients) != columnCount || columnCount+len(output.LocalTerms) == 0 {
			return errkind.Invalid.Errorf("output %s has %d coefficients and %d local terms, expected %d coefficients and at least one term",
				output.Shard, len(output.Coefficients), len(output.LocalTerms), columnCount)
		}
	}
	return nil
}

// output defines a shard as a combination of the payload buffers plus LocalTerms.
type output struct {
	_            struct{} `cbor:",toarray"`
	Shard        shard.ID
	Coefficients []byte
	LocalTerms   []shardTerm
}

type inspectRequest struct {
	Shard          shard.ID
	ExpectedDigest uint64
	// IsSealing makes the node refuse new rows of the volume, and requires RootLineage.
	IsSealing bool
	// IsBuilt makes it refuse the writes of jobs to the shard too.
	IsBuilt     bool
	RootLineage *Lineage
}

type inspectReport struct {
	IsAsExpected bool
	Allocated    shard.Ranges
	// WithoutChecksums are the blocks of Allocated whose checksum page is absent.
	WithoutChecksums shard.Ranges `cbor:",omitempty"`
}

type signatureRequest struct {
	Shard  shard.ID
	Ranges shard.Ranges
	Seed   uint64
}

type punchRequest struct {
	// IsBuilt is that of inspectRequest.
	IsBuilt     bool
	Shard       shard.ID
	Ranges      shard.Ranges
	RootLineage *Lineage
	// IsPending makes the node refuse all writes to Ranges but those of new rows.
	IsPending bool
}

type deleteRequest struct {
	Shard       shard.ID
	RootLineage *Lineage
}

type listRequest struct {
	TabletID uint32
	// RootLineage is set by a sweep, through which every node learns the root's lineage.
	RootLineage *Lineage
}
