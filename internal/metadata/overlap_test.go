package metadata

import (
	"encoding/hex"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/codec"
	"restripe/internal/metadata/volumemeta"
	"restripe/internal/shard"
	"restripe/internal/tablet"
)

// newRowRequest returns the commit of a new key whose only row occupies blocks.
func (f *fixture) newRowRequest(blocks shard.Range) CommitObjectRequest {
	length := blocks.Count * int64(NewDefaultSettings().Code.DataSlots) * shard.BlockSize
	body := BodyRequest{ContentAddress: f.newAddress(NewContentID().String()), EndOffset: length}
	body.Extent = &shard.Extent{Volume: f.volume, Block: blocks.Start, Length: length}
	return CommitObjectRequest{BodyRequest: body, Object: Object{Content: body.Content, Size: length}}
}

func TestExtentIsRefusedExactlyIfItOverlapsListedRow(t *testing.T) {
	f, random := newFixture(t), rand.New(rand.NewPCG(1, 2))
	var listed []shard.Range
	outcomeCounts := map[bool]int{}
	for range 500 {
		blocks := shard.Range{Start: random.Int64N(20000), Count: 1 + random.Int64N(1<<random.IntN(11))}
		if len(listed) > 0 && random.IntN(2) == 0 {
			// The row touches a listed one, or shares one block with it.
			neighbour := listed[random.IntN(len(listed))]
			blocks.Start = max(
				0,
				[]int64{neighbour.GetEnd() - 1, neighbour.Start - blocks.Count}[random.IntN(2)]+random.Int64N(2),
			)
		}
		hasOverlap := slices.ContainsFunc(
			listed,
			func(other shard.Range) bool { return other.Start < blocks.GetEnd() && blocks.Start < other.GetEnd() },
		)
		outcomeCounts[hasOverlap]++
		request := f.newRowRequest(blocks)
		err := applyUpdate(f, commitObject, request)
		if hasOverlap {
			require.ErrorIs(t, err, shard.ErrReused, "blocks %v", blocks)
			continue
		}
		require.NoError(t, err, "blocks %v", blocks)
		listed = append(listed, blocks)
		if random.IntN(3) == 0 {
			f.deleteKeys(request.Key)
			require.True(t, f.collectGarbage(time.Time{}))
		}
	}
	require.Greater(t, min(outcomeCounts[true], outcomeCounts[false]), 100)
}

func TestExtentAtEndOfLargestChunkIsRefused(t *testing.T) {
	f := newFixture(t)
	require.NoError(
		t,
		applyUpdate(f, commitObject, f.newRowRequest(shard.Range{Start: 5, Count: volumemeta.MaxChunkBlocks})),
	)
	require.ErrorIs(
		t,
		applyUpdate(f, commitObject, f.newRowRequest(shard.Range{Start: 4 + volumemeta.MaxChunkBlocks, Count: 1})),
		shard.ErrReused,
	)
}

func TestExtentMustHaveBeenReservedInThisVolume(t *testing.T) {
	f := newFixture(t)
	require.ErrorIs(
		t,
		applyUpdate(f, commitObject, f.newRowRequest(shard.Range{Start: reservedBlockCount - 1, Count: 2})),
		shard.ErrReused,
	)
	request := f.newRowRequest(shard.Range{Start: reservedBlockCount - 2, Count: 2})
	ofOtherVolume := request
	ofOtherVolume.VolumeCreatedAt = time.Unix(1, 0)
	require.ErrorIs(t, applyUpdate(f, commitObject, ofOtherVolume), shard.ErrReused)
	require.NoError(t, applyUpdate(f, commitObject, request))
}

// commitAround runs intervene between the reads and the commit of a row, and returns the number of attempts.
func (f *fixture) commitAround(blocks shard.Range, intervene func()) (attemptCount int, err error) {
	request := f.newRowRequest(blocks)
	return f.updateAround(func(transaction *tablet.Transaction) error {
		_, err := commitObject(transaction, request)
		return err
	}, intervene)
}

// updateAround is commitAround for any transaction.
func (f *fixture) updateAround(update func(*tablet.Transaction) error, intervene func()) (attemptCount int, err error) {
	hasRead, canCommit, result := make(chan struct{}), make(chan struct{}), make(chan error)
	signalRead := sync.OnceFunc(func() { close(hasRead) })
	go func() {
		result <- tablet.UpdateLocally(f.t.Context(), f.leader, "", func(transaction *tablet.Transaction) error {
			attemptCount++
			err := update(transaction)
			signalRead()
			<-canCommit
			return err
		})
	}()
	<-hasRead
	intervene()
	close(canCommit)
	err = <-result
	return attemptCount, err
}

func TestConcurrentCommitsConflictOnlyIfTheyOverlap(t *testing.T) {
	f := newFixture(t)
	commitRow := func(start, count int64) {
		require.NoError(t, applyUpdate(f, commitObject, f.newRowRequest(shard.Range{Start: start, Count: count})))
	}
	// The first commit of a leader also waits for its clock, and then runs again.
	commitRow(0, 1)
	attemptCount, err := f.commitAround(shard.Range{Start: 10, Count: 5}, func() {
		commitRow(8, 2)
		commitRow(15, 1)
		f.requireUpdate(func(transaction *tablet.Transaction) error {
			allocation, err := volumemeta.GetAllocation(transaction, f.volume)
			volumemeta.ReserveBlocks(transaction, f.volume, allocation, 1)
			return err
		})
	})
	require.NoError(t, err)
	require.Equal(t, 1, attemptCount)
	for _, rows := range [][2]shard.Range{
		{{Start: 20, Count: 5}, {Start: 20, Count: 1}},
		{{Start: 30, Count: 5}, {Start: 34, Count: 3}},
		{{Start: 44, Count: 3}, {Start: 40, Count: 5}},
		{{Start: 52, Count: 1}, {Start: 50, Count: 5}},
		{{Start: 60, Count: 1}, {Start: 60, Count: 1}},
		{{Start: 70, Count: 1}, {Start: 70, Count: 5}},
	} {
		_, err = f.commitAround(rows[0], func() { commitRow(rows[1].Start, rows[1].Count) })
		require.ErrorIs(t, err, shard.ErrReused, "rows %v", rows)
	}
}

// scanCounter counts the scans of its Reader.
type scanCounter struct {
	tablet.Reader
	scanCount int
}

func (counter *scanCounter) Scan(start, end []byte, visit func(key, value []byte, version uint64) (bool, error)) error {
	counter.scanCount++
	return counter.Reader.Scan(start, end, visit)
}

// Every replica repeats each scan of a transaction, and first writes back its cache for it.
func TestRowOfOneBlockIsCheckedWithoutScan(t *testing.T) {
	f := newFixture(t)
	require.NoError(t, applyUpdate(f, commitObject, f.newRowRequest(shard.Range{Start: 5, Count: 1})))
	for block, expectedErr := range map[int64]error{4: nil, 5: shard.ErrReused, 6: nil} {
		var counter scanCounter
		_, err := tablet.View(t.Context(), f.leader, func(reader tablet.Reader) (bool, error) {
			counter.Reader = reader
			return volumemeta.CheckRows(
				&counter,
				volumemeta.LiveTable,
				f.volume,
				block,
				block+1,
				shard.Range{Start: block, Count: 1},
			)
		})
		require.ErrorIs(t, err, expectedErr, "block %d", block)
		require.Zero(t, counter.scanCount, "block %d", block)
	}
}

func TestExactlyOneOfSimultaneousOverlappingRowsCommits(t *testing.T) {
	f := newFixture(t)
	for round := range int64(50) {
		// Each row starts within all earlier ones.
		errs := make([]error, 4)
		var commits sync.WaitGroup
		for index := range int64(len(errs)) {
			request := f.newRowRequest(shard.Range{Start: 10*round + index, Count: 5})
			commits.Go(func() { errs[index] = applyUpdate(f, commitObject, request) })
		}
		commits.Wait()
		require.Equal(
			t,
			[]error{nil},
			slices.DeleteFunc(errs, func(err error) bool { return errors.Is(err, shard.ErrReused) }),
			"round %d",
			round,
		)
	}
}

// A change of these encodings needs a new records format.
func TestExtentsOfBothFormatsAreDecoded(t *testing.T) {
	for encoding, expected := range map[string]shard.Extent{
		"83070c191000":           {Volume: 7, Block: 12, Length: 4096},
		"84070c1910004401020304": {Volume: 7, Block: 12, Length: 4096, Digest: shard.RowDigest{1, 2, 3, 4}},
	} {
		encoded, err := hex.DecodeString(encoding)
		require.NoError(t, err)
		decoded, err := codec.Decode[shard.Extent](encoded)
		require.NoError(t, err)
		require.Equal(t, expected, decoded)
	}
}

func FuzzExtentRoundTrip(f *testing.F) {
	f.Add([]byte{0x83, 7, 12, 1})
	f.Add(codec.Encode(shard.Extent{Volume: 7, Length: 1, Digest: shard.RowDigest{1, 2, 3, 4}}))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if extent, err := codec.Decode[shard.Extent](encoded); err == nil {
			decoded, err := codec.Decode[shard.Extent](codec.Encode(extent))
			require.NoError(t, err)
			require.Equal(t, extent, decoded)
		}
	})
}
