package s3

import (
	"context"
	"sync"

	"restripe/internal/metadata"
)

// versionAnnouncement fixes the version ID of a long copy before its response starts, because the ID is a header.
// Either the ID is announced first, and the commit uses it, or the commit begins first, and the response waits for its result.
type versionAnnouncement struct {
	call *call

	mutex        sync.Mutex
	isCommitting bool
	// id is nil until it has been announced.
	id *metadata.VersionID
}

// announceID reports whether the response has its version ID, and may start.
func (announcement *versionAnnouncement) announceID(ctx context.Context) bool {
	call := announcement.call
	id, err := call.backend.ProposeVersionID(ctx, call.bucket, call.key)
	announcement.mutex.Lock()
	defer announcement.mutex.Unlock()
	if err != nil || announcement.isCommitting {
		return false
	}
	announcement.id = &id
	call.setVersionID(id)
	return true
}

// beginCommit implements object.PutRequest.BeginCommit.
func (announcement *versionAnnouncement) beginCommit() *metadata.VersionID {
	announcement.mutex.Lock()
	defer announcement.mutex.Unlock()
	announcement.isCommitting = true
	return announcement.id
}
