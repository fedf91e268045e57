package shard

import "restripe/internal/errkind"

// ErrSealed means that a volume no longer accepts new rows. The writer moves its row to another volume.
const ErrSealed errkind.Kind = "volume sealed"
