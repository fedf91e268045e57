package membership

import (
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/config"
	"restripe/internal/control/coordinator/liveness"
	"restripe/internal/control/coordinator/mapstore"
	"restripe/internal/erasure"
	"restripe/internal/metadata"
	"restripe/internal/server/nodedisk"
	"restripe/internal/shard"
	"restripe/internal/storage/shardstore"
	"restripe/internal/storage/shardstore/memfs"
	"restripe/internal/tablet"
	"restripe/internal/tablet/tablettest"
)

var mountSeedCount = flag.Int("mount-seeds", 300, "the number of random histories of mounts and names")

// The mount points of a server.
const (
	rootMount = iota
	shardMount
	journalMount
	mountCount
)

const (
	mountClusterID        = "c1"
	mountInitializationID = 7
)

// device can be mounted at any one mount point. stateFiles serves rootMount, and dataFiles the others.
type device struct {
	stateFiles *vfs.MemFS
	dataFiles  *memfs.FileSystem
}

type deviceSet [mountCount]*device

func newDeviceSet() (devices deviceSet) {
	for index := range devices {
		devices[index] = &device{vfs.NewMem(), memfs.New()}
	}
	return devices
}

func (devices deviceSet) OpenDirectory(path string) (shardstore.Directory, error) {
	if filepath.Base(path) == config.ShardSubdirectory {
		return devices[shardMount].dataFiles.OpenDirectory(path)
	}
	return devices[journalMount].dataFiles.OpenDirectory(path)
}

func (devices deviceSet) getFileSystems() nodedisk.FileSystems {
	return nodedisk.FileSystems{Metadata: devices[rootMount].stateFiles, Shards: devices}
}

// listFiles returns the names in the shard and journal directories. A memfs without an injector does not fail.
func (devices deviceSet) listFiles() (names []string) {
	for _, path := range []string{"/node/shards", "/node/journal"} {
		directory, _ := devices.OpenDirectory(path)
		listed, _ := directory.ListFiles()
		names = append(names, listed...)
	}
	return slices.Sorted(slices.Values(names))
}

func newMountSettings(name string) config.Server {
	return config.Server{Name: name, Directory: "/node", Roles: []config.Role{config.RoleStorage}}
}

// modelNode is what the operator has declared to be one node, and what that has acknowledged.
type modelNode struct {
	devices deviceSet
	id      topology.NodeID
	shards  []shard.ID
}

// mountHistory runs the real start, format and admission of nodes, and compares them with modelNodes.
type mountHistory struct {
	random *rand.Rand
	editor mapstore.Editor
	names  []string
	// mounted and bare hold the devices at and beneath the mount points of each name's server.
	mounted, bare []deviceSet
	// nodes belong to the cluster, and foreignNodes to another one or to another init.
	nodes, foreignNodes []*modelNode
	shardCount          uint32
	counts              map[string]int
}

// runNode starts a node, calls admit, and lets an admitted node acknowledge one shard.
func (history *mountHistory) runNode(
	devices deviceSet, name, clusterID string, admit func(nodedisk.Identity) (cluster.InitializationID, error),
) (id topology.NodeID, shards []shard.ID, err error) {
	disk, err := nodedisk.Open(devices.getFileSystems(), newMountSettings(name), clusterID)
	if err != nil {
		return 0, nil, err
	}
	defer disk.Close()
	store, err := disk.OpenStore()
	if err != nil {
		return 0, nil, err
	}
	defer store.Close()
	initializationID, err := admit(disk.GetIdentity())
	if err != nil {
		return 0, nil, err
	}
	history.shardCount++
	written := shard.ID{Volume: shard.NewVolumeID(1, history.shardCount), Role: erasure.NewDataRole(0)}
	if err := errors.Join(disk.RecordRegistration(initializationID), store.CreateShardFile(written)); err != nil {
		return 0, nil, err
	}
	shards, err = store.ListShards(shardstore.AllTablets)
	return disk.GetIdentity().NodeID, shards, err
}

func (history *mountHistory) registerNode(identity nodedisk.Identity, name string) error {
	holders := mapstore.IndexNameHolders(history.editor.Map)
	reply := &liveness.ProbeReply{
		Info: cluster.NodeInfo{
			ID: identity.NodeID, Name: name, Address: name + ":1", Roles: []config.Role{config.RoleStorage},
		},
		DiskIdentity: liveness.DiskIdentity{
			HasJoined: identity.HasJoined, InitializationID: identity.InitializationID,
			IsReplacement: identity.ReplacedName == name,
		},
	}
	// The former holder of the name has stopped. The failure detector has noticed that, unless the address is the same.
	if holder, isHeld := holders[name]; isHeld && holder.Address != reply.Info.Address {
		holder.State = cluster.NodeDown
		holders[name] = holder
	}
	return mapstore.ApplyEdit(history.editor.Map, history.editor.Transaction, func(editor mapstore.Editor) error {
		if err := admitNode(editor, holders, nil, reply); err != nil {
			return err
		}
		if err := ClaimName(editor, holders, reply.Info); err != nil {
			return err
		}
		history.editor.Map = editor.PreviewMap()
		return nil
	})
}

// startServer returns a violation. A server must be admitted exactly if it has all devices of one node.
func (history *mountHistory) startServer(serverIndex int) error {
	devices, name := history.mounted[serverIndex], history.names[serverIndex]
	expectedFiles := map[*modelNode][]string{}
	var expected *modelNode
	for _, node := range slices.Concat(history.nodes, history.foreignNodes) {
		if node.devices == devices && slices.Contains(history.nodes, node) {
			expected = node
		} else {
			expectedFiles[node] = node.devices.listFiles()
		}
	}
	admit := func(identity nodedisk.Identity) (cluster.InitializationID, error) {
		return mountInitializationID, history.registerNode(identity, name)
	}
	id, shards, err := history.runNode(devices, name, mountClusterID, admit)
	for node, files := range expectedFiles {
		if !slices.Equal(files, node.devices.listFiles()) {
			return fmt.Errorf("server %s has changed the files of node %s", name, node.id)
		}
	}
	for _, kind := range []error{
		nil, shardstore.ErrMissingSuperblock, shardstore.ErrForeignSuperblock, ErrUnformattedNode,
	} {
		if errors.Is(err, kind) {
			history.counts[fmt.Sprint(kind)]++
		}
	}
	switch {
	case expected == nil && err == nil:
		return fmt.Errorf("server %s was admitted without the devices of one node", name)
	case expected == nil:
		return nil
	case err != nil:
		return fmt.Errorf("server %s was refused with the devices of one node: %w", name, err)
	case expected.id != 0 && id != expected.id || !slices.Equal(expected.shards, shards[:len(shards)-1]):
		return fmt.Errorf("node %s with shards %v has started as %s with %v", expected.id, expected.shards, id, shards)
	}
	expected.id, expected.shards = id, shards
	return history.verifyNames()
}

// verifyNames requires that each node holds one of the names, so that none has been replaced and no name is free.
func (history *mountHistory) verifyNames() error {
	holders := mapstore.IndexNameHolders(history.editor.Map)
	for _, node := range history.nodes {
		if name := history.editor.Nodes[node.id].Name; holders[name].ID != node.id ||
			!slices.Contains(history.names, name) {
			return fmt.Errorf("node %s holds no name: %+v", node.id, history.editor.Nodes[node.id])
		}
	}
	return nil
}

// replaceDevices follows the procedure for failed disks on the node that has the server's name.
func (history *mountHistory) replaceDevices(serverIndex int, mounts []int) error {
	name := history.names[serverIndex]
	holderID := mapstore.IndexNameHolders(history.editor.Map)[name].ID
	node := history.nodes[slices.IndexFunc(history.nodes, func(node *modelNode) bool { return node.id == holderID })]
	if _, err := nodedisk.Format(node.devices.getFileSystems(), newMountSettings(name), mountClusterID); err == nil {
		return fmt.Errorf("the complete directory of node %s was formatted", node.id)
	}
	for _, mount := range mounts {
		// The failed device leaves the server that has it.
		for index := range history.mounted {
			if history.mounted[index][mount] == node.devices[mount] {
				history.mounted[index][mount] = history.bare[index][mount]
			}
		}
		node.devices[mount] = newDeviceSet()[mount]
	}
	if slices.Contains(mounts, shardMount) {
		node.shards = nil
	}
	if len(mounts) == mountCount {
		node.id = 0
	}
	history.mounted[serverIndex] = node.devices
	if _, err := nodedisk.Format(node.devices.getFileSystems(), newMountSettings(name), mountClusterID); err != nil {
		return err
	}
	return history.startServer(serverIndex)
}

func (history *mountHistory) runStep() error {
	random := history.random
	serverIndex, otherIndex := random.IntN(len(history.names)), random.IntN(len(history.names))
	mounts := random.Perm(mountCount)[:min(mountCount, 1+random.IntN(mountCount+2))]
	mounted, other := &history.mounted[serverIndex], &history.mounted[otherIndex]
	var source deviceSet
	switch random.IntN(6) {
	case 0:
		return history.replaceDevices(serverIndex, mounts)
	case 1:
		source = history.bare[serverIndex]
	case 2:
		source = history.foreignNodes[random.IntN(len(history.foreignNodes))].devices
	case 3:
		// An exchange of all devices equals an exchange of names and addresses.
		source = *other
		for _, mount := range mounts {
			other[mount] = mounted[mount]
		}
	default:
		source = history.nodes[otherIndex].devices
	}
	for _, mount := range mounts {
		mounted[mount] = source[mount]
	}
	return history.startServer(serverIndex)
}

func (history *mountHistory) runSteps() error {
	for _, clusterID := range []string{mountClusterID, "c2"} {
		node := &modelNode{devices: newDeviceSet()}
		history.foreignNodes = append(history.foreignNodes, node)
		admit := func(nodedisk.Identity) (cluster.InitializationID, error) { return mountInitializationID + 1, nil }
		if _, _, err := history.runNode(node.devices, history.names[0], clusterID, admit); err != nil {
			return err
		}
	}
	for serverIndex := range history.names {
		node := &modelNode{devices: newDeviceSet()}
		history.nodes = append(history.nodes, node)
		history.mounted, history.bare = append(history.mounted, node.devices), append(history.bare, newDeviceSet())
		if err := history.startServer(serverIndex); err != nil {
			return err
		}
	}
	for stepIndex := range 40 {
		if err := history.runStep(); err != nil {
			return fmt.Errorf("step %d: %w", stepIndex, err)
		}
	}
	return nil
}

func TestRandomMountsAdmitOnlyCompleteNodes(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	leader, counts := tablettest.StartLeader(t), map[string]int{}
	errRollback := errors.New("the history has ended")
	for seed := range uint64(*mountSeedCount) {
		var violation error
		err := tablet.UpdateLocally(t.Context(), leader, "", func(transaction *tablet.Transaction) error {
			emptyMap := new(cluster.Map).ApplyDelta(cluster.Delta{
				Config: &cluster.Config{
					Settings: metadata.NewDefaultSettings(), InitializationID: mountInitializationID,
				},
			})
			history := &mountHistory{
				random: rand.New(rand.NewPCG(seed, 0)),
				editor: mapstore.Editor{Map: emptyMap, Transaction: transaction},
				names:  []string{"n0", "n1", "n2"}, counts: counts,
			}
			violation = history.runSteps()
			return errRollback
		})
		require.ErrorIs(t, err, errRollback)
		require.NoError(t, violation, "seed %d", seed)
	}
	t.Log("starts by result:", counts)
	require.Len(t, counts, 4, "the histories must reach each result")
}
