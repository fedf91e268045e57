package rpc

import (
	"encoding/binary"
	"time"
)

// minCreditLifetime is how long after it was granted a credit may be used. A sender that was paused or cut off for
// longer offers again, so the receiver need not keep its reservation until that sender returns.
const minCreditLifetime = 500 * time.Millisecond

// credit is the body of a frameCredit.
type credit struct {
	ByteCount uint64
	// QueueTime is how long the receiver had the offer before it granted the credit.
	QueueTime, Lifetime time.Duration
}

// requestCredit returns the header of the next data frame, with as many of maxBytes as both ends' caps allow. The
// long waits, for tokens, come before the reservations, so that neither end occupies its window while the other queues.
func (connection *connection) requestCredit(maxBytes int) (frameHeader, error) {
	socket, header := connection.socket, frameHeader{frameType: frameData, length: maxBytes}
	if !isThrottled(socket.class) {
		return header, nil
	}
	for {
		granted, offerTime, err := connection.offerBurst(maxBytes)
		if err != nil {
			return header, err
		}
		length, isDelayed, err := socket.sent.reserveBurst(socket.lifetime, int(granted.ByteCount))
		if err != nil {
			return header, err
		}
		// The credit was granted at least QueueTime after offerTime, so this needs no common clock.
		if time.Since(offerTime)-granted.QueueTime < granted.Lifetime {
			header.length = length
			if isDelayed {
				header.flags = flagDelayed
			}
			return header, nil
		}
		socket.sent.cancelReservation()
	}
}

func (connection *connection) offerBurst(maxBytes int) (granted credit, offerTime time.Time, err error) {
	socket := connection.socket
	offeredBytes, err := socket.sent.paceBurst(socket.lifetime, maxBytes)
	if err != nil {
		return granted, offerTime, err
	}
	if limiter := socket.sent.limiter; limiter != nil {
		limiter.window.pollDepartures()
	}
	offerTime = time.Now()
	if err := connection.sendNumber(frameOffer, uint64(offeredBytes)); err != nil {
		return granted, offerTime, err
	}
	if err := connection.readReply(frameCredit); err != nil {
		return granted, offerTime, err
	}
	if connection.unreadBytes != binary.Size(granted) {
		return granted, offerTime, connection.newUnexpectedFrameError()
	}
	if err := binary.Read(&connection.frameReader, binary.BigEndian, &granted); err != nil {
		return granted, offerTime, err
	}
	if granted.ByteCount == 0 || granted.ByteCount > uint64(offeredBytes) || granted.QueueTime < 0 || granted.Lifetime < minCreditLifetime {
		return granted, offerTime, connection.newUnexpectedFrameError()
	}
	socket.recordRoundTrip(max(0, time.Since(offerTime)-granted.QueueTime))
	return granted, offerTime, nil
}

// grantCredit answers the current frame, an offer.
func (connection *connection) grantCredit() error {
	socket, offerTime, lifetime := connection.socket, time.Now(), minCreditLifetime
	offeredBytes, err := connection.readNumber(frameOffer)
	if err != nil {
		return err
	}
	if offeredBytes == 0 {
		return connection.newUnexpectedFrameError()
	}
	if !connection.creditTime.IsZero() {
		// The last credit has expired. On a slow path, a longer lifetime lets this one arrive in time.
		lifetime = max(lifetime, 2*offerTime.Sub(connection.creditTime))
		socket.received.cancelReservation()
	}
	byteCount, err := socket.received.paceBurst(socket.lifetime, int(min(offeredBytes, maxBodyBytes)))
	if err == nil {
		byteCount, _, err = socket.received.reserveBurst(socket.lifetime, byteCount)
	}
	if err != nil {
		return err
	}
	connection.setCreditTime(time.Now())
	socket.received.extendReservation(connection.creditTime.Add(lifetime))
	body, err := binary.Append(nil, binary.BigEndian, credit{uint64(byteCount), connection.creditTime.Sub(offerTime), lifetime})
	if err != nil {
		return err
	}
	return connection.sendFrame(frameCredit, 0, body)
}

// recordCreditUse is called at the header of a data frame.
func (connection *connection) recordCreditUse() {
	if !connection.creditTime.IsZero() && connection.header.flags&flagDelayed == 0 {
		connection.socket.recordRoundTrip(time.Since(connection.creditTime))
	}
	connection.setCreditTime(time.Time{})
}

func (connection *connection) setCreditTime(creditTime time.Time) {
	if !creditTime.Equal(connection.creditTime) {
		connection.creditTime = creditTime
		connection.socket.meter.delays.trackCredit(connection, creditTime)
	}
}

// abandonBursts is called when the payloads of a call are over, for whatever reason.
func (connection *connection) abandonBursts() {
	connection.socket.sent.abandonBurst()
	connection.socket.received.abandonBurst()
	connection.setCreditTime(time.Time{})
}
