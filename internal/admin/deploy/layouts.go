package deploy

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"path/filepath"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"restripe/internal/base/statefile"
	"restripe/internal/cluster"
	"restripe/internal/config"
)

// maxFormerLayouts is the number of consecutive changes of a host's disks that a later run can undo.
const maxFormerLayouts = 4

// layoutsFile has a record for each host name.
var layoutsFile = statefile.Format[map[string]hostRecord]{FileName: "layouts.json", Version: 1}

// hostRecord holds what the files of a host do not show.
type hostRecord struct {
	// FirstPort is the Options.Port of those files.
	FirstPort int `json:"first_port"`
	// Disks are those that were listed. A host without the storage role has a node on only one.
	Disks []string `json:"disks"`
	// FormerLayouts are those that runs with other disks have replaced, newest first.
	FormerLayouts []hostLayout `json:"former_layouts,omitempty"`
}

// hostLayout is a copy of the files of one host.
type hostLayout struct {
	// FirstPort is 0 if it is unknown.
	FirstPort int                `json:"first_port"`
	Nodes     map[int]nodeRecord `json:"nodes"`
}

type nodeRecord struct {
	Roles []config.Role `json:"roles"`
	// Stored holds the keys of the node's file, and Generated those of generatedFile.
	Stored    keyValues `json:"stored"`
	Generated keyValues `json:"generated"`
}

func loadHostRecords(directory string) (map[string]hostRecord, error) {
	records, err := layoutsFile.Load(vfs.Default, directory)
	if errors.Is(err, fs.ErrNotExist) {
		return map[string]hostRecord{}, nil
	}
	if err != nil {
		return nil, fmt.Errorf("%w; without that file, a run cannot undo an earlier change of disks or --port", err)
	}
	return records, nil
}

// convertToNodes sets only the keys that a later run takes over.
func (layout hostLayout) convertToNodes(hostDirectory string) previousNodes {
	nodes := previousNodes{}
	for index, node := range layout.Nodes {
		nodes[index] = config.Server{
			Roles: node.Roles, Address: node.Stored["address"],
			Directory:        config.ResolvePath(hostDirectory, node.Stored["directory"]),
			JournalDirectory: config.ResolvePath(hostDirectory, node.Stored["journal_directory"]),
		}
	}
	return nodes
}

// diskUse is a resolved directory, and those properties of it that decide where the metadata role is.
type diskUse struct {
	directory                      string
	storesShards, isOnMetadataHost bool
}

func (previous previousNodes) getDiskUse(index int) diskUse {
	return diskUse{
		filepath.Clean(previous[index].Directory), slices.Contains(previous[index].Roles, config.RoleStorage),
		slices.Contains(previous.listRoles(), config.RoleMetadata),
	}
}

func (previous previousNodes) collectDiskUses() map[diskUse]bool {
	uses := map[diskUse]bool{}
	for index := range previous {
		uses[previous.getDiskUse(index)] = true
	}
	return uses
}

func (host Host) collectDiskUses(hostDirectory string) map[diskUse]bool {
	uses := map[diskUse]bool{}
	for _, disk := range host.listDirectories() {
		uses[diskUse{
			filepath.Clean(config.ResolvePath(hostDirectory, disk)),
			disk != host.MetadataDisk && slices.Contains(host.Roles, config.RoleStorage),
			slices.Contains(host.Roles, config.RoleMetadata),
		}] = true
	}
	return uses
}

// findFormerLayout returns the layout to which the host's disks return: the newest with exactly those disks, or else
// the newest with a disk that previous lacks. returningIndexes are that layout's indexes of such disks.
func (host Host) findFormerLayout(
	record hostRecord, previous previousNodes, hostDirectory string,
) (selected hostLayout, returningIndexes []int, isFound bool) {
	listedUses, previousUses := host.collectDiskUses(hostDirectory), previous.collectDiskUses()
	hasSameList := len(previous) > 0 && slices.Equal(record.Disks, host.listDirectories())
	for use := range previousUses {
		hasSameList = hasSameList && listedUses[use]
	}
	if hasSameList || maps.Equal(listedUses, previousUses) {
		return hostLayout{}, nil, false
	}
	for _, layout := range record.FormerLayouts {
		former := layout.convertToNodes(hostDirectory)
		indexes := slices.DeleteFunc(slices.Sorted(maps.Keys(former)), func(index int) bool {
			return !listedUses[former.getDiskUse(index)] || previousUses[former.getDiskUse(index)]
		})
		if maps.Equal(listedUses, former.collectDiskUses()) {
			return layout, indexes, true
		}
		if !isFound && len(indexes) > 0 {
			selected, returningIndexes, isFound = layout, indexes, true
		}
	}
	return selected, returningIndexes, isFound
}

// listExclusiveMembers returns the members of the cluster whose name and roles nodes has, and others does not.
func (host Host) listExclusiveMembers(members []cluster.Node, nodes, others previousNodes) (exclusive []cluster.Node) {
	for index := range nodes {
		for _, member := range members {
			hasRoles := func(node config.Server) bool {
				return slices.Equal(slices.Sorted(slices.Values(node.Roles)), slices.Sorted(slices.Values(member.Roles)))
			}
			if member.Name == host.getNodeName(index) && hasRoles(nodes[index]) && !hasRoles(others[index]) {
				exclusive = append(exclusive, member)
			}
		}
	}
	return exclusive
}

// isRunningWith reports whether members show that the host runs with the files of nodes, and not with those of others.
func (host Host) isRunningWith(members []cluster.Node, nodes, others previousNodes) bool {
	isUp := func(member cluster.Node) bool { return member.State == cluster.NodeUp }
	return slices.ContainsFunc(host.listExclusiveMembers(members, nodes, others), isUp) &&
		len(host.listExclusiveMembers(members, others, nodes)) == 0
}

// findRunningNodes returns the former layout with the metadata role with which the host still runs, or nil. A line
// without roles or metadata_disk keeps those of the last run, but not if that run has yet to take the role off its disk.
func (host Host) findRunningNodes(previous previousNodes, options Options, merger *overrideMerger) previousNodes {
	for _, layout := range merger.hostRecords[host.Name].FormerLayouts {
		former := layout.convertToNodes(filepath.Join(merger.directory, hostsSubdirectory, host.Name))
		if !slices.Contains(former.listRoles(), config.RoleMetadata) {
			continue
		}
		if members, _ := options.FetchMembers(); host.isRunningWith(members, former, previous) {
			return former
		}
	}
	return nil
}

// restoreMetadataRoles returns hosts with the roles of each that has lost the metadata role only in its files.
func restoreMetadataRoles(previous map[string]previousNodes, hosts []Host, options Options, merger *overrideMerger) []Host {
	hosts = slices.Clone(hosts)
	for index, host := range hosts {
		if host.Roles == nil && !slices.Contains(previous[host.Name].listRoles(), config.RoleMetadata) {
			hosts[index].Roles = host.findRunningNodes(previous[host.Name], options, merger).listRoles()
		}
	}
	return hosts
}

const takenNameNotice = "If an earlier run has listed this disk by mistake, first run `deploy` without it: " +
	"a returning disk has lost its name to the disk"

// selectLayoutToRestore returns the layout from which the host is planned if this run undoes earlier ones.
//
// Take runs with the disks a,b, then b, and then a,b. If the second was a mistake, the metadata server still runs on a,
// and the role must return there. If the host has been restarted with it, the replicas are on b, and a is a new disk.
// Only the cluster can tell those apart. Without its answer the runs are undone, unless that renames a remaining disk.
func (host Host) selectLayoutToRestore(
	previous previousNodes, options Options, merger *overrideMerger, hostDirectory string,
) (layout hostLayout, isRestored bool) {
	layout, returningIndexes, isFound := host.findFormerLayout(merger.hostRecords[host.Name], previous, hostDirectory)
	if !isFound {
		return layout, false
	}
	former := layout.convertToNodes(hostDirectory)
	members, hasAnswer := options.FetchMembers()
	isMember := func(index int) bool {
		return slices.ContainsFunc(members, func(member cluster.Node) bool { return member.Name == host.getNodeName(index) })
	}
	areRemoved := hasAnswer && len(returningIndexes) > 0 && !slices.ContainsFunc(returningIndexes, isMember)
	if areRemoved || len(host.listExclusiveMembers(members, previous, former)) > 0 {
		return layout, false
	}
	isFormerRunning := host.isRunningWith(members, former, previous)
	restoredDisks := former.assignIndexes(host.listDirectories(), hostDirectory)
	for index, disk := range previous.assignIndexes(host.listDirectories(), hostDirectory) {
		if !isFormerRunning && restoredDisks[index] != disk && isSameDisk(disk, previous[index].Directory, hostDirectory) {
			merger.notices.addNode(takenNameNotice, host.getNodeName(index))
			return layout, false
		}
	}
	return layout, true
}

// recordLayout updates the record of host, whose files have the nodes previous, and are about to get those of planned.
func (merger *overrideMerger) recordLayout(host Host, previous, planned previousNodes, firstPort int) error {
	record := merger.hostRecords[host.Name]
	if len(previous) > 0 && !maps.Equal(previous.collectDiskUses(), planned.collectDiskUses()) {
		layout := hostLayout{record.FirstPort, map[int]nodeRecord{}}
		for index, node := range previous {
			name := host.getNodeName(index)
			stored, err := loadKeyValues(filepath.Join(merger.directory, hostsSubdirectory, host.Name, name+configSuffix))
			if err != nil {
				return err
			}
			layout.Nodes[index] = nodeRecord{node.Roles, stored, merger.previous[name]}
		}
		record.FormerLayouts = slices.Insert(record.FormerLayouts, 0, layout)
		record.FormerLayouts = record.FormerLayouts[:min(len(record.FormerLayouts), maxFormerLayouts)]
	}
	record.FirstPort, record.Disks = firstPort, host.listDirectories()
	merger.hostRecords[host.Name] = record
	return nil
}
