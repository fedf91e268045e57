package storage

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"

	"restripe/internal/base/errkind"
	"restripe/internal/base/topology"
	"restripe/internal/shard"
)

// ErrMissingToken refuses a storage node's call on a volume for which it has no AccessToken.
const ErrMissingToken errkind.Kind = "missing access token"

// AccessToken lets a storage node read and write one volume's shards on one other node. It gets its tokens in the
// locations of the builds that a tablet's leader assigns to it, so its certificate alone opens no shard.
type AccessToken uint64

// AccessKey derives access tokens. The cluster's key derives the key of each node, and that derives the node's tokens.
// A storage node learns only its own key. The zero key derives only zero values.
type AccessKey [16]byte

// NewAccessKey returns a random key for a cluster.
func NewAccessKey() (key AccessKey) {
	_, _ = rand.Read(key[:]) // Read never fails.
	return key
}

// DeriveNodeKey returns the key of the node id in the cluster of key.
func (key AccessKey) DeriveNodeKey(id topology.NodeID) AccessKey { return key.deriveKey(uint64(id)) }

// DeriveToken returns the token for volume on the node of key.
func (key AccessKey) DeriveToken(volume shard.VolumeID) AccessToken {
	derived := key.deriveKey(uint64(volume))
	return AccessToken(binary.LittleEndian.Uint64(derived[:]))
}

// deriveKey needs no HMAC, because its input has a fixed length and its output is truncated.
func (key AccessKey) deriveKey(label uint64) AccessKey {
	if key == (AccessKey{}) {
		return key
	}
	var input [len(key) + 8]byte
	copy(input[:], key[:])
	binary.LittleEndian.PutUint64(input[len(key):], label)
	digest := sha256.Sum256(input[:])
	return AccessKey(digest[:len(key)])
}
