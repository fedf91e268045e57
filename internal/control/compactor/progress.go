package compactor

import (
	"context"
	"time"

	"restripe/internal/control/collector"
	"restripe/internal/metadata"
	"restripe/internal/tablet"
	"restripe/internal/tablet/table"
)

// requestedPassTable has the single key requestedPassKey. backgroundPassTable has backgroundPassKey while a background
// pass has moves left.
const (
	requestedPassTable  = table.Table[requestedPass](finishedRequestTable)
	requestedPassKey    = "requested pass"
	backgroundPassTable = table.Table[metadata.Empty](finishedRequestTable)
	backgroundPassKey   = "background pass"
)

// requestedPass holds the time up to which the passes of a request select rows and volumes.
type requestedPass struct {
	Request collector.RequestID `cbor:"1,keyasint"`
	Cutoff  time.Time           `cbor:"2,keyasint"`
}

// passProgress stores what a new leader needs, beside the committed moves, to continue the passes of its predecessor.
// It is not safe for concurrent use.
type passProgress struct {
	leader *tablet.Leader
	// hasBacklog mirrors backgroundPassKey once isLoaded.
	hasBacklog, isLoaded bool
}

// getRequestCutoff returns the time at which any leader began the passes of request. A later one would select the
// output of those passes, and the writes and deletions since, so each change of leader would add to the work.
func (progress *passProgress) getRequestCutoff(ctx context.Context, request collector.RequestID) (time.Time, error) {
	return tablet.Update(ctx, progress.leader, tablet.RequestID{}, "",
		func(transaction *tablet.Transaction) (time.Time, error) {
			pass, exists, err := requestedPassTable.Get(transaction, []byte(requestedPassKey))
			isSameRequest := exists && pass.Request.Epoch == request.Epoch &&
				pass.Request.RequestedAt.Equal(request.RequestedAt)
			if err != nil || isSameRequest {
				return pass.Cutoff, err
			}
			pass = requestedPass{Request: request, Cutoff: transaction.GetTime()}
			requestedPassTable.Put(transaction, []byte(requestedPassKey), pass)
			return pass.Cutoff, nil
		})
}

// loadBacklog reports whether the latest background pass, of any leader, has ended before its work did.
func (progress *passProgress) loadBacklog(ctx context.Context) (hasBacklog bool, err error) {
	if !progress.isLoaded {
		progress.hasBacklog, err = tablet.View(ctx, progress.leader, func(reader tablet.Reader) (bool, error) {
			_, exists, err := backgroundPassTable.Get(reader, []byte(backgroundPassKey))
			return exists, err
		})
		progress.isLoaded = err == nil
	}
	return progress.hasBacklog, err
}

// storeBacklog commits only a change.
func (progress *passProgress) storeBacklog(ctx context.Context, hasBacklog bool) error {
	if progress.hasBacklog == hasBacklog {
		return nil
	}
	err := tablet.UpdateLocally(ctx, progress.leader, "", func(transaction *tablet.Transaction) error {
		if hasBacklog {
			backgroundPassTable.Put(transaction, []byte(backgroundPassKey), metadata.Empty{})
		} else {
			backgroundPassTable.Delete(transaction, []byte(backgroundPassKey))
		}
		return nil
	})
	progress.hasBacklog, progress.isLoaded = hasBacklog, err == nil
	return err
}
