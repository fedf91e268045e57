package transport

import (
	"bufio"
	"context"
	"encoding/binary"
	"io"

	"restripe/internal/base/errkind"
	"restripe/internal/base/topology"
	"restripe/internal/rpc"
	"restripe/internal/tablet/replica"
	"restripe/internal/tablet/wire"
)

// MessageOverheadBytes approximates the memory of a message or entry without its data.
const MessageOverheadBytes = 256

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
	Tablet  wire.ID
	Message replica.Message
}

func (message tabletMessage) estimateSize() int {
	size := MessageOverheadBytes
	if raft := message.Message.Raft; raft != nil {
		for _, entry := range raft.Body.GetEntries() {
			size += MessageOverheadBytes + len(entry.GetData())
		}
	}
	return size
}

func (endpoint *Endpoint) receiveMessages(
	ctx context.Context, request messagesRequest, payload io.Reader, respond rpc.Responder[struct{}],
) error {
	if err := wire.CheckFormat(request.Format); err != nil {
		return err
	}
	if request.Link >= linkKindCount {
		return errkind.Invalid.Errorf("link kind %d is unknown", request.Link)
	}
	if err := endpoint.admitSender(ctx, request.From, request.Incarnation); err != nil {
		return err
	}
	endpoint.options.OnSpaceReport(request.From.ID, request.IsLowOnSpace)
	reader, receipts := bufio.NewReader(payload), endpoint.getReceipts(request.From.ID)
	for {
		frame, err := wire.ReadFrame(reader)
		if err != nil {
			endpoint.options.OnBrokenStream(request.From)
			endpoint.interruptStreams(request.From)
			return err
		}
		if len(frame) == 0 {
			return respond(struct{}{}, nil)
		}
		if !endpoint.senders.isAdmitted(request.From) {
			return errkind.Conflict.Errorf(
				"node %s now sends from another address than %s", request.From.ID, request.From.Address,
			)
		}
		reported, messages, err := decodeMessages(frame)
		if err != nil {
			return err
		}
		if epoch := endpoint.options.GetRestoreEpoch(); request.RestoreEpoch != epoch {
			if request.RestoreEpoch > epoch {
				endpoint.answerPollsOfLaterEpoch(request, messages)
			}
			return errkind.Conflict.Errorf(
				"the sender is in restore epoch %d, and this node in epoch %d", request.RestoreEpoch, epoch,
			)
		}
		receipts.noteReceivedFrame(request.Link, reported)
		for _, message := range messages {
			if err := endpoint.options.Deliver(request.From, message.Tablet, message.Message); err != nil {
				return err
			}
		}
	}
}

// answerPollsOfLaterEpoch says that the host has no data of the sender's restore epoch. A host that has lost its
// directory learns that epoch only from the root, whose recovery may be waiting for this answer.
func (endpoint *Endpoint) answerPollsOfLaterEpoch(request messagesRequest, messages []tabletMessage) {
	for _, message := range messages {
		if message.Message.Poll != nil {
			reply := tabletMessage{
				Tablet:  message.Tablet,
				Message: replica.AnswerPollAsEmpty(message.Message, replica.Membership{}),
			}
			endpoint.getLink(linkKey{peer: request.From, minRestoreEpoch: request.RestoreEpoch}).addMessage(reply, false)
		}
	}
}

// appendMessages appends the content of a frame of messagesMethod.
func appendMessages(data []byte, received frameCounts, messages []tabletMessage) []byte {
	for _, count := range received {
		data = binary.AppendUvarint(data, count)
	}
	for _, message := range messages {
		data = replica.AppendMessage(binary.AppendUvarint(data, uint64(message.Tablet)), message.Message)
	}
	return data
}

// decodeMessages reverses appendMessages.
func decodeMessages(frame []byte) (received frameCounts, messages []tabletMessage, err error) {
	decoder := replica.NewDecoder(frame)
	for kind := range received {
		received[kind] = decoder.ReadNumber()
	}
	for decoder.HasMore() {
		messages = append(messages, tabletMessage{Tablet: wire.ID(decoder.ReadNumber()), Message: decoder.ReadMessage()})
	}
	return received, messages, decoder.GetError()
}
