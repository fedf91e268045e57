package controller

import (
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/metadata"
	"restripe/internal/shard"
)

func TestOnlyTheLastPieceOfARowAdvancesProgress(t *testing.T) {
	const startBlock, usedSlots = 7, 12
	row := shard.NewRanges(10, 50)
	for maxBlocks := int64(1); maxBlocks <= 51; maxBlocks++ {
		var covered shard.Ranges
		remainder := metadata.RowBatch{Rows: metadata.RowSet{usedSlots: row}, EndBlock: 60, IsLast: true}
		for remainder.Rows != nil {
			var piece metadata.RowBatch
			piece, remainder = cutBatch(remainder, startBlock, maxBlocks)
			require.LessOrEqual(t, piece.Rows[usedSlots].CountBlocks(), maxBlocks)
			covered = covered.AppendRange(piece.Rows[usedSlots][0])
			require.Equal(t, remainder.Rows == nil, piece.IsLast)
			if piece.IsLast {
				require.EqualValues(t, 60, piece.EndBlock)
			} else {
				require.EqualValues(t, startBlock, piece.EndBlock)
			}
		}
		require.Equal(t, row, covered)
	}
}

func TestProgressOmitsPiecesOfIncompleteRow(t *testing.T) {
	const usedSlots = 12
	newPiece := func(firstBlock, blockCount, endBlock int64) metadata.RowBatch {
		return metadata.RowBatch{Rows: metadata.RowSet{usedSlots: shard.NewRanges(firstBlock, blockCount)}, EndBlock: endBlock}
	}
	progress, pieceCount := joinPieces([]metadata.RowBatch{newPiece(10, 5, 7), newPiece(15, 5, 20), newPiece(20, 4, 20)}, 7)
	require.Equal(t, 2, pieceCount)
	require.EqualValues(t, 20, progress.EndBlock)
	require.EqualValues(t, 10, progress.Rows[usedSlots].CountBlocks())
}
