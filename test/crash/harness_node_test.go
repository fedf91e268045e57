package crash

import (
	"context"
	"net"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"restripe/internal/config"
	"restripe/internal/rpc"
	"restripe/internal/server"
	"restripe/internal/server/nodedisk"
	"restripe/internal/storage/shardstore"
	"restripe/internal/storage/shardstore/memfs"
	"restripe/internal/tablet/vfstest"
)

// metadataInjector runs before every call to a node's metadata file system. It may block or fail the call.
type metadataInjector func(disk vfs.FS, operation errorfs.Op) error

// testNode is a real node whose disks are in memory.
type testNode struct {
	settings         config.Server
	shardDisk        *memfs.FileSystem
	metadataDisk     *vfs.MemFS
	metadataInjector atomic.Pointer[metadataInjector]
	// metadataCapacityBytes is the size of the metadata disk. While it is 0, the disk has no limit and reports no
	// usage.
	metadataCapacityBytes atomic.Int64

	// shardFileSystem, if not nil, is what the server uses instead of shardDisk.
	shardFileSystem shardstore.FileSystem
	// refusedAddresses are those to which the node cannot connect after its next start.
	refusedAddresses []string
	// blockedAddress holds a string, which the running node treats like refusedAddresses in new connections.
	blockedAddress atomic.Value
	// isCutOff makes the running node fail its new connections to other nodes.
	isCutOff atomic.Bool

	// cancel is nil while the node is stopped. exited receives the result of the running node.
	cancel context.CancelFunc
	exited chan error
}

func newTestNode(settings config.Server) *testNode {
	return &testNode{settings: settings, shardDisk: memfs.New(), metadataDisk: vfs.NewCrashableMem()}
}

// setMetadataInjector replaces the injector. nil removes it.
func (node *testNode) setMetadataInjector(injector metadataInjector) {
	node.metadataInjector.Store(&injector)
}

func (node *testNode) startServer() {
	disk, exited := node.metadataDisk, make(chan error, 1)
	limited := limitedDisk{vfstest.CloneSafeFS{MemFS: disk}, node}
	fileSystems := server.FileSystems{Shards: node.shardDisk,
		Metadata: errorfs.Wrap(limited, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpFileWrite && limited.isFull() {
				return syscall.ENOSPC
			}
			if injector := node.metadataInjector.Load(); injector != nil && *injector != nil {
				return (*injector)(disk, operation)
			}
			return nil
		}))}
	if node.shardFileSystem != nil {
		fileSystems.Shards = node.shardFileSystem
	}
	ctx, cancel := context.WithCancel(context.Background())
	node.cancel, node.exited = cancel, exited
	network := refusingNetwork{rpc.NewOSNetwork(net.ParseIP(node.settings.SourceAddress)), node.refusedAddresses, node}
	go func() { exited <- server.RunOnNetwork(ctx, node.settings, fileSystems, network) }()
}

// formatDisk is `restripe format` on the stopped node.
func (node *testNode) formatDisk() error {
	credentials, err := rpc.LoadCredentials(node.settings.CredentialsFile)
	if err != nil {
		return err
	}
	fileSystems := server.FileSystems{Metadata: node.metadataDisk, Shards: node.shardDisk}
	_, err = nodedisk.Format(fileSystems, node.settings, credentials.GetClusterID())
	return err
}

// refusingNetwork fails each connection to refusedAddresses, and those that node blocks.
type refusingNetwork struct {
	rpc.Network
	refusedAddresses []string
	node             *testNode
}

func (network refusingNetwork) DialContext(ctx context.Context, protocol, address string) (net.Conn, error) {
	isCutOff := network.node.isCutOff.Load() && address != network.node.settings.Address
	if isCutOff || slices.Contains(network.refusedAddresses, address) || network.node.blockedAddress.Load() == address {
		return nil, &net.OpError{Op: "dial", Err: syscall.ECONNREFUSED}
	}
	return network.Network.DialContext(ctx, protocol, address)
}

// stopServer returns the node's error, also if it had already exited.
func (node *testNode) stopServer() error {
	if node.cancel == nil {
		return nil
	}
	node.cancel()
	node.cancel = nil
	return <-node.exited
}

func (node *testNode) hasExited() bool { return len(node.exited) > 0 }

// dropUnsyncedMetadata gives the next start the durable state of the metadata disk. A running server keeps the old
// disk.
func (node *testNode) dropUnsyncedMetadata() {
	node.metadataDisk = vfstest.CrashClone(node.metadataDisk, vfs.CrashCloneCfg{})
}

func (node *testNode) sumAllocatedBytes() (allocatedBytes int64) {
	for _, state := range node.shardDisk.ListFileStates() {
		allocatedBytes += state.AllocatedBytes
	}
	return allocatedBytes
}

// hasShardBytes ignores the journal, whose files stay allocated.
func (node *testNode) hasShardBytes() bool {
	for name, state := range node.shardDisk.ListFileStates() {
		if state.AllocatedBytes > 0 && !strings.HasPrefix(name, "journal-") {
			return true
		}
	}
	return false
}

// limitedDisk is a disk of 1 GiB, of which other files leave node.metadataCapacityBytes to the metadata and the shards
// of node.
type limitedDisk struct {
	vfs.FS
	node *testNode
}

// GetDiskUsage also leaves the shards only what the metadata does not use.
func (disk limitedDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	const directory = "/node/" + server.MetadataSubdirectory
	capacityBytes, usedBytes := disk.node.metadataCapacityBytes.Load(), int64(0)
	if capacityBytes == 0 {
		return vfs.DiskUsage{}, vfs.ErrUnsupported
	}
	names, err := disk.List(directory)
	for _, name := range names {
		if info, err := disk.Stat(disk.PathJoin(directory, name)); err == nil {
			usedBytes += info.Size()
		}
	}
	disk.node.shardDisk.SetCapacity(max(0, capacityBytes-usedBytes))
	usedBytes += disk.node.sumAllocatedBytes()
	return vfs.DiskUsage{TotalBytes: 1 << 30, AvailBytes: uint64(max(0, capacityBytes-usedBytes))}, err
}

func (disk limitedDisk) isFull() bool {
	usage, err := disk.GetDiskUsage("")
	return err == nil && usage.AvailBytes == 0
}

func (node *testNode) cloneMetadataDisk() *vfs.MemFS {
	return vfstest.CrashClone(node.metadataDisk, vfs.CrashCloneCfg{})
}

// newFailingInjector fails the given operations with EIO, or all of them if none is given.
func newFailingInjector(operations ...memfs.Operation) memfs.Injector {
	return func(operation memfs.Operation, _ string) error {
		// The kernel answers statfs from memory.
		if operation != memfs.OperationGetDiskSpace &&
			(len(operations) == 0 || slices.Contains(operations, operation)) {
			return syscall.EIO
		}
		return nil
	}
}

func newRefusingInjector(refused memfs.Operation) memfs.Injector {
	return func(operation memfs.Operation, _ string) error {
		if operation == refused {
			return syscall.EAGAIN
		}
		return nil
	}
}
