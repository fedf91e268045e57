package server

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"

	"github.com/google/renameio/v2"

	"restripe/internal/rpc"
)

const (
	identityFileName      = "identity.json"
	identityFormatVersion = 1
)

// identity ties a node's directory to its node ID and its cluster.
type identity struct {
	FormatVersion int        `json:"format_version"`
	ClusterID     string     `json:"cluster_id"`
	NodeID        rpc.NodeID `json:"node_id,string"`
	HasJoined     bool       `json:"has_joined"`
}

// loadIdentity creates a new node if directory has no identity file. Any other failure to read it is an error.
func loadIdentity(directory, clusterID string) (loaded identity, err error) {
	path := filepath.Join(directory, identityFileName)
	encoded, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		loaded = identity{FormatVersion: identityFormatVersion, ClusterID: clusterID, NodeID: rpc.NodeID(rand.Uint64N(1<<63) + 1)}
		return loaded, saveIdentity(directory, loaded)
	}
	if err == nil {
		err = json.Unmarshal(encoded, &loaded)
	}
	switch {
	case err != nil:
		return loaded, fmt.Errorf("read %s: %w", path, err)
	case loaded.FormatVersion != identityFormatVersion:
		return loaded, fmt.Errorf("%s has format %d, and this binary reads format %d", path, loaded.FormatVersion, identityFormatVersion)
	case loaded.ClusterID != clusterID:
		return loaded, fmt.Errorf("directory %s belongs to cluster %s, and the credentials to cluster %s", directory, loaded.ClusterID, clusterID)
	}
	return loaded, nil
}

func saveIdentity(directory string, saved identity) error {
	encoded, err := json.Marshal(saved)
	if err != nil {
		return err
	}
	if err := renameio.WriteFile(filepath.Join(directory, identityFileName), encoded, 0o600); err != nil {
		return err
	}
	return errors.Join(syncDirectory(directory), syncDirectory(filepath.Dir(directory)))
}

func syncDirectory(path string) error {
	directory, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}
