package server

import (
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"reflect"
	"sync"
	"sync/atomic"
	"time"

	"restripe/internal/base/errkind"
	"restripe/internal/base/statefile"
	"restripe/internal/cluster"
	"restripe/internal/config"
	"restripe/internal/metadata"
	"restripe/internal/rpc"
	"restripe/internal/storage"
	"restripe/internal/tablet/pebblefs"
)

// protectionFormat has room for a full log of restrictions and about 400 further revoked certificates on a full disk.
var protectionFormat = statefile.Format[cluster.ProtectionRecord]{
	FileName: "protection.json", Version: 1, SpareBytes: cluster.MaxRestrictionLogBytes + 16<<10,
}

// A node without a key delays the call of a storage node for keyTimeout, and then refuses it.
const (
	keyTimeout      = 3 * time.Second
	keyPollInterval = 20 * time.Millisecond
)

// protectionFile keeps the node's cluster.ProtectionRecord. The zero value has no record.
type protectionFile struct {
	directory nodeDirectory
	// credentials learn the revoked serial numbers and the levels of each record.
	credentials *rpc.Credentials
	saveMutex   sync.Mutex
	// saved is read without saveMutex, so that no probe waits for the disk.
	saved atomic.Pointer[cluster.ProtectionRecord]
	// isSynced is false for a loaded record, because an earlier process may have failed before its sync.
	isSynced bool
}

func (file *protectionFile) loadRecord(directory nodeDirectory, credentials *rpc.Credentials) error {
	file.directory = directory
	file.credentials = credentials
	record, err := protectionFormat.Load(directory.fileSystem, directory.path)
	switch {
	case err == nil:
		credentials.RevokeSerials(record.RevokedSerials.ListSerials())
		file.saved.Store(&record)
	case errors.Is(err, errkind.Corrupt):
		slog.Warn("ignoring a corrupt file, which the root's leader replaces", "error", err)
	case !errors.Is(err, fs.ErrNotExist):
		return err
	}
	return nil
}

func (file *protectionFile) getRecord() cluster.ProtectionRecord {
	if record := file.saved.Load(); record != nil {
		return *record
	}
	return cluster.ProtectionRecord{}
}

// getShardAccessKey implements shardservice.AccessPolicy. The other roles that may use shards can read the map, and so
// derive any token.
func (file *protectionFile) getShardAccessKey(caller *rpc.Caller) storage.AccessKey {
	if !caller.HasOnlyRole(config.RoleStorage) {
		return storage.AccessKey{}
	}
	// The root can assign a build to a node just before that node gets its first record.
	for startedAt := time.Now(); file.getRecord().ShardAccessKey == (storage.AccessKey{}); time.Sleep(keyPollInterval) {
		if time.Since(startedAt) > keyTimeout {
			// No caller has a token of this key.
			return storage.NewAccessKey()
		}
	}
	return file.getRecord().ShardAccessKey
}

// storeRecord serves protection.StoreRecord. It ignores the older record of a former leader.
func (file *protectionFile) storeRecord(_ context.Context, record cluster.ProtectionRecord) (metadata.Empty, error) {
	// A revocation must not wait for the disk.
	file.credentials.RevokeSerials(record.RevokedSerials.ListSerials())
	if err := file.credentials.AdvanceLevels(record.Levels); err != nil {
		return metadata.Empty{}, err
	}
	if !file.saveMutex.TryLock() {
		return metadata.Empty{}, errkind.Unavailable.Errorf("an earlier write of %s is in progress",
			protectionFormat.FileName)
	}
	defer file.saveMutex.Unlock()
	saved := file.getRecord()
	if saved.InitializationID == record.InitializationID && saved.Version.IsAfter(record.Version) {
		record = saved
	}
	if reflect.DeepEqual(record, saved) && file.isSynced {
		return metadata.Empty{}, nil
	}
	err := protectionFormat.Save(file.directory.fileSystem, file.directory.path, record)
	// A node with a full disk stays up, so revocations and finalizations wait for it. loadRecord ignores a torn file.
	if pebblefs.IsOutOfSpace(err) {
		err = protectionFormat.Overwrite(file.directory.fileSystem, file.directory.path, record)
	}
	if err != nil {
		return metadata.Empty{}, err
	}
	file.saved.Store(&record)
	file.isSynced = true
	return metadata.Empty{}, nil
}
