package deploy

import (
	"cmp"
	"fmt"
	"maps"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"restripe/internal/base/errkind"
	"restripe/internal/config"
)

const (
	hostsSubdirectory = "hosts"
	accessLogFileName = "access.jsonl"
	// AdminFileName is the administrator's file in the output directory.
	AdminFileName = config.AdminName + ".yaml"
)

// Options are the defaults of all hosts.
type Options struct {
	Disks []string
	// MetadataHostCount and GatewayCount hosts get those roles, unless their lines name their roles.
	MetadataHostCount, GatewayCount int
	// Port is that of a host's first node. Its other nodes use the following ports.
	Port, S3Port  int
	S3Domain      string
	LinkBandwidth config.Bandwidth
	// S3CertificateFile and S3KeyFile are paths on the gateways' hosts.
	S3CertificateFile, S3KeyFile string
}

// NewDefaultOptions returns the defaults of `restripe deploy`.
func NewDefaultOptions() Options {
	return Options{
		Disks: []string{"/var/lib/restripe"}, MetadataHostCount: 18, GatewayCount: 3, Port: 7100, S3Port: 9000,
		LinkBandwidth: config.DefaultLinkBandwidth,
	}
}

// WriteFiles writes the administrator's files to directory, and those of each host to hosts/HOST in it. It returns
// the nodes. Repeating it with a longer list keeps the authority, and the default roles that hosts already have.
func WriteFiles(directory string, hosts []Host, options Options) ([]config.Server, error) {
	if err := validateDisks(options.Disks); err != nil {
		return nil, errkind.Invalid.Errorf("%w", err)
	}
	hosts = assignRoles(directory, hosts, options)
	var nodes []config.Server
	var seeds []string
	for _, host := range hosts {
		for _, node := range host.listNodes(options) {
			if nodes = append(nodes, node); slices.Contains(node.Roles, config.RoleMetadata) {
				seeds = append(seeds, node.Address)
			}
		}
	}
	if len(seeds) == 0 {
		return nil, errkind.Invalid.Errorf("no host has the %s role", config.RoleMetadata)
	}
	holders := map[string]config.Server{}
	for index := range nodes {
		node := &nodes[index]
		node.Seeds = seeds
		if err := node.Validate(); err != nil {
			return nil, fmt.Errorf("node %s: %w", node.Name, err)
		}
		if hostName, _, _ := net.SplitHostPort(node.Address); node.S3Domain != "" && strings.HasSuffix(strings.ToLower(hostName), "."+node.S3Domain) {
			return nil, errkind.Invalid.Errorf("gateway %s would take its own host name for a bucket under S3 domain %s", hostName, node.S3Domain)
		}
		if _, isTaken := holders[node.Name]; isTaken {
			return nil, errkind.Invalid.Errorf("two hosts would both have a node named %s", node.Name)
		}
		holder := *node
		holder.CredentialsFile = filepath.Join(getNodeDirectory(directory, holder), node.CredentialsFile)
		holders[node.Name] = holder
	}
	if err := config.IssueCredentials(directory, slices.Collect(maps.Values(holders))); err != nil {
		return nil, err
	}
	for _, node := range nodes {
		if err := config.WriteFile(filepath.Join(getNodeDirectory(directory, node), node.Name+".yaml"), node); err != nil {
			return nil, err
		}
	}
	admin := config.Admin{Seeds: seeds, CredentialsFile: config.GetCredentialsPath("", config.AdminName)}
	return nodes, config.WriteFile(filepath.Join(directory, AdminFileName), admin)
}

func getNodeDirectory(directory string, node config.Server) string {
	hostName, _, _ := net.SplitHostPort(node.Address)
	return filepath.Join(directory, hostsSubdirectory, hostName)
}

func (host Host) getNodeName(diskIndex int) string { return fmt.Sprintf("%s-%d", host.Name, diskIndex) }

// listNodes returns one node per disk. The first has all of the host's roles, and the others only store shards.
func (host Host) listNodes(options Options) (nodes []config.Server) {
	disks := host.Disks
	if disks == nil {
		disks = options.Disks
	}
	if !slices.Contains(host.Roles, config.RoleStorage) {
		disks = disks[:min(1, len(disks))]
	}
	for index, disk := range disks {
		port := strconv.Itoa(options.Port + index)
		node := config.Server{
			Name: host.getNodeName(index), Rack: cmp.Or(host.Rack, host.Name), Cohort: cmp.Or(host.Cohort, config.DefaultCohort),
			Roles: []config.Role{config.RoleStorage}, Directory: disk, Address: net.JoinHostPort(host.Name, port),
			// The nodes of a host share its link.
			LinkBandwidth: options.LinkBandwidth / config.Bandwidth(len(disks)),
		}
		node.CredentialsFile = config.GetCredentialsPath("", node.Name)
		// A name may resolve to a loopback address on its own host, so only a literal address is bound.
		bindHost := ""
		if net.ParseIP(host.Name) != nil {
			bindHost = host.Name
		}
		if node.ListenAddress = net.JoinHostPort(bindHost, port); index == 0 {
			node.Roles = host.Roles
		}
		if slices.Contains(node.Roles, config.RoleGateway) {
			node.S3Address = net.JoinHostPort(bindHost, strconv.Itoa(options.S3Port))
			node.S3Domain = options.S3Domain
			node.S3CertificateFile, node.S3KeyFile = options.S3CertificateFile, options.S3KeyFile
			node.AccessLogFile = filepath.Join(disk, accessLogFileName)
		}
		nodes = append(nodes, node)
	}
	return nodes
}

// assignRoles gives the hosts without roles those of an earlier run, or else the storage role. It then adds
// the metadata and gateway roles to new hosts, rack by rack, until the options' counts are reached.
func assignRoles(directory string, hosts []Host, options Options) []Host {
	hosts = slices.Clone(hosts)
	var candidates []*Host
	for index := range hosts {
		host := &hosts[index]
		if host.Roles != nil {
			continue
		}
		path := filepath.Join(directory, hostsSubdirectory, host.Name, host.getNodeName(0)+".yaml")
		if _, err := os.Stat(path); err == nil {
			previous, _ := config.LoadServer(path) // An unreadable file leaves no roles, which Validate reports.
			host.Roles = previous.Roles
		} else {
			host.Roles, candidates = []config.Role{config.RoleStorage}, append(candidates, host)
		}
	}
	rackSizes, indexesInRack := map[string]int{}, map[*Host]int{}
	for _, host := range candidates {
		indexesInRack[host] = rackSizes[host.Rack]
		rackSizes[host.Rack]++
	}
	slices.SortStableFunc(candidates, func(a, b *Host) int { return cmp.Compare(indexesInRack[a], indexesInRack[b]) })
	addRole := func(role config.Role, missingCount int) {
		for _, host := range hosts {
			if slices.Contains(host.Roles, role) {
				missingCount--
			}
		}
		for _, host := range candidates[:min(len(candidates), max(0, missingCount))] {
			host.Roles = append(host.Roles, role)
		}
	}
	addRole(config.RoleMetadata, options.MetadataHostCount)
	// Gateways go to other hosts first, so that client load does not delay Raft and the delegated probes.
	slices.SortStableFunc(candidates, func(a, b *Host) int { return cmp.Compare(len(a.Roles), len(b.Roles)) })
	addRole(config.RoleGateway, options.GatewayCount)
	return hosts
}
