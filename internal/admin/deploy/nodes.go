package deploy

import (
	"cmp"
	"fmt"
	"maps"
	"net"
	"path/filepath"
	"slices"
	"strconv"

	"restripe/internal/config"
)

// planNodes returns one node per disk, with the edits of its file. One has all of the host's roles, and the others only
// store shards. On a metadata disk, the first stores none.
func (host Host) planNodes(
	previous previousNodes, options Options, merger *overrideMerger,
) (nodes []config.Server, err error) {
	hostDirectory := filepath.Join(merger.directory, hostsSubdirectory, host.Name)
	if err := host.resolveDisks(previous, options, hostDirectory); err != nil {
		return nil, err
	}
	diskByIndex := previous.assignIndexes(host.listDirectories(), hostDirectory)
	indexes := slices.Sorted(maps.Keys(diskByIndex))
	for index := range previous {
		merger.formerNames[host.getNodeName(index)] = true
	}
	portOffsets := previous.assignPortOffsets(indexes, host.findMetadataIndex(previous, diskByIndex), options.Port,
		func(index int) bool { return merger.formerNames[host.getNodeName(index)] })
	for _, index := range indexes {
		disk, roles := diskByIndex[index], []config.Role{config.RoleStorage}
		switch {
		case disk == host.MetadataDisk:
			roles = slices.DeleteFunc(slices.Clone(host.Roles), func(role config.Role) bool {
				return role == config.RoleStorage
			})
		case host.MetadataDisk == "" && index == previous.selectPrimaryIndex(indexes):
			roles = host.Roles
		case !slices.Contains(host.Roles, config.RoleStorage):
			continue
		}
		isNewDisk := !isSameDisk(disk, previous[index].Directory, hostDirectory)
		node := host.newNode(index, portOffsets[index], disk, roles, options)
		if disk != host.MetadataDisk {
			node.JournalDirectory = host.selectJournalDirectory(node, previous[index], options, hostDirectory)
		}
		node, err := merger.mergeNode(node, isNewDisk)
		if err != nil {
			return nil, err
		}
		if !isNewDisk && config.ResolvePath(hostDirectory, node.JournalDirectory) != previous[index].JournalDirectory {
			merger.notices.addNode(movedJournalNotice, node.Name)
		}
		if !isNewDisk && (node.LinkBandwidth != previous[index].LinkBandwidth || node.SharesLink != previous[index].SharesLink) {
			merger.notices.addNode(changedLinkNotice, node.Name)
		}
		if slices.Contains(roles, config.RoleMetadata) && slices.Contains(previous.listRoles(), config.RoleMetadata) &&
			!isSameDisk(disk, previous.getPrimaryNode().Directory, hostDirectory) {
			merger.notices.addNode(movedRoleNotice, node.Name)
		}
		nodes = append(nodes, node)
	}
	return nodes, nil
}

// findMetadataIndex returns the index of the node that has the metadata role, or -1.
func (host Host) findMetadataIndex(previous previousNodes, diskByIndex map[int]string) int {
	if !slices.Contains(host.Roles, config.RoleMetadata) {
		return -1
	}
	for index, disk := range diskByIndex {
		if disk == host.MetadataDisk {
			return index
		}
	}
	return previous.selectPrimaryIndex(slices.Sorted(maps.Keys(diskByIndex)))
}

const movedRoleNotice = "Restart one host at a time, with `restripe wait healthy` after each: " +
	"the metadata role has moved to an empty disk"

const changedLinkNotice = "Restart each node before you start a new one on its host: its part of the link has changed"

const movedJournalNotice = "Stop each node and move its journal's files: journal_directory has changed"

// selectJournalDirectory keeps that of previous even if the option is not repeated, because the node would not start
// without it. A node without the storage role gets one too, so that it can release its journal.
func (host Host) selectJournalDirectory(node, previous config.Server, options Options, hostDirectory string) string {
	journalDisk := cmp.Or(host.JournalDisk, options.JournalDisk)
	switch {
	case journalDisk != "":
		return filepath.Join(journalDisk, node.Name)
	case options.DroppedJournalDisk != "" &&
		isSameDisk(filepath.Join(options.DroppedJournalDisk, node.Name), previous.JournalDirectory, hostDirectory):
		return ""
	}
	return previous.JournalDirectory
}

// resolveDisks applies the defaults to Disks and MetadataDisk. A metadata server stays on its disk even if the option
// is not repeated, because it would lose its replicas.
func (host *Host) resolveDisks(previous previousNodes, options Options, hostDirectory string) error {
	hasOwnDisks := host.Disks != nil
	if !hasOwnDisks {
		host.Disks = options.Disks
	}
	isListed := func(directory string) bool {
		return slices.ContainsFunc(host.Disks, func(disk string) bool {
			return isSameDisk(disk, config.ResolvePath(hostDirectory, directory), hostDirectory)
		})
	}
	for _, disk := range slices.Sorted(maps.Keys(host.DiskCohorts)) {
		if !isListed(disk) {
			return fmt.Errorf("disk_cohorts names %q, which is not one of its disks %q", disk, host.Disks)
		}
	}
	if !slices.Contains(host.Roles, config.RoleMetadata) {
		return nil
	}
	host.MetadataDisk = cmp.Or(host.MetadataDisk, options.MetadataDisk)
	if host.MetadataDisk == "" && len(previous) > 0 {
		// The only disk of a host without the storage role follows the disks of its line, if that names any.
		primary := previous.getPrimaryNode()
		isSeparate := previous.hasMetadataDisk() || !hasOwnDisks && !slices.Contains(primary.Roles, config.RoleStorage)
		isDropped := options.DroppedMetadataDisk != "" &&
			isSameDisk(options.DroppedMetadataDisk, primary.Directory, hostDirectory)
		if isSeparate && !isDropped && slices.Contains(primary.Roles, config.RoleMetadata) && !isListed(primary.Directory) {
			host.MetadataDisk = primary.Directory
		}
	}
	if !slices.Contains(host.Roles, config.RoleStorage) && host.MetadataDisk != "" {
		host.Disks = nil
	}
	return validateDisks(host.listDirectories())
}

func (host Host) listDirectories() []string {
	if host.MetadataDisk == "" {
		return host.Disks
	}
	return append(slices.Clone(host.Disks), host.MetadataDisk)
}

func (host Host) newNode(index, portOffset int, disk string, roles []config.Role, options Options) config.Server {
	port := strconv.Itoa(options.Port + portOffset)
	node := config.Server{
		Name: host.getNodeName(index), Rack: host.getRack(), Roles: roles, Directory: disk,
		Cohort:  cmp.Or(host.DiskCohorts[filepath.Clean(disk)], host.Cohort, config.DefaultCohort),
		Address: net.JoinHostPort(host.getAddress(), port),
		// The storage nodes of a host share its link.
		LinkBandwidth: cmp.Or(host.LinkBandwidth, options.LinkBandwidth) / config.Bandwidth(max(1, len(host.Disks))),
		SharesLink:    len(host.Disks) > 1 && slices.Contains(roles, config.RoleStorage),
	}
	if host.Address != "" {
		node.Host = host.Name
	}
	node.CredentialsFile = config.GetCredentialsPath("", node.Name)
	// A name may resolve to a loopback address on its own host, so only a literal address is bound.
	bindHost := ""
	if net.ParseIP(host.getAddress()) != nil {
		bindHost = host.getAddress()
	}
	node.ListenAddress = net.JoinHostPort(bindHost, port)
	if slices.Contains(roles, config.RoleGateway) {
		node.S3Address = net.JoinHostPort(bindHost, strconv.Itoa(options.S3Port))
		node.S3Domain = options.S3Domain
		node.TrustedProxies = options.TrustedProxies
		node.S3CertificateFile, node.S3KeyFile = options.S3CertificateFile, options.S3KeyFile
		node.AccessLogFile = filepath.Join(disk, accessLogFileName)
	}
	return node
}
