package devcluster

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/google/renameio/v2"

	"restripe/internal/base/errkind"
	"restripe/internal/config"
	"restripe/internal/metadata"
)

const (
	manifestFormatVersion = 1

	// Only a node's own state is in its directory, which may be deleted or rolled back while the node is stopped.
	manifestFileName        = "cluster.json"
	lockFileName            = "cluster.lock"
	adminConfigFileName     = "admin.yaml"
	configSubdirectory      = "config"
	credentialsSubdirectory = "credentials"
	tlsSubdirectory         = "tls"
	logSubdirectory         = "logs"
)

// Manifest is the content of cluster.json. All paths are absolute.
type Manifest struct {
	FormatVersion int      `json:"format_version"`
	S3Endpoints   []string `json:"s3_endpoints"`
	AccessKey     string   `json:"access_key"`
	SecretKey     string   `json:"secret_key"`
	// CAFile is the authority of the endpoints' certificate, if they serve HTTPS.
	CAFile        string  `json:"ca_file,omitempty"`
	AdminConfig   string  `json:"admin_config"`
	Nodes         []Node  `json:"nodes"`
	Options       Options `json:"options"`
	IsInitialized bool    `json:"initialized"`
}

// Node describes one node of a Manifest.
type Node struct {
	Name   string        `json:"name"`
	Rack   string        `json:"rack"`
	Cohort string        `json:"cohort"`
	Roles  []config.Role `json:"roles"`
	// PID is the node's latest process, which may have exited. It is not reset to 0, because a script that passed
	// 0 to kill would signal its own process group.
	PID            int    `json:"pid,omitempty"`
	Address        string `json:"address"`
	S3Address      string `json:"s3_address,omitempty"`
	Directory      string `json:"directory"`
	ShardDirectory string `json:"shard_directory"`
	ConfigFile     string `json:"config_file"`
	LogFile        string `json:"log_file"`
}

// ReadManifest returns the manifest of the cluster in directory, or an errkind.NotFound error if there is none.
func ReadManifest(directory string) (*Manifest, error) {
	directory, err := resolveDirectory(directory)
	if err != nil {
		return nil, err
	}
	path := filepath.Join(directory, manifestFileName)
	encoded, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, errkind.NotFound.Errorf("directory %s holds no cluster: %s does not exist", directory,
			manifestFileName)
	}
	if err != nil {
		return nil, err
	}
	// A manifest of an earlier release lacks the newer settings, which keep their defaults.
	manifest := Manifest{Options: Options{Settings: metadata.NewDefaultSettings()}}
	if err := json.Unmarshal(encoded, &manifest); err != nil {
		return nil, fmt.Errorf("parse %s: %w", path, err)
	}
	if manifest.FormatVersion != manifestFormatVersion {
		return nil, fmt.Errorf("%s has format version %d, expected %d", path, manifest.FormatVersion,
			manifestFormatVersion)
	}
	if err := manifest.Options.Validate(); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	manifest.deriveNodes(directory)
	return &manifest, nil
}

// resolveDirectory returns the canonical path of directory, because a node's process is identified by the path of its
// config file.
func resolveDirectory(directory string) (string, error) {
	absolutePath, err := filepath.Abs(directory)
	if err != nil {
		return "", err
	}
	resolvedPath, err := filepath.EvalSymlinks(absolutePath)
	if errors.Is(err, fs.ErrNotExist) {
		return "", errkind.NotFound.Errorf("directory %s holds no cluster: it does not exist", directory)
	}
	return resolvedPath, err
}

// deriveNodes recomputes all paths and addresses from directory and the options, and keeps the PIDs. A copy of
// a cluster's directory therefore never refers to the files or the processes of the original.
func (manifest *Manifest) deriveNodes(directory string) {
	previousNodes := manifest.Nodes
	manifest.AdminConfig = filepath.Join(directory, adminConfigFileName)
	if manifest.Options.HasTLS {
		manifest.CAFile = getAuthorityPath(directory)
	}
	manifest.Nodes, manifest.S3Endpoints = make([]Node, manifest.Options.NodeCount), nil
	for index := range manifest.Nodes {
		server := manifest.Options.newServerConfig(directory, index)
		manifest.Nodes[index] = Node{
			Name: server.Name, Rack: server.Rack, Cohort: server.Cohort, Roles: server.Roles,
			Address: server.Address, S3Address: server.S3Address,
			Directory:      server.Directory,
			ShardDirectory: filepath.Join(server.Directory, config.ShardSubdirectory),
			ConfigFile:     filepath.Join(directory, configSubdirectory, server.Name+".yaml"),
			LogFile:        filepath.Join(directory, logSubdirectory, server.Name+".log"),
		}
		if index < len(previousNodes) {
			manifest.Nodes[index].PID = previousNodes[index].PID
		}
		if server.S3Address != "" {
			manifest.S3Endpoints = append(manifest.S3Endpoints, server.GetS3Scheme()+"://"+server.S3Address)
		}
	}
}

// ListNodeNames returns the names of all nodes in order.
func (manifest *Manifest) ListNodeNames() []string {
	names := make([]string, len(manifest.Nodes))
	for index, node := range manifest.Nodes {
		names[index] = node.Name
	}
	return names
}

// selectNodes returns pointers into manifest.Nodes, one for each distinct name.
func (manifest *Manifest) selectNodes(names []string) ([]*Node, error) {
	allNames := manifest.ListNodeNames()
	var nodes []*Node
	for _, name := range slices.Compact(slices.Sorted(slices.Values(names))) {
		index := slices.Index(allNames, name)
		if index < 0 {
			return nil, errkind.NotFound.Errorf("unknown node %q: the nodes are %s to %s", name, allNames[0],
				allNames[len(allNames)-1])
		}
		nodes = append(nodes, &manifest.Nodes[index])
	}
	return nodes, nil
}

func (manifest *Manifest) writeFile(directory string) error {
	encoded, err := json.MarshalIndent(manifest, "", "  ")
	if err != nil {
		return err
	}
	return renameio.WriteFile(filepath.Join(directory, manifestFileName), append(encoded, '\n'), 0o600,
		renameio.WithTempDir(directory))
}

// writeConfigFiles writes the files of the administrator and of all nodes, and generates credentials if there are none.
func (manifest *Manifest) writeConfigFiles(directory string) error {
	adminConfig := manifest.Options.newAdminConfig(directory, config.AdminName)
	servers := make([]config.Server, len(manifest.Nodes))
	for index := range servers {
		servers[index] = manifest.Options.newServerConfig(directory, index)
	}
	if _, err := os.Stat(adminConfig.CredentialsFile); err != nil {
		if manifest.IsInitialized {
			return fmt.Errorf("read the cluster's credentials: %w", err)
		}
		if err := config.CreateFirstMasterKey(filepath.Dir(adminConfig.CredentialsFile)); err != nil {
			return err
		}
		if err := config.IssueCredentials(filepath.Dir(adminConfig.CredentialsFile), servers); err != nil {
			return err
		}
	}
	if manifest.Options.HasTLS {
		if err := writeCertificates(directory, manifest.Options.S3Domain); err != nil {
			return err
		}
	}
	if err := os.MkdirAll(filepath.Join(directory, configSubdirectory), 0o700); err != nil {
		return err
	}
	for index, node := range manifest.Nodes {
		if err := config.WriteFile(node.ConfigFile, servers[index]); err != nil {
			return err
		}
	}
	return config.WriteFile(manifest.AdminConfig, adminConfig)
}
