package readpath

import (
	"cmp"
	"context"

	"golang.org/x/sync/errgroup"

	"restripe/internal/base/datakey"
	"restripe/internal/base/errkind"
	"restripe/internal/metadata/volumemeta"
	"restripe/internal/storage/shardclient"
)

const (
	// decryptionBatchBytes are stored in 1 MiB, which is the usual size of a chunk.
	decryptionBatchBytes = 64 * datakey.SegmentSize
	// maxDecryptingBatches shortens the 4 ms that one core takes for a row.
	maxDecryptingBatches = 8
)

// readPlaintext fetches the selected bytes of a piece, and decrypts them if the content is encrypted.
func (stream *Stream) readPlaintext(
	ctx context.Context, read *pieceRead, volume *volumemeta.VersionedVolume,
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
