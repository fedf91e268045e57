package volumeindex

import (
	"slices"
	"sync"
	"time"

	"restripe/internal/base/qos"
	"restripe/internal/cluster"
	"restripe/internal/control/planner"
	"restripe/internal/shard"
)

const (
	minBackoff = 100 * time.Millisecond
	maxBackoff = 5 * time.Second
)

// backoff postpones a volume until a time. After a failure, a new cluster map ends it early. Without one it
// paces a periodic scrub, and holds back no other class.
type backoff struct {
	until      time.Time
	delay      time.Duration
	mapVersion uint64
	failure    *StepFailure
}

func (delayed backoff) hasEnded(clusterMap *cluster.Map, class qos.Class) bool {
	if delayed.failure == nil {
		return class != qos.ClassScrub || time.Now().After(delayed.until)
	}
	return delayed.mapVersion != clusterMap.Version || time.Now().After(delayed.until)
}

// BackoffTable holds the volumes whose next step is postponed. It is safe for concurrent use, and its zero value is
// empty.
type BackoffTable struct {
	mutex   sync.Mutex
	volumes map[shard.VolumeID]backoff
}

// IsDue reports whether a step of class may run on the volume.
func (backoffs *BackoffTable) IsDue(id shard.VolumeID, clusterMap *cluster.Map, class qos.Class) bool {
	backoffs.mutex.Lock()
	defer backoffs.mutex.Unlock()
	return backoffs.volumes[id].hasEnded(clusterMap, class)
}

// GetFailure returns nil unless the last worker of the volume has failed.
func (backoffs *BackoffTable) GetFailure(id shard.VolumeID) *StepFailure {
	backoffs.mutex.Lock()
	defer backoffs.mutex.Unlock()
	return backoffs.volumes[id].failure
}

// listFailures returns the failure of each volume whose last step has failed.
func (backoffs *BackoffTable) listFailures() map[shard.VolumeID]*StepFailure {
	backoffs.mutex.Lock()
	defer backoffs.mutex.Unlock()
	failures := map[shard.VolumeID]*StepFailure{}
	for id, delayed := range backoffs.volumes {
		if delayed.failure != nil {
			failures[id] = delayed.failure
		}
	}
	return failures
}

// CountVolumes returns the number of postponed volumes, and of those among them that have failed.
func (backoffs *BackoffTable) CountVolumes() (volumeCount, failedCount int) {
	backoffs.mutex.Lock()
	defer backoffs.mutex.Unlock()
	for _, delayed := range backoffs.volumes {
		if delayed.failure != nil {
			failedCount++
		}
	}
	return len(backoffs.volumes), failedCount
}

// getRetryDelay returns the delay that follows another failure of the volume.
func (backoffs *BackoffTable) getRetryDelay(id shard.VolumeID) time.Duration {
	backoffs.mutex.Lock()
	defer backoffs.mutex.Unlock()
	return min(max(2*backoffs.volumes[id].delay, minBackoff), maxBackoff)
}

// SetBackoff replaces the backoff of the volume, or with a delay of 0 removes it. failure may be nil.
func (backoffs *BackoffTable) SetBackoff(
	id shard.VolumeID, delay time.Duration, clusterMap *cluster.Map, failure *StepFailure,
) {
	backoffs.mutex.Lock()
	defer backoffs.mutex.Unlock()
	if delay <= 0 {
		delete(backoffs.volumes, id)
		return
	}
	if backoffs.volumes == nil {
		backoffs.volumes = map[shard.VolumeID]backoff{}
	}
	backoffs.volumes[id] = backoff{
		until: time.Now().Add(delay), delay: delay, mapVersion: clusterMap.Version, failure: failure,
	}
}

// discardFailure removes the backoff of the volume if action is among those that have failed.
func (backoffs *BackoffTable) discardFailure(id shard.VolumeID, action planner.Action) (isDiscarded bool) {
	backoffs.mutex.Lock()
	defer backoffs.mutex.Unlock()
	failure := backoffs.volumes[id].failure
	if failure == nil || !slices.Contains(failure.actions, action) {
		return false
	}
	delete(backoffs.volumes, id)
	return true
}

// RecordFailure postpones a volume whose step has failed with cause after stepDuration, and schedules its retry.
func (index *Index) RecordFailure(id shard.VolumeID, step planner.Step, cause error, stepDuration time.Duration) {
	clusterMap, delay := index.cluster.GetMap(), index.Backoffs.getRetryDelay(id)
	yieldDuration := delay + min(max(stepDuration, minYieldDuration), maxYieldDuration)
	failure := index.Backoffs.GetFailure(id).addFailure(step, cause, time.Now().Add(yieldDuration), clusterMap)
	index.Backoffs.SetBackoff(id, delay, clusterMap, failure)
	time.AfterFunc(delay, index.RequestPass)
	time.AfterFunc(yieldDuration, func() { index.NoteChanges(id) })
}

// RecordSuccess discards the failure of a volume, and postpones its scrub by idleTime.
func (index *Index) RecordSuccess(id shard.VolumeID, idleTime time.Duration) {
	index.Backoffs.SetBackoff(id, idleTime, index.cluster.GetMap(), nil)
	if idleTime > 0 {
		time.AfterFunc(idleTime, index.RequestPass)
	}
}
