package tablet

import (
	"bufio"
	"cmp"
	"context"
	"io"

	"restripe/internal/base/errkind"
	"restripe/internal/base/topology"
	"restripe/internal/rpc"
	"restripe/internal/tablet/replica"
)

// messageOverheadBytes approximates the memory of a message or entry without its data.
const messageOverheadBytes = 256

const messagesMethod rpc.Method[messagesRequest, struct{}] = "tablet.messages"

// messagesRequest precedes frames that each hold frameCounts and a list of tabletMessage.
type messagesRequest struct {
	Format       uint8         `cbor:"1,keyasint"`
	From         topology.Peer `cbor:"2,keyasint"`
	RestoreEpoch uint32        `cbor:"3,keyasint,omitempty"`
	Incarnation  incarnation   `cbor:"4,keyasint"`
	IsLowOnSpace bool          `cbor:"9,keyasint,omitempty"`
	Link         linkKind      `cbor:"310,keyasint,omitempty"`
}

type tabletMessage struct {
	Tablet  ID
	Message replica.Message
}

func (message tabletMessage) estimateSize() int {
	size := messageOverheadBytes
	if raft := message.Message.Raft; raft != nil {
		for _, entry := range raft.Body.GetEntries() {
			size += messageOverheadBytes + len(entry.GetData())
		}
	}
	return size
}

func (host *Host) receiveMessages(ctx context.Context, request messagesRequest, payload io.Reader, respond rpc.Responder[struct{}]) error {
	if err := checkWireFormat(request.Format); err != nil {
		return err
	}
	if request.Link >= linkKindCount {
		return errkind.Invalid.Errorf("link kind %d is unknown", request.Link)
	}
	if err := host.admitSender(ctx, request.From, request.Incarnation); err != nil {
		return err
	}
	host.space.recordReport(request.From.ID, request.IsLowOnSpace)
	reader, receipts := bufio.NewReader(payload), host.getReceipts(request.From.ID)
	for {
		frame, err := readFrame(reader)
		if err != nil {
			host.checkPeer(request.From)
			host.interruptStreams(request.From)
			return err
		}
		if len(frame) == 0 {
			return respond(struct{}{}, nil)
		}
		if !host.senders.isAdmitted(request.From) {
			return errkind.Conflict.Errorf("node %s now sends from another address than %s", request.From.ID, request.From.Address)
		}
		reported, messages, err := decodeMessages(frame)
		if err != nil {
			return err
		}
		if epoch := host.getRestoreEpoch(); request.RestoreEpoch != epoch {
			if request.RestoreEpoch > epoch {
				host.answerPollsOfLaterEpoch(request, messages)
			}
			return errkind.Conflict.Errorf("the sender is in restore epoch %d, and this node in epoch %d", request.RestoreEpoch, epoch)
		}
		receipts.noteReceivedFrame(request.Link, reported)
		for _, message := range messages {
			if err := host.deliverMessage(request.From, message.Tablet, message.Message); err != nil {
				return err
			}
		}
	}
}

func (host *Host) deliverMessage(from topology.Peer, id ID, message replica.Message) (err error) {
	if host.isFromSilentLeader(from.ID, message) {
		return nil
	}
	d := host.getDriver(id)
	if d == nil && message.IsFromLeader() {
		d, err = host.getOrStartDriver(id)
	}
	switch {
	case d != nil && message.Confirmation != nil:
		d.receiveConfirmation(from, *message.Confirmation)
	case d != nil:
		d.offerAction(func() { d.replica.Receive(from, message) })
		if message.IsPreVote() {
			host.checkPeer(d.status.Load().Leader)
		}
	case message.Poll != nil:
		host.answerPollWithoutReplica(id, from, message)
	}
	return err
}

// answerPollsOfLaterEpoch says that the host has no data of the sender's restore epoch. A host that has lost its directory
// learns that epoch only from the root, whose recovery may be waiting for this answer.
func (host *Host) answerPollsOfLaterEpoch(request messagesRequest, messages []tabletMessage) {
	for _, message := range messages {
		if message.Message.Poll != nil {
			reply := tabletMessage{Tablet: message.Tablet, Message: replica.AnswerPollAsEmpty(message.Message, Membership{})}
			host.getLink(linkKey{peer: request.From, minRestoreEpoch: request.RestoreEpoch}).addMessage(reply, false)
		}
	}
}

func (host *Host) answerPollWithoutReplica(id ID, from topology.Peer, poll replica.Message) {
	if !host.enterTask() {
		return
	}
	defer host.tasks.Done()
	source := &pebbleSource{reader: host.database}
	reply, err := replica.AnswerPollWithoutReplica(source, getTabletPrefix(id), poll)
	if err = cmp.Or(source.err, err); err != nil {
		host.fail(err)
		return
	}
	host.sendMessage(id, replica.Envelope{To: from, Message: reply})
}
