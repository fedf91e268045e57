// Package volumemeta owns the records of volumes, rows and extents in an object tablet, and the moves between rows.
//
// A volume record changes only by SwapVolume, which its version fences. A block is reserved once, a row is live while
// an extent record points into it, and the usage counters change in the same transaction as those records. The key of
// an extent is opaque here. Package metadata reads the exported tables, and changes rows only through the functions of
// this package.
package volumemeta

import (
	"encoding/binary"

	"restripe/internal/shard"
	"restripe/internal/tablet"
	"restripe/internal/tablet/table"
)

// Tables of volumes in an object tablet, with their keys. Package metadata defines the other prefixes.
const (
	GarbageTable    table.Table[struct{}]         = 'g' // time, content, optional body
	VolumeTable     table.Table[Volume]           = 'v' // volume
	allocationTable table.Table[Allocation]       = 'a' // volume
	LiveTable       table.Table[RowRecord]        = 'l' // volume, first block
	FreedTable      table.Table[RowRecord]        = 'f' // volume, first block
	LostTable       table.Table[RowRecord]        = 'm' // volume, first block
	MemberTable     table.Table[MemberRecord]     = 't' // volume, first block, offset in the row
	MovedRowTable   table.Table[movedRow]         = '1' // volume, first block
	rewriteTable    table.Table[struct{}]         = '2' // reason, time, volume, first block
	MemberScanTable table.Table[memberScan]       = '3' // single record
	usageTable      table.Table[int64]            = 'n' // volume, used slots; tablet counters, not CBOR
	SequenceTable   table.Table[uint32]           = 'q' // the last volume sequence number
	conversionTable table.Table[ConversionTotals] = 'c' // single record
	ExtentTable     table.Table[shard.Extent]     = 'e' // content, body, end offset in the body
)

// NewVolumeKey returns the key of a volume's record, which is the prefix of the keys of its rows.
func NewVolumeKey(id shard.VolumeID) []byte { return table.AppendInteger(nil, id) }

// ParseVolumeKey takes any key that begins with the result of NewVolumeKey.
func ParseVolumeKey(key []byte) shard.VolumeID { return shard.VolumeID(binary.BigEndian.Uint64(key)) }

// RegisterHandlers makes host serve the methods of an object tablet on volumes.
func RegisterHandlers(host *tablet.Host) {
	GetVolume.HandleView(host, ReadVolume)
	CheckExtentLost.HandleView(host, IsExtentLost)
}
