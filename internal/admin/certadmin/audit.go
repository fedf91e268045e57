package certadmin

import (
	"context"
	"encoding/json"
	"time"

	"restripe/internal/admin/adminconn"
	"restripe/internal/cluster/audit"
	"restripe/internal/rpc"
)

// AuditReport has the oldest event first.
type AuditReport struct {
	Events []AuditEvent `json:"events"`
	// DeletedCount is the number of events that the bounded log no longer holds.
	DeletedCount uint64 `json:"deleted_count"`
}

// AuditEvent is an audit.Event.
type AuditEvent struct {
	Sequence  uint64           `json:"sequence"`
	Time      time.Time        `json:"time"`
	Caller    string           `json:"caller"`
	Serial    rpc.SerialNumber `json:"caller_serial"`
	Address   string           `json:"caller_address"`
	Method    string           `json:"method"`
	Arguments json.RawMessage  `json:"arguments"`
}

// ListAuditEvents returns the events that match query and exist at its start.
func (client *Client) ListAuditEvents(ctx context.Context, query audit.Query) (*AuditReport, error) {
	page, err := adminconn.CallRoot(ctx, client.Conn, audit.ListEvents, query)
	report := &AuditReport{Events: []AuditEvent{}}
	for lastSequence := page.EventCount; err == nil; {
		report.DeletedCount = page.DeletedCount
		for _, event := range page.Events {
			if event.Sequence <= lastSequence {
				report.Events = append(report.Events, newAuditEvent(event))
			}
			query = audit.Query{After: event.Sequence}
		}
		if len(page.Events) == 0 || query.After >= lastSequence {
			return report, nil
		}
		page, err = adminconn.CallRoot(ctx, client.Conn, audit.ListEvents, query)
	}
	return nil, err
}

func newAuditEvent(event audit.Event) AuditEvent {
	return AuditEvent{
		Sequence: event.Sequence, Time: event.Time, Method: event.Method, Arguments: json.RawMessage(event.Arguments),
		Caller: event.Caller.Name, Serial: event.Caller.Serial, Address: event.Caller.Address,
	}
}
