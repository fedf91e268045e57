package shard

import "restripe/internal/base/errkind"

// ErrSealed means that a volume no longer accepts new rows. The writer moves its row to another volume.
const ErrSealed errkind.Kind = "volume sealed"

// ErrReused means that the blocks of a new row were issued before, or never, which only regressed metadata can cause.
// No stored block or record has changed. The writer has the volume sealed, and moves its row to another one.
const ErrReused errkind.Kind = "blocks reused"
