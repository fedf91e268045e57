// Package devcluster runs a cluster on one machine, with one process per node, on loopback.
package devcluster

import (
	"fmt"
	"path/filepath"
	"time"

	"restripe/internal/base/errkind"
	"restripe/internal/config"
	"restripe/internal/metadata"
)

const (
	maxMetadataNodeCount = 18
	maxPort              = 65535
	// reservedSpace is small because all nodes share one file system.
	reservedSpace config.Size = 256 << 20
	accessLogSize config.Size = 16 << 20
)

// Options describe a local cluster. Gateway i listens on BasePort+i, and the RPC ports of all nodes follow.
type Options struct {
	NodeCount     int              `json:"node_count"`
	RackCount     int              `json:"rack_count"`
	CohortCount   int              `json:"cohort_count"`
	GatewayCount  int              `json:"gateway_count"`
	BasePort      int              `json:"base_port"`
	S3Domain      string           `json:"s3_domain"`
	LinkBandwidth config.Bandwidth `json:"link_bandwidth"`
	// NodeCapacity is 0 for the size of the file system.
	NodeCapacity  config.Size       `json:"node_capacity"`
	ReadCacheSize config.Size       `json:"read_cache_size"`
	HasTLS        bool              `json:"tls"`
	Settings      metadata.Settings `json:"settings"`
}

// NewDefaultOptions returns 18 nodes in 6 racks, with smaller volumes and a shorter repair delay than in production.
func NewDefaultOptions() Options {
	settings := metadata.NewDefaultSettings()
	settings.VolumeSize = 1 << 30
	settings.RepairDelay = 15 * time.Second
	return Options{
		NodeCount: 18, RackCount: 6, CohortCount: 1, GatewayCount: 3, BasePort: 9000, S3Domain: "localhost",
		LinkBandwidth: config.DefaultLinkBandwidth, ReadCacheSize: config.DefaultReadCacheSize, Settings: settings,
	}
}

// GetPortCount returns the number of consecutive ports, from BasePort, on which the cluster listens.
func (options Options) GetPortCount() int {
	return options.GatewayCount + options.NodeCount
}

// Validate returns an errkind.Invalid error that names the first unusable option.
func (options Options) Validate() error {
	if err := options.Settings.Validate(); err != nil {
		return err
	}
	invalid := errkind.Invalid.Errorf
	profile := options.Settings.DefaultProfile
	switch stripeWidth := profile.DataCount + profile.ParityCount; {
	case options.NodeCount < stripeWidth:
		return invalid("profile %s needs at least %d nodes, but the node count is %d", profile, stripeWidth,
			options.NodeCount)
	case options.RackCount < 1:
		return invalid("rack count %d must be at least 1", options.RackCount)
	case options.CohortCount < 1 || options.CohortCount > options.NodeCount:
		return invalid("cohort count %d must be between 1 and the node count %d", options.CohortCount,
			options.NodeCount)
	case options.GatewayCount < 1 || options.GatewayCount > options.NodeCount:
		return invalid("gateway count %d must be between 1 and the node count %d", options.GatewayCount,
			options.NodeCount)
	case options.BasePort < 1 || options.NodeCount > maxPort || options.BasePort > maxPort+1-options.GetPortCount():
		return invalid("base port %d: the cluster needs %d consecutive ports between 1 and %d", options.BasePort,
			options.GetPortCount(), maxPort)
	case options.NodeCapacity != 0 && options.NodeCapacity < options.getMinCapacity():
		return invalid("node capacity %s must be at least %s", options.NodeCapacity, options.getMinCapacity())
	}
	return config.ValidateDomain(options.S3Domain)
}

func (options Options) getMinCapacity() config.Size {
	return config.Size(16 * options.Settings.ChunkSize)
}

// getReservedSpace leaves most of a small NodeCapacity usable.
func (options Options) getReservedSpace() config.Size {
	if options.NodeCapacity == 0 {
		return reservedSpace
	}
	return min(reservedSpace, options.NodeCapacity/8)
}

// validateChange refuses options that differ from stored in a value that is fixed when a cluster is created.
func (options Options) validateChange(stored Options) error {
	for _, option := range []struct {
		name              string
		requested, stored any
	}{
		{"node count", options.NodeCount, stored.NodeCount},
		{"rack count", options.RackCount, stored.RackCount},
		{"cohort count", options.CohortCount, stored.CohortCount},
		{"gateway count", options.GatewayCount, stored.GatewayCount},
		{"base port", options.BasePort, stored.BasePort},
		{"tls", options.HasTLS, stored.HasTLS},
		{"data slot count", options.Settings.Code.DataSlots, stored.Settings.Code.DataSlots},
		{"parity basis", options.Settings.Code.Basis, stored.Settings.Code.Basis},
		{"initial profile", options.Settings.DefaultProfile, stored.Settings.DefaultProfile},
		{"chunk size", config.Size(options.Settings.ChunkSize), config.Size(stored.Settings.ChunkSize)},
	} {
		if option.requested != option.stored {
			return errkind.Conflict.Errorf("the cluster was created with %s %v, which cannot change to %v",
				option.name, option.stored, option.requested)
		}
	}
	if count, storedCount := options.Settings.Code.ParitySlots, stored.Settings.Code.ParitySlots; count < storedCount {
		return errkind.Conflict.Errorf("parity slot count %d cannot decrease to %d", storedCount, count)
	}
	if options.Settings.TabletCount < stored.Settings.TabletCount {
		return errkind.Conflict.Errorf("tablet count %d cannot decrease to %d", stored.Settings.TabletCount,
			options.Settings.TabletCount)
	}
	return nil
}

// newAdminConfig returns the seeds, which are the first nodes and therefore spread evenly over the racks.
func (options Options) newAdminConfig(directory, holderName string) config.Admin {
	seeds := make([]string, min(options.NodeCount, maxMetadataNodeCount))
	for index := range seeds {
		seeds[index] = options.getRPCAddress(index)
	}
	return config.Admin{
		Seeds: seeds, CredentialsFile: config.GetCredentialsPath(filepath.Join(directory, credentialsSubdirectory),
			holderName),
	}
}

// newServerConfig returns the node at index. A cohort is a range of consecutive nodes, so it spans the racks evenly.
func (options Options) newServerConfig(directory string, index int) config.Server {
	name := fmt.Sprintf("n%02d", index)
	server := config.Server{
		Admin:         options.newAdminConfig(directory, name),
		Name:          name,
		Rack:          fmt.Sprintf("r%d", index%options.RackCount),
		Cohort:        fmt.Sprintf("c%d", index*options.CohortCount/options.NodeCount),
		Roles:         []config.Role{config.RoleStorage},
		Directory:     filepath.Join(directory, name),
		Address:       options.getRPCAddress(index),
		LinkBandwidth: options.LinkBandwidth,
		Capacity:      options.NodeCapacity,
		ReservedSpace: options.getReservedSpace(),
	}
	if index < options.GatewayCount {
		server.Roles, server.S3Address = append(server.Roles, config.RoleGateway), formatAddress(options.BasePort+index)
		server.S3Domain, server.ReadCacheSize = options.S3Domain, &options.ReadCacheSize
		server.AccessLogFile = filepath.Join(directory, logSubdirectory, name+".access.jsonl")
		server.AccessLogSize = accessLogSize
		if options.HasTLS {
			server.S3CertificateFile = getGatewayCertificatePath(directory)
		}
	}
	if index < maxMetadataNodeCount {
		server.Roles = append(server.Roles, config.RoleMetadata)
	}
	return server
}

func (options Options) getRPCAddress(nodeIndex int) string {
	return formatAddress(options.BasePort + options.GatewayCount + nodeIndex)
}
