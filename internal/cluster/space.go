package cluster

import "restripe/internal/shard"

// GetFreeBytes returns what use may still write to the node.
func (info NodeInfo) GetFreeBytes(use shard.SpaceUse) int64 {
	return use.GetFreeBytes(info.FreeBytes, info.RepairFreeBytes, info.ReservedBytes)
}
