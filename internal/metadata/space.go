package metadata

import (
	"restripe/internal/tablet"
)

// admitWrites decides whether a client's transaction may commit, after it has buffered its writes. A tablet that
// is low on space refuses each one that writes without making it smaller, because the Raft log and the overwritten
// values take space too, unless isAlwaysAdmitted. The leader's own transactions,
// such as those of repair and garbage collection, are not checked.
func admitWrites(transaction *tablet.Transaction, request any) error {
	err := transaction.CheckSpace()
	if marker, isMarker := request.(MarkerRequest); isMarker && marker.Action == CheckTabletSpace {
		return err
	}
	if err == nil || isAlwaysAdmitted(request) || !transaction.HasWrites() || transaction.CountAddedBytes() < 0 {
		return nil
	}
	return err
}

// isAlwaysAdmitted reports whether a request is a step of a read, of freeing space, or of a change that has
// been admitted and blocks its bucket until it ends.
func isAlwaysAdmitted(request any) bool {
	switch request := request.(type) {
	case PinRequest, ContentAddress:
		// A ContentAddress is the request of AbortUpload, AbortTicket, RenewTicket or FenceUpload.
		return true
	case BodyRequest:
		return request.Extent == nil
	case MarkerRequest:
		return request.Action != CreateMarker
	case AttributeRequest:
		return request.Field == LegalHoldAttribute && request.Values.LegalHold == LegalHoldOff ||
			request.Field == TagsAttribute && len(request.Values.Tags) == 0
	case DeleteRequest:
		// deleteObjects refuses each delete marker by itself, and no other record outlasts a deletion.
		return true
	}
	return false
}
