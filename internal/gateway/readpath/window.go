package readpath

import (
	"net"

	"restripe/internal/base/budget"
	"restripe/internal/metadata"
)

// window is verified object bytes in memory.
type window struct {
	parts net.Buffers
	reads []*pieceRead
	grant budget.Grant
	// tail is nil unless parts holds only the first read, in which case the window is a full one.
	tail *windowTail
	// start is the object offset of the first byte, and pieces locates the bytes from there on.
	start  int64
	pieces []metadata.Piece
}

// releaseWindow accepts a nil window. It waits for the tail, whose context the caller should have cancelled.
func (loaded *window) releaseWindow() {
	if loaded == nil {
		return
	}
	if loaded.tail != nil {
		<-loaded.tail.done
	}
	for _, read := range loaded.reads {
		read.data.ReleaseBuffers()
	}
	loaded.grant.ReleaseBytes()
}

// readWindow fills a planned window, or releases it.
func (stream *Stream) readWindow(loaded *window) (*window, error) {
	if err := stream.readConcurrently(loaded.reads); err != nil {
		loaded.releaseWindow()
		return nil, err
	}
	loaded.appendParts(loaded.reads)
	return loaded, nil
}

func (loaded *window) appendParts(reads []*pieceRead) {
	for _, read := range reads {
		loaded.parts = append(loaded.parts, read.data.Parts...)
	}
}
