// Package simulation runs whole clusters of the real nodes in one process, on modelled processors, links and disks.
//
// The models only sleep, so they need the virtual clock of a synctest bubble, which bench/simulate provides.
// See bench/README.md and journal/simulated-cluster.md.
package simulation

import (
	"container/heap"
	"sync"
	"time"
)

// tickInterval is the resolution of events. Those of one tick wake their goroutines together, which then use all cores.
const tickInterval = 100 * time.Microsecond

type event struct {
	time     time.Time
	sequence uint64
	action   func()
}

// eventHeap orders events by time, and events of the same time by their creation.
type eventHeap []event

func (events eventHeap) Len() int { return len(events) }

func (events eventHeap) Less(left, right int) bool {
	if order := events[left].time.Compare(events[right].time); order != 0 {
		return order < 0
	}
	return events[left].sequence < events[right].sequence
}

func (events eventHeap) Swap(left, right int) {
	events[left], events[right] = events[right], events[left]
}

func (events *eventHeap) Push(value any) { *events = append(*events, value.(event)) }

func (events *eventHeap) Pop() any {
	lastIndex := len(*events) - 1
	last := (*events)[lastIndex]
	(*events)[lastIndex] = event{}
	*events = (*events)[:lastIndex]
	return last
}

// world is the state that all machines share. Its mutex protects every machine, process, connection and disk, and
// is held while an event runs. Unexported methods of those types expect it to be held, unless they state otherwise.
type world struct {
	mutex        sync.Mutex
	events       eventHeap
	lastSequence uint64
	// timerTicks holds the ticks for which a timer is pending. One of them is no later than the tick of the first
	// event. Resetting a single timer instead would make the runtime scan all its timers.
	timerTicks map[int64]bool
	listeners  map[string]*listener
	machines   map[string]*machine
	// latency is the one-way delay between two machines.
	latency time.Duration
	// segmentBytes is the largest payload of a packet.
	segmentBytes int
	// isCharging is false while the data set is loaded. Processors, links and disks then take no time.
	isCharging bool
}

func newWorld(latency time.Duration, segmentBytes int) *world {
	return &world{
		timerTicks: map[int64]bool{}, listeners: map[string]*listener{}, machines: map[string]*machine{},
		latency: latency, segmentBytes: segmentBytes,
	}
}

func (world *world) scheduleEvent(eventTime time.Time, action func()) {
	world.lastSequence++
	heap.Push(&world.events, event{eventTime, world.lastSequence, action})
	if world.events[0].sequence == world.lastSequence {
		world.startTimer()
	}
}

// startTimer makes sure that a timer expires at the tick of the first event.
func (world *world) startTimer() {
	tick := roundUpToTick(world.events[0].time)
	if world.timerTicks[tick.UnixNano()] {
		return
	}
	world.timerTicks[tick.UnixNano()] = true
	time.AfterFunc(time.Until(tick), func() { world.runLocked(func() { world.runDueEvents(tick) }) })
}

func roundUpToTick(exact time.Time) time.Time {
	return exact.Add(tickInterval - 1).Truncate(tickInterval)
}

func (world *world) runDueEvents(tick time.Time) {
	defer delete(world.timerTicks, tick.UnixNano())
	for now := time.Now(); len(world.events) > 0; {
		if world.events[0].time.After(now) {
			world.startTimer()
			return
		}
		heap.Pop(&world.events).(event).action()
	}
}

// runLocked takes the mutex.
func (world *world) runLocked(action func()) {
	world.mutex.Lock()
	defer world.mutex.Unlock()
	action()
}
