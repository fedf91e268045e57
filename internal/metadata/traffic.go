package metadata

import (
	"restripe/internal/erasure"
	"restripe/internal/shard"
)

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
	return Traffic{traffic.NetworkBytes + other.NetworkBytes, traffic.DiskReadBytes + other.DiskReadBytes, traffic.DiskWriteBytes + other.DiskWriteBytes}
}

// SubtractTraffic returns the difference of both counts.
func (traffic Traffic) SubtractTraffic(other Traffic) Traffic {
	return traffic.AddTraffic(Traffic{-other.NetworkBytes, -other.DiskReadBytes, -other.DiskWriteBytes})
}
