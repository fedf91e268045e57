package replica

import (
	"encoding/binary"
	"reflect"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"restripe/internal/base/codec"
	"restripe/internal/base/errkind"
)

// An encoded Message is a varint of these flags, and then the parts that they announce, in this order. CBOR carries
// only the fields of elections and recoveries, because it cost more than the handling of a heartbeat.
const (
	// hasRaftFlag announces a length and a protobuf.
	hasRaftFlag = 1 << iota
	// hasLastFlag announces a term and an index.
	hasLastFlag
	// hasConfirmationFlag announces a term and a round.
	hasConfirmationFlag
	// hasCBORFlag announces a length and the other fields.
	hasCBORFlag
	isIdleFlag
	isResponseFlag
	flagLimit
)

func selectFlag(flag uint64, isSet bool) uint64 {
	if isSet {
		return flag
	}
	return 0
}

// AppendMessage appends the encoding of message to data.
func AppendMessage(data []byte, message Message) []byte {
	raft, last, confirmation := message.Raft, message.Last, message.Confirmation
	flags := selectFlag(hasRaftFlag, raft != nil) | selectFlag(hasLastFlag, last != nil) |
		selectFlag(hasConfirmationFlag, confirmation != nil) | selectFlag(isIdleFlag, message.IsIdle) |
		selectFlag(isResponseFlag, confirmation != nil && confirmation.IsResponse)
	message.Raft, message.Last, message.Confirmation, message.IsIdle = nil, nil, nil, false
	flags |= selectFlag(hasCBORFlag, !reflect.ValueOf(message).IsZero())
	data = binary.AppendUvarint(data, flags)
	if raft != nil {
		data = binary.AppendUvarint(data, uint64(proto.Size(raft.Body)))
		// Only required fields and strings can fail, and Raft's messages have neither.
		data, _ = proto.MarshalOptions{}.MarshalAppend(data, raft.Body)
	}
	if last != nil {
		data = binary.AppendUvarint(binary.AppendUvarint(data, last.Term), last.Index)
	}
	if confirmation != nil {
		data = binary.AppendUvarint(binary.AppendUvarint(data, confirmation.Term), confirmation.Round)
	}
	if flags&hasCBORFlag != 0 {
		data = protowire.AppendBytes(data, codec.Encode(message))
	}
	return data
}

// Decoder reads varints and messages, which do not alias its data. After an error it returns zero values.
type Decoder struct {
	data []byte
	err  error
}

// NewDecoder returns a Decoder of data.
func NewDecoder(data []byte) *Decoder { return &Decoder{data: data} }

// HasMore reports whether bytes remain and no error has occurred.
func (decoder *Decoder) HasMore() bool { return len(decoder.data) > 0 }

// GetError returns the first error.
func (decoder *Decoder) GetError() error { return decoder.err }

func (decoder *Decoder) recordError(err error) {
	if err != nil && decoder.err == nil {
		decoder.data, decoder.err = nil, errkind.Invalid.Errorf("decode a tablet message: %w", err)
	}
}

// skipBytes takes a result of package protowire, which is negative after an error.
func (decoder *Decoder) skipBytes(byteCount int) {
	decoder.data = decoder.data[max(byteCount, 0):]
	decoder.recordError(protowire.ParseError(byteCount))
}

// ReadNumber reads a varint.
func (decoder *Decoder) ReadNumber() uint64 {
	number, byteCount := protowire.ConsumeVarint(decoder.data)
	decoder.skipBytes(byteCount)
	return number
}

func (decoder *Decoder) readBytes() []byte {
	data, byteCount := protowire.ConsumeBytes(decoder.data)
	decoder.skipBytes(byteCount)
	return data
}

// ReadMessage reverses AppendMessage.
func (decoder *Decoder) ReadMessage() Message {
	flags := decoder.ReadNumber()
	if flags >= flagLimit {
		decoder.recordError(errkind.Invalid.Errorf("flags %#x are unknown", flags))
	}
	var raft *RaftMessage
	var last *EntryID
	var confirmation *Confirmation
	if flags&hasRaftFlag != 0 {
		raft = &RaftMessage{Body: &raftpb.Message{}}
		decoder.recordError(proto.Unmarshal(decoder.readBytes(), raft.Body))
	}
	if flags&hasLastFlag != 0 {
		last = &EntryID{Term: decoder.ReadNumber(), Index: decoder.ReadNumber()}
	}
	if flags&hasConfirmationFlag != 0 {
		confirmation = &Confirmation{Term: decoder.ReadNumber(), Round: decoder.ReadNumber()}
		confirmation.IsResponse = flags&isResponseFlag != 0
	}
	var message Message
	if flags&hasCBORFlag != 0 {
		var err error
		message, err = codec.Decode[Message](decoder.readBytes())
		decoder.recordError(err)
	}
	message.Raft, message.Last, message.Confirmation, message.IsIdle = raft, last, confirmation, flags&isIdleFlag != 0
	return message
}
