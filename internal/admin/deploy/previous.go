package deploy

import (
	"errors"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"restripe/internal/config"
)

// previousNodes holds the nodes that an earlier run has written for one host, by the index in their names.
type previousNodes map[int]config.Server

func loadPreviousNodes(directory string, host Host) (previousNodes, error) {
	hostDirectory := filepath.Join(directory, hostsSubdirectory, host.Name)
	entries, err := os.ReadDir(hostDirectory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	previous := previousNodes{}
	for _, entry := range entries {
		index, err := strconv.Atoi(strings.TrimSuffix(strings.TrimPrefix(entry.Name(), host.Name+"-"), configSuffix))
		if err != nil || index < 0 || entry.Name() != host.getNodeName(index)+configSuffix {
			continue
		}
		previous[index], err = config.LoadServer(filepath.Join(hostDirectory, entry.Name()))
		if err != nil {
			return nil, err
		}
	}
	return previous, nil
}

// assignIndexes returns the disk of each node index. A disk keeps its index, and a new one takes the lowest that is
// free. hostDirectory is the absolute directory from which the previous files were loaded.
func (previous previousNodes) assignIndexes(disks []string, hostDirectory string) map[int]string {
	assigned, remaining := map[int]string{}, slices.Clone(disks)
	for _, index := range slices.Sorted(maps.Keys(previous)) {
		position := slices.IndexFunc(remaining, func(disk string) bool {
			return isSameDisk(disk, previous[index].Directory, hostDirectory)
		})
		if position >= 0 {
			assigned[index] = remaining[position]
			remaining = slices.Delete(remaining, position, position+1)
		}
	}
	for index := 0; len(remaining) > 0; index++ {
		if assigned[index] == "" {
			assigned[index], remaining = remaining[0], remaining[1:]
		}
	}
	return assigned
}

// assignPortOffsets returns the distance of each node's port from firstPort. That is the node's index, except that the
// metadata role keeps its port when it moves to another disk, and the two nodes exchange theirs. The seeds of all
// files then stay valid, whichever hosts have been restarted. metadataIndex is -1 without that role.
//
// The role's offset is the index of its first node, which may have left long ago. An offset for which wasIndexUsed is
// false, and which exceeds indexes, results from a new firstPort, which moves the role too.
func (previous previousNodes) assignPortOffsets(
	indexes []int, metadataIndex, firstPort int, wasIndexUsed func(int) bool,
) map[int]int {
	offsets := map[int]int{}
	for _, index := range indexes {
		offsets[index] = index
	}
	if metadataIndex < 0 || !slices.Contains(previous.listRoles(), config.RoleMetadata) {
		return offsets
	}
	formerAddress := previous.getPrimaryNode().Address
	formerPort, err := strconv.Atoi(formerAddress[strings.LastIndex(formerAddress, ":")+1:])
	if offset := formerPort - firstPort; err == nil && offset >= 0 &&
		(offset <= slices.Max(indexes) || wasIndexUsed(offset)) {
		offsets[offset], offsets[metadataIndex] = metadataIndex, offset
	}
	return offsets
}

// isSameDisk reports whether disk, in a file in hostDirectory, means the resolved directory.
func isSameDisk(disk, directory, hostDirectory string) bool {
	return filepath.Clean(config.ResolvePath(hostDirectory, disk)) == filepath.Clean(directory)
}

// selectPrimaryIndex returns the one of indexes, which are sorted and not empty, whose node has all roles of the host.
func (previous previousNodes) selectPrimaryIndex(indexes []int) int {
	hasHostRoles := func(index int) bool {
		return slices.ContainsFunc(previous[index].Roles, func(role config.Role) bool {
			return role != config.RoleStorage
		})
	}
	return indexes[max(0, slices.IndexFunc(indexes, hasHostRoles))]
}

// listRoles returns the roles of the host, or nil if it is new.
func (previous previousNodes) listRoles() []config.Role {
	if len(previous) == 0 {
		return nil
	}
	roles := previous.getPrimaryNode().Roles
	if previous.hasMetadataDisk() {
		return append([]config.Role{config.RoleStorage}, roles...)
	}
	return roles
}

// getPrimaryNode requires that the host is not new.
func (previous previousNodes) getPrimaryNode() config.Server {
	return previous[previous.selectPrimaryIndex(slices.Sorted(maps.Keys(previous)))]
}

// hasMetadataDisk reports whether the host has storage nodes, and its other roles on a node without shards.
func (previous previousNodes) hasMetadataDisk() bool {
	return len(previous) > 1 && !slices.Contains(previous.getPrimaryNode().Roles, config.RoleStorage)
}

// removeObsoleteFiles deletes the configuration and the credentials of the nodes of host that current lacks.
func (previous previousNodes) removeObsoleteFiles(directory string, host Host, current map[string]config.Server) error {
	hostDirectory := filepath.Join(directory, hostsSubdirectory, host.Name)
	for index := range previous {
		name := host.getNodeName(index)
		if _, isCurrent := current[name]; isCurrent {
			continue
		}
		for _, path := range []string{
			config.GetCredentialsPath(hostDirectory, name), filepath.Join(hostDirectory, name+configSuffix),
		} {
			if err := os.Remove(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
				return err
			}
		}
	}
	return nil
}
