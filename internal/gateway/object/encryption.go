package object

import (
	"cmp"
	"context"
	"io"

	"github.com/libp2p/go-buffer-pool"
	"golang.org/x/sync/errgroup"

	"restripe/internal/base/datakey"
	"restripe/internal/base/errkind"
	"restripe/internal/metadata"
	"restripe/internal/storage/shardclient"
)

const (
	// batchBytes of plaintext are read, hashed and encrypted at once. They fit a pooled buffer of 256 KiB.
	batchBytes = 16 * datakey.SegmentSize
	// maxHashingBatches bounds the batches of a body that wait for its digest.
	maxHashingBatches = 8
	// decryptionBatchBytes are stored in 1 MiB, which is the usual size of a chunk.
	decryptionBatchBytes = 64 * datakey.SegmentSize
	// maxDecryptingBatches shortens the 4 ms that one core takes for a row.
	maxDecryptingBatches = 8
)

// rowSealer fills the rows of an encrypted body, in order.
type rowSealer struct {
	cipher *datakey.BodyCipher
	digest *digester
	// offset is that of the next plaintext byte. It only grows, so no nonce is used twice.
	offset int64
	// hashedBatches has a channel for each of the latest batches, which is closed once its buffer is free.
	hashedBatches []chan struct{}
}

// fillRow reads the plaintext of a row from source.
func (sealer *rowSealer) fillRow(buffered *row, source io.Reader) error {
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

// openDataKey returns nil for an unencrypted version.
func (request GetRequest) openDataKey(version metadata.Object) (*datakey.Key, error) {
	if version.Encryption == nil {
		return nil, nil
	}
	if request.OpenKey == nil {
		return nil, errkind.Invalid.Errorf("key %q is encrypted, and the read has no encryption key", request.Key)
	}
	return request.OpenKey(version.Encryption)
}

// readPlaintext fetches the selected bytes of a piece, and decrypts them if the content is encrypted.
func (stream *reader) readPlaintext(
	ctx context.Context, read *pieceRead, volume *metadata.VersionedVolume,
) (shardclient.ExtentData, error) {
	if stream.dataKey == nil {
		return stream.readExtent(ctx, read, volume)
	}
	start, end := datakey.AlignRange(read.start, read.end, read.GetLength())
	storedRead := &pieceRead{
		Piece: read.Piece, start: datakey.GetStoredLength(start), end: datakey.GetStoredLength(end),
	}
	stored, err := stream.readExtent(ctx, storedRead, volume)
	if err != nil {
		return shardclient.ExtentData{}, err
	}
	data := stored.CopyIfShared()
	cipher := stream.dataKey.NewBodyCipher(stream.address.Content, read.Position.Body)
	source := datakey.NewCursor(data.Parts)
	data.Parts = nil
	var decryptions errgroup.Group
	decryptions.SetLimit(maxDecryptingBatches)
	for offset := start; offset < end; offset += decryptionBatchBytes {
		length, batch := min(decryptionBatchBytes, end-offset), *source
		source.TakeSlices(datakey.GetStoredLength(length))
		plaintext, selectedStart := batch, max(offset, read.start)
		plaintext.TakeSlices(selectedStart - offset)
		data.Parts = append(data.Parts, plaintext.TakeSlices(min(offset+length, read.end)-selectedStart)...)
		decryptBatch := func() error { return cipher.OpenSegments(batch, length, read.Position.Offset+offset) }
		if offset+length < end {
			decryptions.Go(decryptBatch)
		} else {
			err = decryptBatch()
		}
	}
	if err := cmp.Or(decryptions.Wait(), err); err != nil {
		data.ReleaseBuffers()
		return shardclient.ExtentData{}, errkind.Corrupt.Errorf("decrypt key %q: %w", stream.address.Key, err)
	}
	return data, nil
}
