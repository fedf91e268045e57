package writepath

import (
	"io"

	pool "github.com/libp2p/go-buffer-pool"

	"restripe/internal/base/datakey"
)

const (
	// batchBytes of plaintext are read, hashed and encrypted at once. They fit a pooled buffer of 256 KiB.
	batchBytes = 16 * datakey.SegmentSize
	// maxHashingBatches bounds the batches of a body that wait for its digest.
	maxHashingBatches = 8
)

// rowSealer fills the rows of an encrypted body, in order.
type rowSealer struct {
	cipher *datakey.BodyCipher
	digest *Digester
	// offset is that of the next plaintext byte. It only grows, so no nonce is used twice.
	offset int64
	// hashedBatches has a channel for each of the latest batches, which is closed once its buffer is free.
	hashedBatches []chan struct{}
}

// fillRow reads the plaintext of a row from source.
func (sealer *rowSealer) fillRow(buffered *Row, source io.Reader) error {
	payloads := make([][]byte, len(buffered.chunks))
	remainingBytes := buffered.length
	for index, chunk := range buffered.chunks {
		payload := chunk.GetPayload()
		usedBytes := min(int64(len(payload)), remainingBytes)
		clear(payload[usedBytes:])
		payloads[index] = payload[:usedBytes]
		remainingBytes -= usedBytes
	}
	destination := datakey.NewCursor(payloads)
	for end := sealer.offset + buffered.bodyBytes; sealer.offset < end; {
		if err := sealer.sealBatch(destination, source, min(batchBytes, end-sealer.offset)); err != nil {
			return err
		}
	}
	return nil
}

func (sealer *rowSealer) sealBatch(destination *datakey.Cursor, source io.Reader, byteCount int64) error {
	if len(sealer.hashedBatches) == maxHashingBatches {
		<-sealer.hashedBatches[0]
		sealer.hashedBatches = sealer.hashedBatches[1:]
	}
	plaintext := pool.Get(int(byteCount))
	if err := readExactly(source, plaintext); err != nil {
		pool.Put(plaintext)
		return err
	}
	sealer.cipher.SealSegments(destination, plaintext, sealer.offset)
	sealer.offset += byteCount
	sealer.digest.consumeBytes(plaintext, pool.Put)
	sealer.hashedBatches = append(sealer.hashedBatches, sealer.digest.idle)
	return nil
}
