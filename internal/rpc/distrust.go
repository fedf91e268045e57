package rpc

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"slices"
	"time"

	"restripe/internal/base/errkind"
)

// distrustLifetime is how long a failed handshake may explain another error.
const distrustLifetime = 30 * time.Second

// certificateAlerts are bad_certificate, unknown_ca and certificate_required of RFC 8446.
var certificateAlerts = []tls.AlertError{42, 48, 116}

// distrust is a handshake in which one end has not trusted the other's authority.
type distrust struct {
	err      error
	failedAt time.Time
}

func (identity *identity) recordDistrust(address string, handshakeErr error) {
	_, isUnverified := errors.AsType[*tls.CertificateVerificationError](handshakeErr)
	isReceived := func(alert tls.AlertError) bool { return hasReceivedAlert(handshakeErr, alert) }
	if isUnverified || slices.ContainsFunc(certificateAlerts, isReceived) {
		identity.latestDistrust.Store(&distrust{fmt.Errorf("%s: %w", address, handshakeErr), time.Now()})
	}
}

// ExplainOutage adds a recent failure of certificates to err, if that says only that the cluster does not answer.
func (credentials *Credentials) ExplainOutage(err error) error {
	latest := credentials.current.Load().latestDistrust.Load()
	isOutage := errors.Is(err, errkind.Unavailable) || errors.Is(err, context.DeadlineExceeded)
	if !isOutage || latest == nil || time.Since(latest.failedAt) > distrustLifetime {
		return err
	}
	return fmt.Errorf("%w; the credentials file may be of another cluster, or precede a rotation (%s)",
		err, latest.err.Error())
}
