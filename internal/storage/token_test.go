package storage

import (
	"testing"

	"restripe/internal/shard"
)

// BenchmarkDeriveToken is the cost of each location of a shard.
func BenchmarkDeriveToken(b *testing.B) {
	key := NewAccessKey()
	for volume := shard.VolumeID(0); b.Loop(); volume++ {
		key.DeriveNodeKey(1).DeriveToken(volume)
	}
}
