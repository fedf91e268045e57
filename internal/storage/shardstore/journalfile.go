package shardstore

import (
	"encoding/binary"
	"errors"
	"io"
	"io/fs"
	"math/rand/v2"

	pool "github.com/libp2p/go-buffer-pool"
	"github.com/zeebo/xxh3"

	"restripe/internal/shard"
)

// A journal file is a header page, which starts with the salt, followed by batches that are padded to whole pages.
const (
	journalHeaderSize = shard.BlockSize
	// batchHeaderSize covers the checksum and the length of the records.
	batchHeaderSize = 8 + 4
	// recordHeaderSize covers the first block index, the block count and the length of the file name.
	recordHeaderSize = 8 + 2 + 1
	// journalGrowthBytes is the zero padding that follows a batch that extends the file. A sync of blocks
	// that are already allocated writes no file system metadata.
	journalGrowthBytes = 1 << 20
)

// journalRecord is one write of consecutive blocks.
type journalRecord struct {
	id               shard.ID
	blocks           shard.Range
	entries, payload []byte
}

func (record journalRecord) appendEncoding(encoded []byte) []byte {
	name := GetFileName(record.id)
	encoded = binary.LittleEndian.AppendUint64(encoded, uint64(record.blocks.Start))
	encoded = binary.LittleEndian.AppendUint16(encoded, uint16(record.blocks.Count))
	encoded = append(append(encoded, byte(len(name))), name...)
	return append(append(encoded, record.entries...), record.payload...)
}

// decodeRecord returns a record that aliases encoded, and the bytes after it.
func decodeRecord(encoded []byte) (record journalRecord, remainder []byte, isValid bool) {
	if len(encoded) < recordHeaderSize {
		return record, nil, false
	}
	record.blocks = shard.Range{
		Start: int64(binary.LittleEndian.Uint64(encoded)),
		Count: int64(binary.LittleEndian.Uint16(encoded[8:])),
	}
	nameEnd := recordHeaderSize + int(encoded[recordHeaderSize-1])
	entriesEnd := nameEnd + int(record.blocks.Count)*entrySize
	payloadEnd := entriesEnd + int(record.blocks.Count)*shard.BlockSize
	if len(encoded) < payloadEnd || record.blocks.Start < 0 || record.blocks.Start > maxBlockCount {
		return record, nil, false
	}
	id, version, isShardFile := parseFileName(string(encoded[recordHeaderSize:nameEnd]))
	record.id, record.entries, record.payload = id, encoded[nameEnd:entriesEnd], encoded[entriesEnd:payloadEnd]
	return record, encoded[payloadEnd:], isShardFile && version == formatVersion
}

// journalFile is a sequence of batches that is overwritten in place after each reset. It is not safe for concurrent
// use.
type journalFile struct {
	// File is nil until the first batch.
	File
	// batchWriter bypasses the page cache, because only a replay reads batches. It is nil until appendBatch.
	batchWriter File
	name        string
	// salt seeds the checksums, so a new salt invalidates all batches.
	salt uint64
	// endOffset is the offset of the next batch, and 0 while the file has no header. A batch that ends beyond
	// sizeBytes allocates blocks.
	endOffset, sizeBytes int64
	// needsReset is true after a failed write, because a scan might not reach a later batch.
	needsReset bool
	// confirmDamage is nil except while a damaged file is read for the last time. It fails if the whole disk does.
	confirmDamage func() error
}

func (file *journalFile) isDamaged() bool { return file.confirmDamage != nil }

// ignoreDamage returns err, unless that only means that a part of a damaged file is lost.
func (file *journalFile) ignoreDamage(err error) error {
	if file.isDamaged() && matchesAnyError(err, deviceErrors) && file.confirmDamage() == nil {
		return nil
	}
	return err
}

func roundUpToPage(byteCount int64) int64 {
	return shard.CountCoveringBlocks(byteCount) * shard.BlockSize
}

// loadFile opens an existing file and passes its records to visit.
func (file *journalFile) loadFile(directory Directory, visit func(journalRecord)) (err error) {
	if file.File == nil {
		if file.File, err = directory.OpenFile(file.name, OpenExisting); errors.Is(err, fs.ErrNotExist) {
			return nil
		} else if err != nil {
			return file.ignoreDamage(err)
		}
	}
	// A killed process may have left a reset unsynced.
	info, err := file.GetInfo()
	if err = errors.Join(
		file.ignoreDamage(err),
		file.ignoreDamage(file.Sync()),
	); err != nil ||
		info.SizeBytes < journalHeaderSize {
		return err
	}
	var salt [8]byte
	if _, err := file.ReadVectors([][]byte{salt[:]}, 0); err != nil {
		return file.ignoreDamage(err)
	}
	file.salt, file.sizeBytes = binary.LittleEndian.Uint64(salt[:]), info.SizeBytes
	file.endOffset, err = file.scanRecords(visit)
	return err
}

// scanRecords visits the records up to the first invalid batch, and returns the offset of that batch.
// After an unreadable batch of a damaged file, any page may start the next one.
func (file *journalFile) scanRecords(visit func(journalRecord)) (endOffset int64, err error) {
	offset, hasGap := int64(journalHeaderSize), false
	for offset < file.sizeBytes {
		batch, err := file.readBatch(offset)
		if batch == nil {
			hasGap = hasGap || err != nil
			if err := file.ignoreDamage(err); err != nil || !hasGap {
				return offset, err
			}
			offset += shard.BlockSize
			continue
		}
		for record, remainder, isValid := decodeRecord(batch[batchHeaderSize:]); isValid; record, remainder, isValid = decodeRecord(remainder) {
			visit(record)
		}
		offset += roundUpToPage(int64(len(batch)))
	}
	return offset, nil
}

// readBatch returns nil if no valid batch starts at offset.
func (file *journalFile) readBatch(offset int64) ([]byte, error) {
	batch := make([]byte, batchHeaderSize)
	_, err := file.ReadVectors([][]byte{batch}, offset)
	if batchBytes := batchHeaderSize + int64(
		binary.LittleEndian.Uint32(batch[8:]),
	); err == nil &&
		offset+batchBytes <= file.sizeBytes {
		batch = make([]byte, batchBytes)
		if _, err = file.ReadVectors(
			[][]byte{batch},
			offset,
		); err == nil &&
			binary.LittleEndian.Uint64(batch) == file.computeChecksum(batch, offset) {
			return batch, nil
		}
	}
	if errors.Is(err, io.ErrUnexpectedEOF) {
		return nil, nil
	}
	return nil, err
}

func (file *journalFile) computeChecksum(batch []byte, offset int64) uint64 {
	return xxh3.HashSeed(batch[8:], file.salt+uint64(offset))
}

func (file *journalFile) fillBatchHeader(batch []byte) {
	binary.LittleEndian.PutUint32(batch[8:], uint32(len(batch)-batchHeaderSize))
	binary.LittleEndian.PutUint64(batch, file.computeChecksum(batch, file.endOffset))
}

// appendBatch durably writes batch, whose first batchHeaderSize bytes it fills. The capacity of batch must consist
// of aligned pages.
func (file *journalFile) appendBatch(
	directory Directory,
	batch []byte,
	maxSizeBytes int64,
) (writtenBytes int, err error) {
	if file.batchWriter == nil {
		if file.batchWriter, err = directory.OpenFile(file.name, OpenDurableWrite); err != nil {
			return 0, err
		}
	}
	file.fillBatchHeader(batch)
	pages := batch[:roundUpToPage(int64(len(batch)))]
	clear(pages[len(batch):])
	vectors, endOffset := [][]byte{pages}, file.endOffset+int64(len(pages))
	paddedEnd := endOffset
	if endOffset > file.sizeBytes && endOffset < maxSizeBytes {
		paddedEnd = min(endOffset+journalGrowthBytes, maxSizeBytes)
		padding, allocation := allocateAligned(int(paddedEnd - endOffset))
		defer pool.Put(allocation)
		clear(padding)
		vectors = append(vectors, padding)
	}
	writtenBytes, err = file.batchWriter.WriteVectors(vectors, file.endOffset)
	if err != nil {
		file.needsReset = true
		return writtenBytes, err
	}
	file.endOffset, file.sizeBytes = endOffset, max(file.sizeBytes, paddedEnd)
	return writtenBytes, nil
}

// isDetached reports whether a restart would miss the next batch, because another process has removed, renamed,
// replaced or truncated the file.
func (file *journalFile) isDetached() (bool, error) {
	if file.File == nil {
		return false, nil
	}
	if isDetached, err := file.IsDetached(); err != nil || isDetached {
		return isDetached, err
	}
	info, err := file.GetInfo()
	return info.SizeBytes < file.endOffset, err
}

// closeDescriptors leaves them in place, so that later calls fail.
func (file *journalFile) closeDescriptors() (err error) {
	for _, descriptor := range []File{file.File, file.batchWriter} {
		if descriptor != nil {
			err = errors.Join(err, descriptor.Close())
		}
	}
	return err
}

// resetFile durably discards all batches, and creates the file if it is missing.
func (file *journalFile) resetFile(directory Directory) (err error) {
	file.needsReset = true
	if file.File == nil {
		if file.File, err = createFile(directory, file.name); err != nil {
			return err
		}
	}
	var header [journalHeaderSize]byte
	salt := rand.Uint64()
	binary.LittleEndian.PutUint64(header[:], salt)
	if _, err = file.WriteVectors([][]byte{header[:]}, 0); err == nil {
		err = file.Sync()
	}
	if err == nil {
		file.salt, file.endOffset, file.needsReset = salt, journalHeaderSize, false
	}
	return err
}

// replaceFile is resetFile with a new inode.
func (file *journalFile) replaceFile(directory Directory) error {
	if err := directory.RemoveFile(file.name); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	// The file's content is no longer needed, so an error here loses nothing.
	_ = file.closeDescriptors()
	*file = journalFile{name: file.name}
	return file.resetFile(directory)
}

// punchBatches durably frees all but the header of a file that has no valid batch.
func (file *journalFile) punchBatches() error {
	if file.File == nil {
		return nil
	}
	info, err := file.GetInfo()
	if err != nil || info.SizeBytes <= journalHeaderSize {
		return err
	}
	if err := file.PunchHole(journalHeaderSize, roundUpToPage(info.SizeBytes)-journalHeaderSize); err != nil {
		return err
	}
	file.sizeBytes = journalHeaderSize
	return file.Sync()
}
