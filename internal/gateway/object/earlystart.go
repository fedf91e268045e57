package object

import (
	"context"
	"io"
	"time"
)

const (
	// A window of up to minEarlyStartBytes arrives about as soon as its first chunk and a pin would.
	minEarlyStartBytes = 4 << 20
	// earlyStartDelay spares a download its pin, which costs two commits, where the link delivers the whole window that soon.
	earlyStartDelay = 20 * time.Millisecond
)

// windowTail is the fetch of a window's reads after the first.
type windowTail struct {
	// done is closed when the fetch has ended. err and the buffers of those reads may be used only after that.
	done chan struct{}
	err  error
}

// mayStartEarly is false on a gateway that is busy with downloads. Every window is slow there, and their pins would add a fifth to its work.
func (stream *reader) mayStartEarly(next *window) bool {
	memory := stream.readMemory.full
	return next.grant.Pool == memory && next.grant.ByteCount > minEarlyStartBytes && memory.IsHalfFree()
}

// splitFirstChunk makes the first read that of one chunk.
func (loaded *window) splitFirstChunk() {
	if first := *loaded.reads[0]; len(first.slots) > 1 {
		first.slots, loaded.reads[0].slots = first.slots[:1], first.slots[1:]
		loaded.reads = append([]*chunkRead{&first}, loaded.reads...)
	}
}

// startEarly reads a full window that ends the range. It returns once it has the first chunk, and either the others or a pin:
// only a content that cannot be freed may be sent before all of it has arrived. The first chunk goes ahead, so that it has the link to itself.
func (stream *reader) startEarly(next *window) error {
	stream.current = next
	next.splitFirstChunk()
	if err := stream.readChunks(stream.ctx, stream.tabletID, next.reads[0]); err != nil {
		return err
	}
	next.parts = next.reads[0].appendParts(nil)
	tail := &windowTail{done: make(chan struct{})}
	next.tail = tail
	go func() {
		defer close(tail.done)
		tail.err = stream.readConcurrently(stream.ctx, stream.tabletID, next.reads[1:])
	}()
	pinned := make(chan struct{})
	stream.pinning.Go(func() {
		select {
		case <-tail.done:
		case <-time.After(earlyStartDelay):
			if stream.pinContent() == nil {
				close(pinned)
			}
		}
	})
	select {
	case <-tail.done:
		return tail.err
	case <-pinned:
		return nil
	case <-stream.ctx.Done():
		return classifyError(context.Cause(stream.ctx))
	}
}

// writeParts sends the bytes that have arrived, and then those of the tail.
func (loaded *window) writeParts(writer io.Writer) (int64, error) {
	headBytes, err := loaded.parts.WriteTo(writer)
	if err != nil || loaded.tail == nil {
		return headBytes, err
	}
	<-loaded.tail.done
	if loaded.tail.err != nil {
		return headBytes, loaded.tail.err
	}
	for _, read := range loaded.reads[1:] {
		loaded.parts = read.appendParts(loaded.parts)
	}
	tailBytes, err := loaded.parts.WriteTo(writer)
	return headBytes + tailBytes, err
}
