// Package config reads the YAML files of servers and administrators.
package config

import (
	"cmp"
	"net"
	"strings"

	"restripe/internal/rpc"
)

// Role is a service that a server runs, or one of AdministratorRoles.
type Role = rpc.Role

// The roles of a server.
const (
	RoleStorage       = rpc.RoleStorage
	RoleGateway  Role = "gateway"
	RoleMetadata      = rpc.RoleMetadata
)

// The roles of an administrator. No server has one, and each includes those before it.
const (
	// RoleMonitor reads reports and metrics.
	RoleMonitor Role = "monitor"
	// RoleKeys manages customers and their keys.
	RoleKeys Role = "keys"
	// RoleAdmin may run every command.
	RoleAdmin = rpc.RoleOperator
)

// AdministratorRoles are ordered by rising privilege.
var AdministratorRoles = []Role{RoleMonitor, RoleKeys, RoleAdmin}

// Admin is what any process needs to reach a cluster.
type Admin struct {
	// Seeds are the addresses of servers with the metadata role.
	Seeds []string `yaml:"seeds"`
	// CredentialsFile holds the process's certificate and key, and the cluster's authority.
	CredentialsFile string `yaml:"credentials_file"`
	// MasterKeyFile is read by gateways and by some commands. It defaults to MasterKeyFileName beside CredentialsFile.
	MasterKeyFile string `yaml:"master_key_file,omitempty"`
}

// Server configures one node.
type Server struct {
	Admin `yaml:",inline"`
	Name  string `yaml:"name"`
	Rack  string `yaml:"rack"`
	// Host names the machine as a failure domain. It defaults to the host of Address.
	Host   string `yaml:"host,omitempty"`
	Cohort string `yaml:"cohort"`
	Roles  []Role `yaml:"roles"`
	// Directory holds all of the node's state. Shard files are in its ShardSubdirectory.
	Directory string `yaml:"directory"`
	// JournalDirectory, if set, holds the journal of small writes instead, usually on flash. Each node needs its own.
	JournalDirectory string `yaml:"journal_directory,omitempty"`
	// Address is the host and port at which other nodes reach this one.
	Address string `yaml:"address"`
	// ListenAddress is the local address to bind. It defaults to Address.
	ListenAddress string `yaml:"listen_address,omitempty"`
	// SourceAddress is the local IP address of connections to other nodes. By default the kernel selects it.
	SourceAddress string `yaml:"source_address,omitempty"`
	// S3Address is the local address of the gateway role.
	S3Address string `yaml:"s3_address,omitempty"`
	// S3Domain makes the gateway serve a host name BUCKET.S3Domain as that bucket.
	S3Domain string `yaml:"s3_domain,omitempty"`
	// With S3CertificateFile, the gateway serves only HTTPS. S3KeyFile defaults to the same file.
	S3CertificateFile string `yaml:"s3_certificate_file,omitempty"`
	S3KeyFile         string `yaml:"s3_key_file,omitempty"`
	// AccessLogFile, if set, gets one line per S3 request. It is rotated at AccessLogSize.
	AccessLogFile string `yaml:"access_log_file,omitempty"`
	AccessLogSize Size   `yaml:"access_log_size,omitempty"`
	// TrustedProxies may name their client to the access log, in X-Forwarded-For.
	TrustedProxies Networks `yaml:"trusted_proxies,omitempty"`
	// ReadCacheSize bounds a gateway's cache of packed objects. nil means DefaultReadCacheSize.
	ReadCacheSize *Size     `yaml:"read_cache_size,omitempty"`
	LinkBandwidth Bandwidth `yaml:"link_bandwidth"`
	// SharesLink pools LinkBandwidth with that of the host's other nodes that set it. The caps then refer to the sum.
	SharesLink bool `yaml:"shares_link,omitempty"`
	// Capacity limits the bytes of shard files. 0 means the size of the file system.
	Capacity Size `yaml:"capacity,omitempty"`
	// ReservedSpace is kept free for repair and metadata. 0 means 2% of the capacity, and 3% more for repair.
	ReservedSpace Size `yaml:"reserved_space,omitempty"`
}

// GetHost applies the default to Host. The result is in lower case, because host names are case-insensitive.
func (server Server) GetHost() string {
	addressHost, _, _ := net.SplitHostPort(server.Address)
	return strings.ToLower(cmp.Or(server.Host, addressHost))
}

// GetS3Scheme returns the URL scheme of the gateway role.
func (server Server) GetS3Scheme() string {
	if server.S3CertificateFile != "" {
		return "https"
	}
	return "http"
}

// GetReadCacheSize applies the default to ReadCacheSize.
func (server Server) GetReadCacheSize() Size {
	if server.ReadCacheSize == nil {
		return DefaultReadCacheSize
	}
	return *server.ReadCacheSize
}

// ShardSubdirectory is the directory of shard files within Server.Directory.
const ShardSubdirectory = "shards"

// Size is a number of bytes.
type Size int64

// Bandwidth is a number of bytes per second.
type Bandwidth int64
