package objectapi

import (
	"cmp"
	"context"
	"sync"

	"restripe/internal/base/datakey"
	"restripe/internal/base/errkind"
	"restripe/internal/gateway/object"
	"restripe/internal/gateway/s3/exchange"
	"restripe/internal/metadata"
)

// getSourceVersionID takes the version that the lookup of source has returned.
func getSourceVersionID(source object.GetRequest, version metadata.Object) metadata.VersionID {
	return cmp.Or(version.VersionID, source.VersionID)
}

func setSourceVersionHeader(response *exchange.Response, id metadata.VersionID) {
	if id != "" {
		response.SetHeader("x-amz-copy-source-version-id", string(id))
	}
}

// versionAnnouncement fixes the version ID of a long copy before its response starts, because the ID is a header.
// Either the ID is announced first, and the commit uses it, or the commit begins first, and the response waits for its
// result. The other headers are those of the current attempt, for long and short copies alike.
type versionAnnouncement struct {
	backend  Backend
	request  *exchange.Request
	response *exchange.Response

	mutex sync.Mutex
	// isTransferring is true from beginAttempt until beginCommit.
	isTransferring bool
	sourceID       metadata.VersionID
	encryption     *datakey.Envelope
	// id is nil until it has been announced.
	id *metadata.VersionID
}

// beginAttempt takes the source that an attempt has found, and the encryption of its target. It fails if they
// contradict headers that have been sent.
func (announcement *versionAnnouncement) beginAttempt(
	source object.GetRequest, version metadata.Object, encryption *datakey.Envelope,
) error {
	announcement.mutex.Lock()
	defer announcement.mutex.Unlock()
	sourceID := getSourceVersionID(source, version)
	hasOtherSource := announcement.sourceID != "" && announcement.sourceID != sourceID
	if announcement.id != nil && (hasOtherSource || encryption.GetPolicy() != announcement.encryption.GetPolicy()) {
		return errkind.Unavailable.Errorf(
			"the source version or the encryption of the copy to key %q has changed since its response started",
			announcement.request.Key)
	}
	announcement.isTransferring, announcement.sourceID, announcement.encryption = true, sourceID, encryption
	return nil
}

// setAttemptHeaders must not run concurrently with beginAttempt.
func (announcement *versionAnnouncement) setAttemptHeaders() {
	setSourceVersionHeader(announcement.response, announcement.sourceID)
	setEncryptionHeaders(announcement.request, announcement.response, announcement.encryption)
}

// announceID reports whether the response has its headers, and may start.
func (announcement *versionAnnouncement) announceID(ctx context.Context) bool {
	id, err := announcement.backend.ProposeVersionID(ctx, announcement.request.Bucket, announcement.request.Key)
	announcement.mutex.Lock()
	defer announcement.mutex.Unlock()
	if err != nil || !announcement.isTransferring {
		return false
	}
	announcement.id = &id
	announcement.response.SetVersionID(id)
	announcement.setAttemptHeaders()
	return true
}

// beginCommit implements object.PutRequest.BeginCommit.
func (announcement *versionAnnouncement) beginCommit() *metadata.VersionID {
	announcement.mutex.Lock()
	defer announcement.mutex.Unlock()
	announcement.isTransferring = false
	return announcement.id
}
