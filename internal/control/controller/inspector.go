package controller

import (
	"restripe/internal/cluster/mapclient"
	"restripe/internal/storage/shardclient"
	"restripe/internal/tablet"
)

// inspectorDependencies are the components whose state the reports describe.
type inspectorDependencies struct {
	leader    *tablet.Leader
	cluster   *mapclient.Client
	storage   *shardclient.Client
	index     *volumeIndex
	converter *volumeConverter
	compactor *mover
	collector *garbageCollector
	deletions *deletionTracker
}

// volumeInspector answers the queries about one tablet. It has no state of its own.
type volumeInspector struct{ inspectorDependencies }

// newVolumeInspector returns the inspector of one term of leadership.
func newVolumeInspector(dependencies inspectorDependencies) *volumeInspector {
	return &volumeInspector{dependencies}
}

// getMembership describes the tablet's Raft group and its failing deletions.
func (inspector *volumeInspector) getMembership() (Membership, error) {
	membership, err := NewMembership(inspector.leader)
	membership.DeletionFailure = inspector.deletions.getFailure()
	return membership, err
}
