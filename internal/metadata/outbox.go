package metadata

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"restripe/internal/base/budget"
	"restripe/internal/metadata/suspension"
	"restripe/internal/metadata/volumemeta"
	"restripe/internal/tablet"
	"restripe/internal/tablet/routing"
	"restripe/internal/tablet/table"
)

const (
	// outboxPageSize is the number of messages that share a confirmation of the lineage, and their deletion.
	outboxPageSize = 1024
	// deliveryConcurrency is the number of homes to which one tablet delivers at once.
	deliveryConcurrency = 16
)

// deliverMessages is a method of a home. It returns the number of leading messages that it has applied.
const deliverMessages tablet.Method[messageBatch, int] = "metadata.DeliverMessages"

// messageKind is an owner's decision on a foreign content. The numbers are stored.
type messageKind uint8

const (
	// commitMessage says that a version has replaced the content's ticket or upload.
	commitMessage messageKind = iota
	// abortMessage says that the ticket or upload has been deleted without a version.
	abortMessage
	// releaseMessage says that the version has been deleted. If the key has moved, it can overtake the commitMessage.
	releaseMessage
)

// message may be delivered any number of times, because a content ID is never reused.
type message struct {
	Kind    messageKind `cbor:"1,keyasint"`
	Content ContentID   `cbor:"2,keyasint"`
	// Fence is set only in the commitMessage of an upload, and VersionID also in the releaseMessage of its version.
	Fence     int64     `cbor:"3,keyasint,omitempty"`
	VersionID VersionID `cbor:"4,keyasint,omitempty"`
}

type messageBatch struct {
	// RestoreEpoch keeps a delayed batch from freeing a version that a restore has brought back.
	RestoreEpoch uint32
	Messages     []message
}

func newOutboxPrefix(home tablet.ID) []byte { return binary.BigEndian.AppendUint32(nil, uint32(home)) }

func parseOutboxKey(key []byte) (home tablet.ID) { return tablet.ID(binary.BigEndian.Uint32(key)) }

func (decision message) getOutboxKey(home tablet.ID) []byte {
	return slices.Concat(newOutboxPrefix(home), decision.Content[:], []byte{byte(decision.Kind)})
}

func enqueueMessage(transaction *tablet.Transaction, home tablet.ID, decision message) {
	outboxTable.Put(transaction, decision.getOutboxKey(home), decision)
}

// enqueueUploadEnd belongs in the transaction that removes the record of a foreign upload.
func enqueueUploadEnd(transaction *tablet.Transaction, home tablet.ID, decision message) {
	enqueueMessage(transaction, home, decision)
	endedUploadTable.Put(transaction, decision.Content[:], Empty{})
}

// deleteMessage takes a row that its home has applied.
func deleteMessage(transaction *tablet.Transaction, row table.Row[message]) {
	outboxTable.Delete(transaction, row.Key)
	if row.Record.Kind != releaseMessage {
		endedUploadTable.Delete(transaction, row.Record.Content[:])
	}
}

// releaseContent belongs in the transaction that removes version.
func releaseContent(transaction *tablet.Transaction, version Object) {
	switch {
	case version.Home != 0:
		decision := message{Kind: releaseMessage, Content: version.Content}
		if version.PartCount > 0 {
			decision.VersionID = version.VersionID
		}
		enqueueMessage(transaction, version.Home, decision)
	case version.hasContent():
		volumemeta.EnqueueGarbage(transaction, version.Content[:])
	}
}

// Outbox delivers the messages of one tablet. Its methods may run concurrently.
type Outbox struct {
	Leader *tablet.Leader
	Router *routing.Router
	// ConfirmLineage fails unless the group of Leader is the real one. A superseded group could release live contents.
	ConfirmLineage func(context.Context) error
}

// DeliverMessages delivers at least the messages that were committed before the call. A home that fails, if only with
// ErrSuspended, keeps no other from getting its messages.
func (outbox Outbox) DeliverMessages(ctx context.Context) error {
	var failures []error
	for span := (table.Span{}); ; {
		rows, err := tablet.View(ctx, outbox.Leader, func(reader tablet.Reader) ([]table.Row[message], error) {
			return outboxTable.List(reader, span, outboxPageSize)
		})
		if err != nil || len(rows) == 0 {
			return errors.Join(append(failures, err)...)
		}
		failuresByHome, err := outbox.deliverPage(ctx, rows)
		failures = slices.AppendSeq(failures, maps.Values(failuresByHome))
		if err != nil || len(rows) < outboxPageSize {
			return errors.Join(append(failures, err)...)
		}
		lastKey := rows[len(rows)-1].Key
		span.Start = slices.Concat(lastKey, []byte{0})
		if home := parseOutboxKey(lastKey); failuresByHome[home] != nil {
			span.Start = newOutboxPrefix(home + 1)
		}
		if err := budget.WaitForScanTurn(ctx); err != nil {
			return err
		}
	}
}

// CountMessages returns at most limit. It sends nothing, so it suits polling, and may miss the messages of a later
// leader.
func (outbox Outbox) CountMessages(limit int) (int, error) {
	return tablet.ViewUnconfirmed(outbox.Leader, func(reader tablet.Reader) (count int, err error) {
		prefix := outboxTable.NewKey(nil)
		err = reader.Scan(prefix, table.GetPrefixEnd(prefix), func(_, _ []byte, _ uint64) (bool, error) {
			count++
			return count < limit, nil
		})
		return count, err
	})
}

// deliverPage deletes the rows of the homes that have not failed. The confirmation follows the read of rows, and so
// covers them.
func (outbox Outbox) deliverPage(ctx context.Context, rows []table.Row[message]) (map[tablet.ID]error, error) {
	if err := outbox.ConfirmLineage(ctx); err != nil {
		return nil, err
	}
	messagesByHome := map[tablet.ID][]message{}
	for _, row := range rows {
		home := parseOutboxKey(row.Key)
		messagesByHome[home] = append(messagesByHome[home], row.Record)
	}
	failures := map[tablet.ID]error{}
	var mutex sync.Mutex
	var deliveries errgroup.Group
	deliveries.SetLimit(deliveryConcurrency)
	for home, messages := range messagesByHome {
		deliveries.Go(func() error {
			if err := outbox.deliverToHome(ctx, home, messages); err != nil {
				mutex.Lock()
				defer mutex.Unlock()
				failures[home] = fmt.Errorf("deliver to tablet %d: %w", home, err)
			}
			return nil
		})
	}
	_ = deliveries.Wait()
	return failures, tablet.UpdateLocally(ctx, outbox.Leader, "", func(transaction *tablet.Transaction) error {
		for _, row := range rows {
			if failures[parseOutboxKey(row.Key)] == nil {
				deleteMessage(transaction, row)
			}
		}
		return nil
	})
}

func (outbox Outbox) deliverToHome(ctx context.Context, home tablet.ID, messages []message) error {
	for len(messages) > 0 {
		batch := messageBatch{RestoreEpoch: outbox.Leader.GetRestoreEpoch(), Messages: messages}
		appliedCount, err := deliverMessages.Call(ctx, outbox.Router, home, batch)
		if err != nil {
			return err
		}
		messages = messages[appliedCount:]
	}
	return nil
}

// serveMessages stores no outcome, because messages are idempotent, and a refusal must not write to the log.
func serveMessages(ctx context.Context, leader *tablet.Leader, _ tablet.RequestID, batch messageBatch) (int, error) {
	if err := leader.CheckRestoreEpoch(batch.RestoreEpoch); err != nil {
		return 0, err
	}
	return tablet.Update(ctx, leader, tablet.RequestID{}, "", func(transaction *tablet.Transaction) (int, error) {
		return applyMessages(transaction, batch.Messages)
	})
}

// applyMessages stops after the first message that finishes an upload, which can write thousands of records. It also
// stops before a second message on one content, because a transaction does not see its own writes.
func applyMessages(transaction *tablet.Transaction, messages []message) (appliedCount int, err error) {
	if err := suspension.RequireUnsuspended(transaction); err != nil {
		return 0, err
	}
	for index, decision := range messages {
		if index > 0 && decision.Content == messages[index-1].Content {
			return index, nil
		}
		hasFinishedUpload, err := applyMessage(transaction, decision)
		if err != nil || hasFinishedUpload {
			return index + 1, err
		}
	}
	return len(messages), nil
}

func applyMessage(transaction *tablet.Transaction, decision message) (hasFinishedUpload bool, err error) {
	content := decision.Content[:]
	pending, isPending, err := pendingTable.Get(transaction, content)
	if err != nil {
		return false, err
	}
	if isPending {
		pendingTable.Delete(transaction, content)
		deletePartUsage(transaction, pending.Address.Bucket, decision.Content)
	}
	switch {
	case decision.Kind == releaseMessage, decision.Kind == abortMessage && pending.IsUpload:
		volumemeta.EnqueueGarbage(transaction, content)
	case decision.Kind == abortMessage && isPending:
		volumemeta.EnqueueGarbage(transaction, newBodyKey(decision.Content, BodyID{}))
	}
	switch {
	case decision.Kind == abortMessage && !isPending:
		// The gateway has not handed its body over yet, and must not do so now.
		_, err = abortBody(transaction, BodyRequest{ContentAddress: ContentAddress{Content: decision.Content}})
	case decision.Kind != abortMessage && pending.Assembly != nil:
		// Even after a release, a reader that has found the version can ask for its parts, and a client can repeat
		// the completion.
		return true, pending.finishAssembly(transaction, decision)
	}
	return false, err
}
