package scheduler

import (
	"slices"
	"sort"
	"time"

	"restripe/internal/base/qos"
	"restripe/internal/shard"
)

const (
	// minSliceBytes is the unit of slices and of the window. A smaller operation occupies one unit.
	minSliceBytes  = 512 << 10
	maxWindowBytes = 32 << 20
	// clientBytes is the part of the window that each running client operation occupies. It is the whole window of a hard disk.
	clientBytes = 1 << 20
	// diskDelayTarget is the time that a client read may share with background I/O.
	diskDelayTarget = 10 * time.Millisecond
	// maxPause is the longest time for which clients or the pacer keep a request from an otherwise idle disk.
	maxPause = 100 * time.Millisecond
	// maxPromotion is how much earlier a request may be served because it continues another.
	maxPromotion = 500 * time.Millisecond
	// maxShortDelay is how long a short request stays in its position after its deadline. A leader's step waits for it with
	// a timeout, and the retry would join the end of the queue again.
	maxShortDelay = 5 * time.Second
	// maxSampleBytes is the size of the sample that a retirement reads from a shard.
	maxSampleBytes = 2 * shard.BlockSize
	// clientIdleTimeout is how long after its last operation a client counts as present.
	clientIdleTimeout = 10 * time.Second
)

// classDelays orders the classes. A request goes before all that arrive this much later, so each class has a minimum share.
var classDelays = [qos.ClassCount]time.Duration{qos.ClassConversion: 2 * time.Second, qos.ClassPacking: 3 * time.Second, qos.ClassScrub: 4 * time.Second}

// request is one background transfer or operation.
type request struct {
	class    qos.Class
	transfer Transfer
	deadline time.Time
	// remainingBytes have not been granted yet.
	remainingBytes int64
	// isRunning holds from the grant of a slice of sliceBytes until its end. A request has one slice at a time.
	isRunning  bool
	sliceBytes int64
	// changedAt is the time of the request's arrival, or of the latest start or end of its slices.
	changedAt time.Time
	// grant receives sliceBytes.
	grant chan int64
}

// isShort reports whether the request is an operation on file metadata, or may be a sample.
func (queued *request) isShort() bool {
	return queued.class == qos.ClassControl ||
		queued.class == qos.ClassConversion && queued.transfer.Ranges.CountBlocks()*shard.BlockSize <= maxSampleBytes
}

// diskQueue lets background I/O use the part of a window that clients leave free. The window follows the disk: it grows
// to what the disk transfers in half of diskDelayTarget, and halves when a client read waits for longer than the target.
type diskQueue struct {
	// requests is sorted by deadline. A request keeps its position until its last slice has ended, so that its slices
	// follow each other without a seek.
	requests []*request
	// windowBytes is a multiple of minSliceBytes, from that to maxWindowBytes.
	windowBytes int64
	// inFlightBytes is the part of the window that the running slices occupy.
	inFlightBytes int64
	// busyDuration is the total time with a running slice until updatedAt, the latest change of inFlightBytes.
	busyDuration time.Duration
	updatedAt    time.Time
	// pausedUntil paces the classes that the link's rate does not.
	pausedUntil [qos.ClassCount]time.Time

	clientCount                int64
	clientEndedAt, decreasedAt time.Time
}

// clientOperation is a running read or write of a client.
type clientOperation struct {
	isRead              bool
	startedAt           time.Time
	initialBusyDuration time.Duration
}

func (queue *diskQueue) getBusyDuration(now time.Time) time.Duration {
	if queue.inFlightBytes == 0 {
		return queue.busyDuration
	}
	return queue.busyDuration + now.Sub(queue.updatedAt)
}

func (queue *diskQueue) hasRecentClient() bool {
	return queue.clientCount > 0 || time.Since(queue.clientEndedAt) < clientIdleTimeout
}

func (queue *diskQueue) startClient(isRead bool) clientOperation {
	now := time.Now()
	queue.clientCount++
	return clientOperation{isRead: isRead, startedAt: now, initialBusyDuration: queue.getBusyDuration(now)}
}

// finishClient ignores the time in which no slice ran, because less background I/O would not have shortened it.
// Reads that were delayed together count once.
func (queue *diskQueue) finishClient(client clientOperation) {
	now := time.Now()
	queue.clientCount--
	queue.clientEndedAt = now
	delay := queue.getBusyDuration(now) - client.initialBusyDuration
	if client.isRead && delay > diskDelayTarget && client.startedAt.After(queue.decreasedAt) {
		queue.windowBytes, queue.decreasedAt = max(1, queue.windowBytes/minSliceBytes/2)*minSliceBytes, now
	}
}

func (queue *diskQueue) addRequest(class qos.Class, transfer Transfer) *request {
	now := time.Now()
	added := &request{
		class: class, transfer: transfer, deadline: now.Add(classDelays[class]), remainingBytes: transfer.Ranges.CountBlocks() * shard.BlockSize,
		changedAt: now, grant: make(chan int64, 1),
	}
	queue.requests = slices.Insert(queue.requests, queue.placeRequest(added), added)
	return added
}

// placeRequest returns the index for added. Next to a request that is adjacent on the disk it saves a seek, and takes that one's deadline.
func (queue *diskQueue) placeRequest(added *request) int {
	for index, other := range queue.requests {
		if other.class != added.class || added.deadline.Sub(other.deadline) > maxPromotion {
			continue
		}
		if other.transfer.precedes(added.transfer) {
			added.deadline = other.deadline
			return index + 1
		}
		if other.sliceBytes == 0 && added.transfer.precedes(other.transfer) {
			added.deadline = other.deadline
			return index
		}
	}
	return sort.Search(len(queue.requests), func(index int) bool { return queue.requests[index].deadline.After(added.deadline) })
}

// removeRequest accepts a request that has already been removed.
func (queue *diskQueue) removeRequest(ended *request) {
	if ended.isRunning {
		queue.setRunning(ended, false, time.Now())
	}
	queue.requests = slices.DeleteFunc(queue.requests, func(other *request) bool { return other == ended })
}

func (queue *diskQueue) setRunning(changed *request, isRunning bool, now time.Time) {
	queue.busyDuration, queue.updatedAt = queue.getBusyDuration(now), now
	changed.isRunning, changed.changedAt = isRunning, now
	if isRunning {
		queue.inFlightBytes += max(changed.sliceBytes, minSliceBytes)
	} else {
		queue.inFlightBytes -= max(changed.sliceBytes, minSliceBytes)
	}
}

// finishSlice records a successful slice. share is the duty cycle of the classes that move no bytes over the link.
func (queue *diskQueue) finishSlice(running *request, share float64) {
	now := time.Now()
	duration := now.Sub(running.changedAt)
	queue.setRunning(running, false, now)
	if float64(running.sliceBytes)*(diskDelayTarget/2).Seconds() > float64(queue.windowBytes)*duration.Seconds() {
		queue.windowBytes = min(queue.windowBytes+minSliceBytes, maxWindowBytes)
	}
	if running.class == qos.ClassScrub || running.class == qos.ClassControl {
		queue.pausedUntil[running.class] = now.Add(min(time.Duration(float64(duration)*(1/share-1)), maxPause))
	}
	if running.remainingBytes == 0 {
		queue.removeRequest(running)
	}
	if !running.isShort() {
		queue.promoteOverdueRequest(now)
	}
}

// promoteOverdueRequest moves the first short request that has exceeded maxShortDelay to the front. One call follows each
// slice of another request, so those keep half of the slices.
func (queue *diskQueue) promoteOverdueRequest(now time.Time) {
	for index, overdue := range queue.requests {
		if now.Sub(overdue.deadline) < maxShortDelay {
			return
		}
		if !overdue.isRunning && overdue.isShort() {
			overdue.deadline = queue.requests[0].deadline
			queue.requests = slices.Insert(slices.Delete(queue.requests, index, index+1), 0, overdue)
			return
		}
	}
}

// startSlices grants the slices that fit, in order. It returns the delay after which another may be due although no
// operation has ended, or 0.
func (queue *diskQueue) startSlices() (retryDelay time.Duration) {
	if len(queue.requests) == 0 {
		return 0
	}
	now := time.Now()
	isDue := func(dueAt time.Time) bool {
		if delay := dueAt.Sub(now); delay > 0 && (retryDelay == 0 || delay < retryDelay) {
			retryDelay = delay
		}
		return !dueAt.After(now)
	}
	freeBytes := queue.windowBytes - queue.clientCount*clientBytes
	for _, next := range queue.requests {
		if next.isRunning || !isDue(queue.pausedUntil[next.class]) {
			continue
		}
		sliceBytes := min(next.remainingBytes, max(freeBytes, minSliceBytes))
		if queue.inFlightBytes+max(sliceBytes, minSliceBytes) > freeBytes {
			// Clients that never leave room still let one slice pass after each maxPause.
			idleSince := slices.MaxFunc([]time.Time{queue.updatedAt, next.changedAt}, time.Time.Compare)
			if queue.inFlightBytes > 0 || !isDue(idleSince.Add(maxPause)) {
				break
			}
		}
		next.sliceBytes, next.remainingBytes = sliceBytes, next.remainingBytes-sliceBytes
		queue.setRunning(next, true, now)
		next.grant <- sliceBytes
	}
	return retryDelay
}
