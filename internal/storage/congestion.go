package storage

import (
	"log/slog"
	"time"
)

const (
	// Each congestion halves the share of the caps that builds use, down to minCapShare. The pieces in flight go on,
	// so the next one counts after halvingInterval. See journal/scale-machines.md.
	minCapShare     = 1.0 / 32
	halvingInterval = 3 * time.Second
	// shareRecoveryDuration is how long the share takes to rise from 0 to 1.
	shareRecoveryDuration = 10 * time.Minute
	// smallPieceBytes and largePieceDuration estimate how long a builder needs for a piece at a low and at a high cap.
	smallPieceBytes    = 3 << 20
	largePieceDuration = 100 * time.Millisecond
)

// congestionBackoff spaces the pieces that a node admits. The zero value has never seen a congestion.
type congestionBackoff struct {
	// loweredShare is the share of the caps at loweredAt.
	loweredShare float64
	loweredAt    time.Time
}

func (backoff *congestionBackoff) getCapShare() float64 {
	return min(1, backoff.loweredShare+time.Since(backoff.loweredAt).Seconds()/shareRecoveryDuration.Seconds())
}

func (backoff *congestionBackoff) recordCongestion() {
	if time.Since(backoff.loweredAt) < halvingInterval {
		return
	}
	share := backoff.getCapShare()
	if share == 1 {
		slog.Warn("many nodes answer probes slowly, so capped conversion and repair are reduced")
	}
	backoff.loweredShare, backoff.loweredAt = max(minCapShare, share/2), time.Now()
}

// getPieceInterval takes a cap in bytes per second, or 0 for none.
func (backoff *congestionBackoff) getPieceInterval(capRate float64) time.Duration {
	share := backoff.getCapShare()
	if share == 1 || capRate == 0 {
		return 0
	}
	return time.Duration(max(smallPieceBytes/capRate, largePieceDuration.Seconds()) / share * float64(time.Second))
}

// RecordCongestion makes the node admit fewer pieces of capped builds, and then gradually more.
func (service *Service) RecordCongestion() {
	service.admission.mutex.Lock()
	defer service.admission.mutex.Unlock()
	service.admission.congestion.recordCongestion()
}
