package cluster

import (
	"restripe/internal/erasure"
	"restripe/internal/shard"
)

const (
	// minSpreadDataCount limits the space that a narrower stripe may cost, unless the loss of one rack needs fewer data
	// chunks.
	minSpreadDataCount = 3
	// maxWriteDataCount is the largest data count at which a lack of nodes refuses writes, rather than narrowing them.
	maxWriteDataCount = 6
)

// ListWriteProfiles returns the profiles that a new volume may have under policy, beginning with policy. The data count
// of each is the largest divisor of the previous one, so each decodes all that the previous one does, and merges into
// it. A rack holds at most ParityCount chunks of a stripe, and the last profile is narrower than policy by that many,
// if any is.
func ListWriteProfiles(policy erasure.Profile) []erasure.Profile {
	profiles := []erasure.Profile{policy}
	for dataCount := policy.DataCount - 1; dataCount > 0; dataCount-- {
		previousCount := profiles[len(profiles)-1].DataCount
		if previousCount%dataCount == 0 && (dataCount >= minSpreadDataCount ||
			previousCount > policy.DataCount-policy.ParityCount) {
			profiles = append(profiles, erasure.Profile{DataCount: dataCount, ParityCount: policy.ParityCount})
		}
	}
	return profiles
}

// GetWriteNodeCount returns the least number of nodes for a new volume under policy.
func (current *Config) GetWriteNodeCount(policy erasure.Profile) (nodeCount int) {
	for _, profile := range ListWriteProfiles(policy) {
		nodeCount = profile.GetWidth()
		if profile.DataCount <= maxWriteDataCount && profile.DataCount < current.Settings.Code.DataSlots {
			break
		}
	}
	return nodeCount
}

// HasCapacityForRow requires space for the node's share of a full row of profile in a parity slot, with checksum pages.
// A node refuses a row while it still has a few bytes, and each refusal would otherwise open a volume around it.
func (current *Config) HasCapacityForRow(node Node, profile erasure.Profile, use shard.SpaceUse) bool {
	stripeCount := current.Settings.Code.DataSlots / profile.DataCount
	return node.GetFreeBytes(use) >= int64(stripeCount)*(current.Settings.ChunkSize+2*shard.BlockSize)
}
