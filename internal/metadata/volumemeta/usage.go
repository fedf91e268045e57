package volumemeta

import (
	"restripe/internal/erasure"
	"restripe/internal/shard"
	"restripe/internal/tablet"
	"restripe/internal/tablet/table"
)

// Usage summarizes the live rows of a volume. It gives exact sizes and costs without a scan of the extents.
type Usage struct {
	// LogicalBytes includes OldCopyBytes, so it is 0 exactly if the volume has no live row.
	LogicalBytes int64
	// OldCopyBytes belong to extents that have moved away, and await the garbage delay.
	OldCopyBytes int64
	// UnpackedBytes belong to the members with IsUnpacked.
	UnpackedBytes int64
	// DeadBytes belong to members that have been freed or moved away, in packed rows that still have another member.
	DeadBytes int64
	// BlocksByUsedSlots sums the chunk sizes of the rows that use that many data slots.
	BlocksByUsedSlots map[int]int64
}

// These stand in a usage key where the counters of BlocksByUsedSlots have their used slot count.
const (
	LogicalBytesIndex = 0
	oldCopyBytesIndex = 1<<16 + iota
	UnpackedBytesIndex
	deadBytesIndex
)

// AddCounter reads nothing, so transactions on one volume do not conflict.
func AddCounter(transaction *tablet.Transaction, id shard.VolumeID, index int, delta int64) {
	transaction.Add(table.AppendInteger(usageTable.NewKey(NewVolumeKey(id)), index), delta)
}

func getUsage(reader tablet.Reader, id shard.VolumeID) (Usage, error) {
	usage := Usage{BlocksByUsedSlots: map[int]int64{}}
	prefix := usageTable.NewKey(NewVolumeKey(id))
	err := reader.Scan(prefix, table.GetPrefixEnd(prefix), func(key, value []byte, _ uint64) (bool, error) {
		switch index, count := table.GetFinalInteger(key), tablet.DecodeCounter(value); index {
		case LogicalBytesIndex:
			usage.LogicalBytes = count
		case oldCopyBytesIndex:
			usage.OldCopyBytes = count
		case UnpackedBytesIndex:
			usage.UnpackedBytes = count
		case deadBytesIndex:
			usage.DeadBytes = count
		default:
			usage.BlocksByUsedSlots[int(index)] = count
		}
		return true, nil
	})
	return usage, err
}

// GetMaxUsedSlots returns the used slot count of the widest live row, or 0 if there is none.
func (usage Usage) GetMaxUsedSlots() int {
	maxUsedSlots := 0
	for usedSlots := range usage.BlocksByUsedSlots {
		maxUsedSlots = max(maxUsedSlots, usedSlots)
	}
	return maxUsedSlots
}

// GetStoredBytes returns the bytes that shards of the given roles hold, without checksums.
func (usage Usage) GetStoredBytes(roles ...erasure.Role) int64 {
	var blockCount int64
	for usedSlots, blocks := range usage.BlocksByUsedSlots {
		for _, role := range roles {
			if role.IsStored(usedSlots) {
				blockCount += blocks
			}
		}
	}
	return blockCount * shard.BlockSize
}

// ConversionTotals sums the sizes and theoretical costs of volume conversions.
type ConversionTotals struct {
	WaveID            uint64  `cbor:"1,keyasint"`
	LogicalBytes      int64   `cbor:"2,keyasint"`
	StoredBytesChange int64   `cbor:"3,keyasint"`
	Minimum           Traffic `cbor:"4,keyasint"`
	FullRewrite       Traffic `cbor:"5,keyasint"`
}

// GetConversionTotals returns the size and costs of converting these rows.
func (usage Usage) GetConversionTotals(code erasure.Code, from, to erasure.Profile) ConversionTotals {
	totals := ConversionTotals{
		LogicalBytes:      usage.LogicalBytes,
		StoredBytesChange: usage.GetStoredBytes(code.ListRoles(to)...) - usage.GetStoredBytes(code.ListRoles(from)...),
	}
	for usedSlots, blockCount := range usage.BlocksByUsedSlots {
		totals.Minimum = totals.Minimum.AddTraffic(NewTraffic(code.GetConversionCost(from, to, usedSlots), blockCount))
		totals.FullRewrite = totals.FullRewrite.AddTraffic(NewTraffic(code.GetRewriteCost(to, usedSlots), blockCount))
	}
	return totals
}

// GetOperationTotals returns the size and costs of the volume's conversion, when it commits or loses its last row.
// The costs include the rows that were freed after they had been built, since no plan could have skipped them, unless
// RemoveFreedBuiltBlocks has returned their costs before.
func (state *VolumeState) GetOperationTotals() ConversionTotals {
	totals := state.Usage.GetConversionTotals(state.Code, state.Profile, state.Operation.Profile)
	if builtBlocks := state.Operation.BuiltBlocks; builtBlocks != nil {
		built := Usage{BlocksByUsedSlots: builtBlocks}.GetConversionTotals(state.Code, state.Profile, state.Operation.Profile)
		totals.Minimum, totals.FullRewrite = built.Minimum, built.FullRewrite
	}
	return totals
}

// GetConversion returns the running or suspended operation that changes the volume's profile, or nil.
func (volume *Volume) GetConversion() *Operation {
	for _, operation := range []*Operation{volume.Operation, volume.Suspended} {
		if operation != nil && operation.Profile != volume.Profile {
			return operation
		}
	}
	return nil
}

// RemoveFreedBuiltBlocks takes the rows that liveRows lacks out of the BuiltBlocks of the volume's conversion, which must
// exist, and returns their costs.
func (volume *Volume) RemoveFreedBuiltBlocks(liveRows shard.RowSet) ConversionTotals {
	operation, freed := volume.GetConversion(), Usage{BlocksByUsedSlots: map[int]int64{}}
	builtSpans := operation.ListBuiltSpans()
	for usedSlots, builtCount := range operation.BuiltBlocks {
		if liveCount := liveRows[usedSlots].IntersectRanges(builtSpans).CountBlocks(); liveCount < builtCount {
			operation.BuiltBlocks[usedSlots], freed.BlocksByUsedSlots[usedSlots] = liveCount, builtCount-liveCount
		}
	}
	totals := freed.GetConversionTotals(volume.Code, volume.Profile, operation.Profile)
	return ConversionTotals{Minimum: totals.Minimum, FullRewrite: totals.FullRewrite}
}

// AddTotals adds other to totals, except for its WaveID.
func (totals *ConversionTotals) AddTotals(other ConversionTotals) {
	totals.LogicalBytes += other.LogicalBytes
	totals.StoredBytesChange += other.StoredBytesChange
	totals.Minimum = totals.Minimum.AddTraffic(other.Minimum)
	totals.FullRewrite = totals.FullRewrite.AddTraffic(other.FullRewrite)
}

// GetConvertedTotals returns what this tablet has converted in a wave.
func GetConvertedTotals(reader tablet.Reader, waveID uint64) (ConversionTotals, error) {
	totals, _, err := conversionTable.Get(reader, nil)
	if totals.WaveID != waveID {
		totals = ConversionTotals{WaveID: waveID}
	}
	return totals, err
}

// RecordConversion adds a committed conversion to the totals of a wave.
func RecordConversion(transaction *tablet.Transaction, waveID uint64, converted ConversionTotals) error {
	totals, err := GetConvertedTotals(transaction, waveID)
	totals.AddTotals(converted)
	conversionTable.Put(transaction, nil, totals)
	return err
}

// Traffic is a count of bytes moved. A byte that crosses the network counts once, at its sender.
type Traffic struct {
	NetworkBytes   int64 `cbor:"1,keyasint,omitempty" json:"network_bytes"`
	DiskReadBytes  int64 `cbor:"2,keyasint,omitempty" json:"disk_read_bytes"`
	DiskWriteBytes int64 `cbor:"3,keyasint,omitempty" json:"disk_write_bytes"`
}

// NewTraffic converts a cost in chunks per row to bytes, for rows whose chunks total blockCount blocks.
func NewTraffic(cost erasure.Cost, blockCount int64) Traffic {
	byteCount := blockCount * shard.BlockSize
	return Traffic{int64(cost.Network) * byteCount, int64(cost.DiskRead) * byteCount, int64(cost.DiskWrite) * byteCount}
}

// AddTraffic returns the sum of both counts.
func (traffic Traffic) AddTraffic(other Traffic) Traffic {
	return Traffic{
		traffic.NetworkBytes + other.NetworkBytes,
		traffic.DiskReadBytes + other.DiskReadBytes,
		traffic.DiskWriteBytes + other.DiskWriteBytes,
	}
}

// SubtractTraffic returns the difference of both counts.
func (traffic Traffic) SubtractTraffic(other Traffic) Traffic {
	return traffic.AddTraffic(Traffic{-other.NetworkBytes, -other.DiskReadBytes, -other.DiskWriteBytes})
}
