package nodedisk_test

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"restripe/internal/base/errkind"
	"restripe/internal/base/statefile"
	"restripe/internal/cluster"
	"restripe/internal/config"
	"restripe/internal/erasure"
	"restripe/internal/server/nodedisk"
	"restripe/internal/shard"
	"restripe/internal/storage/shardstore"
)

const (
	clusterID        = "c1"
	releasedIdentity = `{"format_version":1,"cluster_id":"c1","node_id":"5","has_joined":true}`
)

var (
	fileSystems   = nodedisk.FileSystems{Metadata: vfs.Default, Shards: shardstore.OSFileSystem{}}
	shardID       = shard.ID{Volume: shard.NewVolumeID(1, 1), Role: erasure.NewDataRole(0)}
	shardFilePath = "shards/" + shardstore.GetFileName(shardID)
	foreignName   = shardstore.Superblock{ClusterID: clusterID, NodeID: 9}.GetFileName()
)

type fixture struct {
	t        *testing.T
	settings config.Server
}

// newFixture returns a storage node whose directory has files, by relative path.
func newFixture(t *testing.T, files map[string]string) fixture {
	directory := filepath.Join(t.TempDir(), "node")
	f := fixture{t, config.Server{Name: "n0", Directory: directory, Roles: []config.Role{config.RoleStorage}}}
	for name, content := range files {
		require.NoError(t, os.MkdirAll(filepath.Dir(f.getPath(name)), 0o700))
		require.NoError(t, os.WriteFile(f.getPath(name), []byte(content), 0o600))
	}
	return f
}

func (f fixture) getPath(name string) string { return filepath.Join(f.settings.Directory, name) }

func (f fixture) listSuperblocks(subdirectory string) []string {
	paths, err := filepath.Glob(f.getPath(subdirectory + "/" + shardstore.SuperblockNamePrefix + "*"))
	require.NoError(f.t, err)
	return paths
}

func (f fixture) formatDisk() error {
	_, err := nodedisk.Format(fileSystems, f.settings, clusterID)
	return err
}

// runNode returns the error of the start. action may be nil.
func (f fixture) runNode(action func(*nodedisk.Disk, *shardstore.Store)) error {
	disk, err := nodedisk.Open(fileSystems, f.settings, clusterID)
	if err != nil {
		return err
	}
	defer disk.Close()
	store, err := disk.OpenStore()
	require.NoError(f.t, err)
	defer store.Close()
	if action != nil {
		action(disk, store)
	}
	return nil
}

func TestFormatAcceptsOnlyAnEmptyDisk(t *testing.T) {
	for description, test := range map[string]struct {
		files    map[string]string
		expected error
	}{
		"missing directory":   {nil, nil},
		"new file system":     {map[string]string{"lost+found/1": ""}, nil},
		"released, no shards": {map[string]string{"identity.json": releasedIdentity}, nil},
		"released with shards": {
			map[string]string{"identity.json": releasedIdentity, shardFilePath: ""}, nodedisk.ErrNotEmpty,
		},
		"only shard files": {map[string]string{shardFilePath: ""}, nodedisk.ErrNotEmpty},
		"only replicas":    {map[string]string{"metadata/000001.sst": ""}, nodedisk.ErrNotEmpty},
		"unrelated file":   {map[string]string{"notes.txt": ""}, nodedisk.ErrNotEmpty},
		"later format":     {map[string]string{"shards/superblock-2-c1": ""}, errkind.Invalid},
		"foreign superblock": {
			map[string]string{"identity.json": releasedIdentity, "shards/" + foreignName: ""},
			shardstore.ErrForeignSuperblock,
		},
	} {
		f := newFixture(t, test.files)
		require.ErrorIs(t, f.formatDisk(), test.expected, description)
		require.Equal(t, test.expected == nil, len(f.listSuperblocks("journal")) == 1, description)
	}
}

func TestStartRefusesUnknownFormats(t *testing.T) {
	for _, name := range []string{"shards/superblock-2-c1-0000000000000005-0000000000000000", "journal/superblock-"} {
		f := newFixture(t, map[string]string{"identity.json": releasedIdentity, name: ""})
		require.ErrorContains(t, f.runNode(nil), "is not of superblock format 1")
	}
	f := newFixture(t, map[string]string{"identity.json": `{"format_version":3}`})
	require.ErrorIs(t, f.runNode(nil), statefile.ErrUnknownFormat)
}

func TestUpgradeBindsOnlyShardsThatHaveAnIdentity(t *testing.T) {
	require.ErrorIs(t, newFixture(t, map[string]string{shardFilePath: ""}).runNode(nil),
		shardstore.ErrMissingSuperblock)

	f := newFixture(t, map[string]string{"identity.json": releasedIdentity, shardFilePath: ""})
	require.NoError(t, f.runNode(func(disk *nodedisk.Disk, _ *shardstore.Store) {
		require.EqualValues(t, 5, disk.GetIdentity().NodeID)
		require.False(t, disk.IsUnconfirmed())
	}))
	require.NoError(t, os.Rename(f.getPath("shards"), f.getPath("unmounted")))
	require.ErrorIs(t, f.runNode(nil), shardstore.ErrMissingSuperblock)
}

func TestUpgradeAdoptsAnEmptyShardDirectoryOnlyIfTheClusterExpectsNoShard(t *testing.T) {
	f := newFixture(t, map[string]string{"identity.json": releasedIdentity})
	for _, expectedBytes := range []int64{4096, 0} {
		require.NoError(t, f.runNode(func(disk *nodedisk.Disk, store *shardstore.Store) {
			require.NoError(t, disk.RecordRegistration(7))
			require.NoError(t, store.CheckDisk(t.Context()))
			require.ErrorIs(t, store.CreateShardFile(shardID), errkind.Unavailable)
			if expectedBytes > 0 {
				require.ErrorIs(t, disk.ConfirmEmptyShards(expectedBytes), shardstore.ErrMissingSuperblock)
				require.NoError(t, os.Remove(f.getPath("shards")), "the mount point must stay empty")
				return
			}
			require.NoError(t, disk.ConfirmEmptyShards(expectedBytes))
			require.NoError(t, store.CreateShardFile(shardID))
		}))
	}
	require.Len(t, f.listSuperblocks("*"), 2)
	require.NoError(t, f.runNode(nil))
}

func TestRunningNodeUsesOnlyTheDirectoriesThatItHasOpened(t *testing.T) {
	for _, subdirectory := range []string{"shards", "journal"} {
		f := newFixture(t, nil)
		require.NoError(t, f.runNode(func(_ *nodedisk.Disk, store *shardstore.Store) {
			require.NoError(t, store.CreateShardFile(shardID))
			path := f.getPath(subdirectory)
			require.NoError(t, os.Rename(path, path+".unmounted"))
			require.NoError(t, os.Mkdir(path, 0o700))
			require.ErrorContains(t, store.CheckDisk(t.Context()), "unmounted")
			ids, err := store.ListShards(shardstore.AllTablets)
			require.NoError(t, err)
			require.Equal(t, []shard.ID{shardID}, ids)
			require.NoError(t, os.Remove(path), "the mount point must stay empty")
			require.NoError(t, os.Rename(path+".unmounted", path))
			require.NoError(t, store.CheckDisk(t.Context()))

			superblock := f.listSuperblocks(subdirectory)[0]
			require.NoError(t, os.Rename(superblock, filepath.Join(path, foreignName)))
			for range 2 {
				require.ErrorIs(t, store.CheckDisk(t.Context()), shardstore.ErrMissingSuperblock)
			}
			_, err = store.ListSweepCandidates()
			require.Equal(t, subdirectory == "shards", err != nil)
		}))
		require.ErrorIs(t, f.runNode(nil), shardstore.ErrForeignSuperblock)
	}
}

func TestRunningNodeRestoresOnlyTheSuperblockOfItsJournal(t *testing.T) {
	f := newFixture(t, nil)
	superblockName := ""
	require.NoError(t, f.runNode(func(_ *nodedisk.Disk, store *shardstore.Store) {
		require.NoError(t, store.CreateShardFile(shardID))
		superblocks := f.listSuperblocks("journal")
		superblockName = filepath.Base(superblocks[0])
		require.NoError(t, os.Remove(superblocks[0]))
		require.NoError(t, store.CheckDisk(t.Context()))
		require.Equal(t, superblocks, f.listSuperblocks("journal"))

		require.NoError(t, os.Remove(f.getPath("shards/"+superblockName)))
		otherID := shard.ID{Volume: shard.NewVolumeID(1, 2), Role: erasure.NewDataRole(0)}
		require.ErrorIs(t, store.CreateShardFile(otherID), shardstore.ErrMissingSuperblock)
		for range 2 {
			require.ErrorIs(t, store.CheckDisk(t.Context()), shardstore.ErrMissingSuperblock)
		}
		require.Empty(t, f.listSuperblocks("shards"))
	}))
	require.ErrorContains(t, f.runNode(nil), "create it as an empty file named "+superblockName)
	require.ErrorIs(t, f.formatDisk(), nodedisk.ErrNotEmpty)
	require.NoError(t, os.WriteFile(f.getPath("shards/"+superblockName), nil, 0o600))
	require.NoError(t, f.runNode(nil))
}

func TestPinnedFileSystemChangesNoFileOfALaterMount(t *testing.T) {
	f, mounted := newFixture(t, nil), newFixture(t, map[string]string{"identity.json": releasedIdentity})
	f.settings.Roles = []config.Role{config.RoleMetadata}
	pinned, err := nodedisk.PinDirectory(vfs.Default, f.settings.Directory)
	require.NoError(t, err)
	disk, err := nodedisk.Open(nodedisk.FileSystems{Metadata: pinned, Shards: fileSystems.Shards}, f.settings,
		clusterID)
	require.NoError(t, err)
	defer disk.Close()
	require.NoError(t, os.Rename(f.settings.Directory, f.settings.Directory+".hidden"))
	require.NoError(t, os.Rename(mounted.settings.Directory, f.settings.Directory))

	require.ErrorContains(t, disk.RecordRegistration(7), "has been mounted")
	require.Error(t, pinned.Remove(f.getPath("identity.json")))
	content, err := os.ReadFile(f.getPath("identity.json"))
	require.NoError(t, err)
	require.Equal(t, releasedIdentity, string(content))
}

func TestJournalMovesToItsOwnDirectoryAndBack(t *testing.T) {
	f, flashPath := newFixture(t, nil), filepath.Join(t.TempDir(), "n0")
	require.NoError(t, f.runNode(func(disk *nodedisk.Disk, store *shardstore.Store) {
		require.NoError(t, disk.RecordRegistration(7))
		require.NoError(t, store.CreateShardFile(shardID))
	}))
	f.settings.JournalDirectory = flashPath
	require.ErrorIs(t, f.runNode(nil), nodedisk.ErrFormerJournal)
	require.ErrorIs(t, f.formatDisk(), nodedisk.ErrFormerJournal)
	require.NoError(t, os.Rename(f.getPath("journal"), flashPath))
	require.NoError(t, f.runNode(nil))

	require.NoError(t, os.Rename(flashPath, flashPath+".unmounted"))
	require.ErrorIs(t, f.runNode(nil), shardstore.ErrMissingSuperblock)
	require.NoError(t, f.formatDisk())
	require.NoError(t, f.runNode(nil))

	other := newFixture(t, nil)
	require.NoError(t, other.runNode(nil))
	require.NoError(t, os.RemoveAll(other.getPath("journal")))
	other.settings.JournalDirectory = flashPath
	require.ErrorIs(t, other.runNode(nil), shardstore.ErrForeignSuperblock)

	f.settings.JournalDirectory = ""
	require.ErrorIs(t, f.runNode(nil), shardstore.ErrMissingSuperblock)
	require.NoError(t, os.Remove(f.getPath("journal")))
	require.NoError(t, os.Rename(flashPath, f.getPath("journal")))
	require.NoError(t, f.runNode(nil))
}

// F802.
func TestOnlyAnEmptyShardDiskGetsANewDiskID(t *testing.T) {
	f := newFixture(t, nil)
	f.settings.JournalDirectory = filepath.Join(t.TempDir(), "n0")
	getIdentity := func() (identity nodedisk.Identity) {
		require.NoError(t, f.runNode(func(disk *nodedisk.Disk, _ *shardstore.Store) {
			require.NoError(t, disk.RecordRegistration(7))
			identity = disk.GetIdentity()
		}))
		return identity
	}
	previous := getIdentity()
	for _, path := range []string{f.settings.Directory, f.settings.JournalDirectory, f.settings.Directory} {
		require.NoError(t, os.RemoveAll(path))
		require.NoError(t, f.formatDisk())
		current := getIdentity()
		require.Equal(t, previous.NodeID, current.NodeID)
		require.Equal(t, path == f.settings.Directory, current.ShardDiskID != previous.ShardDiskID, path)
		previous = current
	}
}

// F1384: a replacement that has lost its identity file must not pass for the returning initial disk.
func TestShardDiskIDIsUnknownAfterTheLossOfTheIdentityFile(t *testing.T) {
	f := newFixture(t, nil)
	for _, expectedID := range []uint64{cluster.InitialShardDiskID, 0} {
		for range 2 {
			require.NoError(t, f.runNode(func(disk *nodedisk.Disk, _ *shardstore.Store) {
				require.NoError(t, disk.RecordRegistration(7))
				require.Equal(t, expectedID, disk.GetIdentity().GetShardDiskID())
			}))
		}
		require.NoError(t, os.Remove(filepath.Join(f.settings.Directory, "identity.json")))
		require.NoError(t, f.formatDisk())
	}
}

func TestFormatRefusesAUsedDiskAfterAStart(t *testing.T) {
	for name, expected := range map[string]error{
		"database.dump": nodedisk.ErrNotEmpty, "metadata/000001.sst": nodedisk.ErrNotEmpty, nodedisk.RootFileName: nil,
	} {
		f := newFixture(t, map[string]string{name: ""})
		require.NoError(t, f.runNode(nil))
		require.ErrorIs(t, f.formatDisk(), expected, name)
	}
}

func TestStartRefusesTheDirectoryOfANodeWithOtherRoles(t *testing.T) {
	roleSets := [][]config.Role{{config.RoleMetadata}, {config.RoleStorage}, {config.RoleMetadata, config.RoleStorage}}
	for ownerIndex, ownerRoles := range roleSets {
		for index, roles := range roleSets {
			for _, name := range []string{"n0", "n1"} {
				f := newFixture(t, nil)
				f.settings.Roles = ownerRoles
				disk, err := nodedisk.Open(fileSystems, f.settings, clusterID)
				require.NoError(t, err)
				if slices.Contains(ownerRoles, config.RoleStorage) {
					store, err := disk.OpenStore()
					require.NoError(t, err)
					require.NoError(t, errors.Join(disk.RecordOwner(), store.Close()))
				}
				require.NoError(t, errors.Join(disk.RecordOwner(), disk.Close()))
				identity := disk.GetIdentity()

				f.settings.Name, f.settings.Roles = name, roles
				disk, err = nodedisk.Open(fileSystems, f.settings, clusterID)
				if name == "n0" || index == ownerIndex {
					require.NoError(t, err)
					require.Equal(t, identity.NodeID, disk.GetIdentity().NodeID)
					require.NoError(t, disk.Close())
					continue
				}
				require.ErrorIs(t, err, nodedisk.ErrForeignDirectory)
				require.ErrorIs(t, f.formatDisk(), nodedisk.ErrForeignDirectory)
			}
		}
	}
}
