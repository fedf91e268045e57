package deploy

import (
	"cmp"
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

// getPortOffsets returns the distance of each node's port from recordedPort, the Options.Port of its file. Every offset
// is an index that the host has had, so any other port has been edited, and is omitted. If recordedPort is 0, firstPort
// stands in, unless a port contradicts that: an earlier release has given each node the offset of its index.
func (previous previousNodes) getPortOffsets(recordedPort, firstPort int, wasIndexUsed func(int) bool) map[int]int {
	offsets := map[int]int{}
	for index, node := range previous {
		port, err := strconv.Atoi(node.Address[strings.LastIndex(node.Address, ":")+1:])
		offset := port - cmp.Or(recordedPort, firstPort)
		if err == nil && offset >= 0 && (offset <= slices.Max(slices.Collect(maps.Keys(previous))) || wasIndexUsed(offset)) {
			offsets[index] = offset
		}
	}
	if recordedPort == 0 && len(offsets) < len(previous) {
		return nil
	}
	return offsets
}

// assignPortOffsets returns the distance of each node's port from Options.Port. The metadata role keeps its offset when
// it moves to another disk, so the seeds of all files stay valid, whichever hosts have been restarted. Any other node
// takes the first that is free of its previous offset, its index and the lowest. metadataIndex is -1 without that role.
func (previous previousNodes) assignPortOffsets(indexes []int, metadataIndex int, previousOffsets map[int]int) map[int]int {
	offsets, isTaken := map[int]int{}, map[int]bool{}
	assignIfFree := func(index, offset int) {
		if _, isAssigned := offsets[index]; !isAssigned && !isTaken[offset] {
			offsets[index], isTaken[offset] = offset, true
		}
	}
	if metadataIndex >= 0 && slices.Contains(previous.listRoles(), config.RoleMetadata) {
		formerIndex := previous.selectPrimaryIndex(slices.Sorted(maps.Keys(previous)))
		offset, isKnown := previousOffsets[formerIndex]
		if !isKnown {
			offset = formerIndex
		}
		assignIfFree(metadataIndex, offset)
	}
	for _, index := range indexes {
		if offset, isKnown := previousOffsets[index]; isKnown {
			assignIfFree(index, offset)
		}
	}
	for _, index := range indexes {
		assignIfFree(index, index)
	}
	for _, index := range indexes {
		for offset := range indexes {
			assignIfFree(index, offset)
		}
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

// hasMetadataElsewhere reports whether the host has the metadata role, on another directory than disk.
func (previous previousNodes) hasMetadataElsewhere(disk, hostDirectory string) bool {
	return slices.Contains(previous.listRoles(), config.RoleMetadata) &&
		!isSameDisk(disk, previous.getPrimaryNode().Directory, hostDirectory)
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
