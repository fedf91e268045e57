package metadata

import (
	"context"
	"time"

	"restripe/internal/base/errkind"
	"restripe/internal/metadata/bucketmeta"
	"restripe/internal/tablet"
	"restripe/internal/tablet/table"
)

// Methods that commit a body whose key has left its home since its first extent. A gateway that stops between any two
// of them leaves a ticket, which expires.
const (
	// CreateTicket is a method of the owner. It must succeed at most once for a content.
	CreateTicket tablet.Method[TicketRequest, Empty] = "metadata.CreateTicket"
	// HandOverBody follows, on the home. It ends the lease of a complete body, which then lives as long as its ticket.
	HandOverBody tablet.Method[BodyRequest, Empty] = "metadata.HandOverBody"
	// CommitForeignObject follows, on the owner. It replaces the ticket with a version, and ignores the request's body.
	CommitForeignObject tablet.Method[CommitObjectRequest, CommitResult] = "metadata.CommitForeignObject"
	// RenewTicket is a method of the owner from release.Level5. It postpones the expiry of a ticket that still exists.
	RenewTicket tablet.Method[ContentAddress, Empty] = "metadata.RenewTicket"
	// AbortTicket is a method of the owner. It frees the body, unless that has been committed.
	AbortTicket tablet.Method[ContentAddress, Empty] = "metadata.AbortTicket"
)

// commitTicket is the owner's reference to a foreign body that is about to be committed. The commit, an abort and the
// expiry all delete it, so only one of them takes effect.
type commitTicket struct {
	Home tablet.ID `cbor:"1,keyasint"`
	// CreatedAt is the time of the last renewal, if there was one.
	CreatedAt time.Time `cbor:"2,keyasint"`
}

// TicketRequest names a body that has a lease on Home.
type TicketRequest struct {
	ContentAddress
	Home tablet.ID
}

func createTicket(transaction *tablet.Transaction, request TicketRequest) (Empty, error) {
	if request.Home == RootTablet {
		return Empty{}, errkind.Invalid.Errorf("the home of content %s must be an object tablet", request.Content)
	}
	ticketTable.Put(transaction, request.getUploadKey(), commitTicket{request.Home, transaction.GetTime()})
	_, err := getOwnerMarker(transaction, request.ObjectAddress)
	return Empty{}, err
}

func handOverBody(transaction *tablet.Transaction, request BodyRequest) (Empty, error) {
	bodyLeaseTable.Delete(transaction, request.getBodyKey())
	pendingTable.Put(transaction, request.Content[:], pendingContent{Address: request.ObjectAddress})
	// The destination of a conversion can refuse its own keys for a moment, and may never have exported one.
	exportTable.Put(transaction, nil, Empty{})
	return Empty{}, requireLease(transaction, request)
}

func commitForeignObject(transaction *tablet.Transaction, request CommitObjectRequest) (CommitResult, error) {
	if _, err := getOwnerMarker(transaction, request.ObjectAddress); err != nil {
		return CommitResult{}, err
	}
	ticket, exists, err := ticketTable.Get(transaction, request.getUploadKey())
	if err != nil {
		return CommitResult{}, err
	}
	if !exists {
		return CommitResult{}, errkind.Unavailable.Errorf(
			"the commit of key %q expired after %s", request.Key, LeaseDuration)
	}
	ticketTable.Delete(transaction, request.getUploadKey())
	enqueueMessage(transaction, ticket.Home, message{Kind: commitMessage, Content: request.Content})
	request.Object.Home = ticket.Home
	return commitVersion(transaction, request)
}

func renewTicket(transaction *tablet.Transaction, address ContentAddress) (Empty, error) {
	if err := requireOwnedKey(transaction, address.ObjectAddress); err != nil {
		return Empty{}, err
	}
	ticket, exists, err := ticketTable.Get(transaction, address.getUploadKey())
	if exists {
		ticket.CreatedAt = transaction.GetTime()
		ticketTable.Put(transaction, address.getUploadKey(), ticket)
	}
	return Empty{}, err
}

func abortTicket(transaction *tablet.Transaction, address ContentAddress) (Empty, error) {
	if err := requireOwnedKey(transaction, address.ObjectAddress); err != nil {
		return Empty{}, err
	}
	ticket, exists, err := ticketTable.Get(transaction, address.getUploadKey())
	if exists {
		discardTicket(transaction, table.Row[commitTicket]{Key: address.getUploadKey(), Record: ticket})
	}
	return Empty{}, err
}

func discardTicket(transaction *tablet.Transaction, row table.Row[commitTicket]) {
	ticketTable.Delete(transaction, row.Key)
	enqueueMessage(transaction, row.Record.Home, message{Kind: abortMessage, Content: parseFinalContent(row.Key)})
}

// expireTickets also discards the tickets that a clock which was ahead has created. That can only fail their commits.
func expireTickets(ctx context.Context, leader *tablet.Leader, leaseCutoff time.Time) error {
	isExpired := func(reader tablet.Reader, key []byte, ticket commitTicket) (bool, error) {
		if leaseCutoff.IsZero() || leaseCutoff.Sub(ticket.CreatedAt).Abs() < LeaseDuration {
			return false, nil
		}
		bucket, _, err := markerTable.Get(reader, key[:len(bucketmeta.BucketID{})])
		return bucket.ownsKey(parseObjectKey(key)), err
	}
	return table.ExpireRecords(ctx, leader, ticketTable, isExpired, discardTicket)
}
