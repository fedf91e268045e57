package server

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"restripe/internal/base/topology"
)

const (
	identityFileName      = "identity.json"
	identityFormatVersion = 1
)

// identity ties a node's directory to its node ID and its cluster.
type identity struct {
	FormatVersion int             `json:"format_version"`
	ClusterID     string          `json:"cluster_id"`
	NodeID        topology.NodeID `json:"node_id,string"`
	HasJoined     bool            `json:"has_joined"`
}

// loadIdentity creates a new node if directory has no identity file. Any other failure to read it is an error.
func (directory nodeDirectory) loadIdentity(clusterID string) (loaded identity, err error) {
	path := filepath.Join(directory.path, identityFileName)
	encoded, err := directory.readFile(identityFileName)
	if errors.Is(err, fs.ErrNotExist) {
		loaded = identity{FormatVersion: identityFormatVersion, ClusterID: clusterID, NodeID: topology.NewNodeID()}
		return loaded, directory.saveIdentity(loaded)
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
		return loaded, fmt.Errorf("directory %s belongs to cluster %s, and the credentials to cluster %s", directory.path, loaded.ClusterID, clusterID)
	}
	// An earlier process may have failed between the rename and its sync.
	return loaded, directory.syncEntries()
}

func (directory nodeDirectory) saveIdentity(saved identity) error {
	encoded, err := json.Marshal(saved)
	if err != nil {
		return err
	}
	return directory.replaceFile(identityFileName, encoded)
}
