package mapclient

import (
	"restripe/internal/cluster"
)

// GetRootRecord returns the newest record that AnnounceRoot has been given.
func (client *Client) GetRootRecord() cluster.RootRecord {
	client.mutex.RLock()
	defer client.mutex.RUnlock()
	return client.root
}

// AnnounceRoot reports whether record is newer than all earlier ones. If so, the client also searches for the root at
// its members, and calls no tablet of an earlier restore epoch.
func (client *Client) AnnounceRoot(record cluster.RootRecord) bool {
	client.mutex.Lock()
	defer client.mutex.Unlock()
	isNewer := record.GetVersion().IsAfter(client.root.GetVersion())
	if isNewer {
		client.root = record
		client.updateMinRestoreEpoch()
	}
	return isNewer
}

// JoinInitialization discards a record of another cluster than id, so that AnnounceRoot accepts the records of that
// one. A client with a map stays in the cluster of its map.
func (client *Client) JoinInitialization(id cluster.InitializationID) {
	client.mutex.Lock()
	defer client.mutex.Unlock()
	if client.current.Version == 0 {
		client.setInitialization(id)
	}
}

// setInitialization requires client.mutex.
func (client *Client) setInitialization(id cluster.InitializationID) {
	if client.root.InitializationID != id {
		client.root = cluster.RootRecord{InitializationID: id}
	}
	client.updateMinRestoreEpoch()
}
