package tablet

import (
	"sync"
	"time"

	"restripe/internal/base/topology"
	"restripe/internal/tablet/latency"
	"restripe/internal/tablet/replica"
)

const (
	// A round asks one spare member for each spareRoundTrip of its mean duration. On a fast network even a late round
	// costs a read little. On a slow one with jitter, each spare costs a sixth more messages, and the first halves the
	// p99.
	spareRoundTrip = 2 * time.Millisecond
	maxSpareCount  = 2
)

// readConfirmer runs the replica.ReadConfirmer of a Leader in the goroutines of its readers and of the incoming
// streams, so a read wakes no driver. See journal/read-confirmation.md.
type readConfirmer struct {
	driver *driver

	mutex     sync.Mutex
	confirmer *replica.ReadConfirmer
	isStopped bool
	// repeatTimer runs while a round is in flight. startedAt is zero at all other times.
	repeatTimer *time.Timer
	startedAt   time.Time
	roundTrip   latency.Estimate
}

func newReadConfirmer(d *driver) *readConfirmer {
	reads := &readConfirmer{
		driver: d, confirmer: replica.NewReadConfirmer(d.host.options.Self.ID, d.status.Load()),
		roundTrip: latency.Estimate{MinTimeout: replica.ReadRepeatDelay, MaxTimeout: replica.TickInterval},
	}
	reads.repeatTimer = time.AfterFunc(time.Hour, reads.repeatRequest)
	reads.repeatTimer.Stop()
	return reads
}

// runStep carries out the output of step, which gets exclusive use of the confirmer.
func (reads *readConfirmer) runStep(step func() replica.ConfirmerOutput) {
	reads.mutex.Lock()
	if reads.isStopped {
		reads.mutex.Unlock()
		return
	}
	output := step()
	reads.updateTimer(output.IsRoundStarted)
	reads.mutex.Unlock()
	for _, envelope := range output.Envelopes {
		reads.driver.sendMessage(envelope)
	}
	for _, complete := range output.Completions {
		complete()
	}
}

func (reads *readConfirmer) updateTimer(isRoundStarted bool) {
	if !reads.startedAt.IsZero() && (isRoundStarted || !reads.confirmer.IsConfirming()) {
		reads.repeatTimer.Stop()
		reads.roundTrip.AddSample(time.Since(reads.startedAt))
		reads.confirmer.SetSpareCount(min(int(reads.roundTrip.GetMean()/spareRoundTrip), maxSpareCount))
		reads.startedAt = time.Time{}
	}
	if isRoundStarted && reads.confirmer.IsConfirming() {
		reads.startedAt = time.Now()
		reads.repeatTimer.Reset(reads.roundTrip.GetTimeout())
	}
}

func (reads *readConfirmer) repeatRequest() {
	reads.runStep(func() replica.ConfirmerOutput {
		if !reads.confirmer.IsConfirming() || reads.driver.isStopped() {
			return replica.ConfirmerOutput{}
		}
		if time.Since(reads.startedAt) >= replica.TickInterval {
			// An idle leader would take many seconds to find that it has lost its quorum or its term.
			reads.driver.offerAction(reads.driver.replica.Wake)
		}
		reads.repeatTimer.Reset(replica.TickInterval)
		return reads.confirmer.RepeatRequest()
	})
}

func (reads *readConfirmer) addRead(complete func()) {
	reads.runStep(func() replica.ConfirmerOutput { return reads.confirmer.AddRead(complete) })
}

func (reads *readConfirmer) setStatus(status *replica.Status) {
	reads.runStep(func() replica.ConfirmerOutput { return reads.confirmer.SetStatus(status) })
}

// stopRounds leaves all waiting reads to the end of their Leader.
func (reads *readConfirmer) stopRounds() {
	reads.mutex.Lock()
	defer reads.mutex.Unlock()
	reads.isStopped = true
	reads.repeatTimer.Stop()
}

// receiveConfirmation runs in the goroutine of a stream, and does not block.
func (d *driver) receiveConfirmation(from topology.Peer, confirmation replica.Confirmation) {
	if d.isStopped() {
		return
	}
	if !confirmation.IsResponse {
		if response, isConfirmed := d.status.Load().AnswerConfirmation(confirmation); isConfirmed {
			d.sendMessage(replica.Envelope{To: from, Message: response})
		}
	} else if leader := d.leader.Load(); leader != nil {
		reads := leader.reads
		reads.runStep(func() replica.ConfirmerOutput { return reads.confirmer.ReceiveResponse(from.ID, confirmation) })
	}
}
