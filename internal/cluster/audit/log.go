// Package audit keeps the log of administrative changes in the root tablet. An event commits in the transaction of
// its change, so neither exists without the other.
package audit

import (
	"context"
	"time"

	"restripe/internal/base/codec"
	"restripe/internal/metadata"
	"restripe/internal/rpc"
	"restripe/internal/tablet"
	"restripe/internal/tablet/table"
)

// Tables of the root tablet.
const (
	eventTable table.Table[Event]   = 0xe0 // sequence number
	headTable  table.Table[logHead] = 0xe1 // single record
)

const (
	// maxLogBytes bounds the encoded events. The oldest are deleted first.
	maxLogBytes = 32 << 20
	// maxPageBytes bounds the events of one Page, apart from its last one.
	maxPageBytes = 1 << 20
	logLockKey   = "audit log"
)

// Methods of the root tablet.
const (
	// ListEvents returns the oldest events that match a query.
	ListEvents tablet.Method[Query, Page] = "audit.ListEvents"
	// RecordPurge has no effect but its event. It precedes the deletions of a customer's objects.
	RecordPurge tablet.Method[string, metadata.Empty] = "customer.Purge"
	// RecordLossDeclaration has no effect but its event. It follows a declaration, which needs no leader.
	RecordLossDeclaration tablet.Method[tablet.LossDeclaration, metadata.Empty] = "node.DeclareLost"
	// RecordRotation has no effect but its event. It precedes the change of files by a step of a rotation.
	RecordRotation tablet.Method[string, metadata.Empty] = "credentials.Rotate"

	// appendEventMethod stores the event of a call to another tablet.
	appendEventMethod tablet.Method[Event, metadata.Empty] = "audit.AppendEvent"
)

// Event is one administrative change, or one export of secrets.
type Event struct {
	// Sequence counts the events from 1.
	Sequence uint64     `cbor:"1,keyasint"`
	Time     time.Time  `cbor:"2,keyasint"`
	Caller   rpc.Caller `cbor:"3,keyasint"`
	Method   string     `cbor:"4,keyasint"`
	// Arguments is the request in JSON, without secrets.
	Arguments string `cbor:"5,keyasint"`
}

func (event Event) countBytes() int64 { return int64(len(codec.Encode(event))) }

// logHead describes eventTable, which holds the sequence numbers DeletedCount+1 to EventCount.
type logHead struct {
	EventCount   uint64 `cbor:"1,keyasint"`
	DeletedCount uint64 `cbor:"2,keyasint"`
	ByteCount    int64  `cbor:"3,keyasint"`
}

// Query selects the events that follow the sequence number After.
type Query struct {
	After uint64
	// LastCount, unless it is 0, leaves out all but the newest LastCount events.
	LastCount uint64
}

// Page is the first part of the result of a Query.
type Page struct {
	Events []Event
	// EventCount is the sequence number of the newest event. DeletedCount events have been deleted.
	EventCount, DeletedCount uint64
}

// RegisterHandlers makes host serve the methods of this package.
func RegisterHandlers(host *tablet.Host) {
	ListEvents.HandleView(host, listEvents)
	handleUpdate(host, RecordPurge, func(*tablet.Transaction, string) error { return nil })
	handleUpdate(host, RecordRotation, func(*tablet.Transaction, string) error { return nil })
	handleUpdate(host, RecordLossDeclaration, func(*tablet.Transaction, tablet.LossDeclaration) error { return nil })
	handleUpdate(host, appendEventMethod, func(transaction *tablet.Transaction, event Event) error {
		return appendEvent(transaction, event, maxLogBytes)
	})
}

func handleUpdate[Request any](
	host *tablet.Host, method tablet.Method[Request, metadata.Empty], update func(*tablet.Transaction, Request) error,
) {
	method.Handle(host, func(
		ctx context.Context, leader *tablet.Leader, id tablet.RequestID, request Request,
	) (metadata.Empty, error) {
		return tablet.Update(ctx, leader, id, logLockKey, func(
			transaction *tablet.Transaction,
		) (metadata.Empty, error) {
			return metadata.Empty{}, update(transaction, request)
		})
	})
}

// appendEvent numbers event, and deletes the oldest events beyond maxBytes. It may be called once in a transaction.
func appendEvent(transaction *tablet.Transaction, event Event, maxBytes int64) error {
	head, _, err := headTable.Get(transaction, nil)
	if err != nil {
		return err
	}
	head.EventCount++
	event.Sequence = head.EventCount
	head.ByteCount += event.countBytes()
	for head.ByteCount > maxBytes && head.DeletedCount+1 < head.EventCount {
		head.DeletedCount++
		key := table.AppendInteger(nil, head.DeletedCount)
		encoded, _, err := transaction.Get(eventTable.NewKey(key))
		if err != nil {
			return err
		}
		head.ByteCount -= int64(len(encoded))
		eventTable.Delete(transaction, key)
	}
	eventTable.Put(transaction, table.AppendInteger(nil, event.Sequence), event)
	headTable.Put(transaction, nil, head)
	return nil
}

func listEvents(reader tablet.Reader, query Query) (Page, error) {
	head, _, err := headTable.Get(reader, nil)
	page := Page{EventCount: head.EventCount, DeletedCount: head.DeletedCount}
	if err != nil || query.After >= head.EventCount {
		return page, err
	}
	after := max(query.After, head.DeletedCount)
	if query.LastCount != 0 && query.LastCount < head.EventCount {
		after = max(after, head.EventCount-query.LastCount)
	}
	var byteCount int64
	span := table.Span{Start: table.AppendInteger(nil, after+1)}
	err = eventTable.Scan(reader, span, func(row table.Row[Event]) (bool, error) {
		page.Events = append(page.Events, row.Record)
		byteCount += row.Record.countBytes()
		return byteCount < maxPageBytes, nil
	})
	return page, err
}
