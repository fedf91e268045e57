# The fixed cost of a merge

## Problem

An uncapped merge of 4 GiB moves no shard bytes and took 0.4 s, against a target of 0.27 s. With 75% of the data deleted it was hardly faster.

## Trace

Timers around each phase, on a quiet 32-core machine with 18 nodes on one virtual disk (ext4, mounted with `discard`), from a cold cache.
Five merges of 4 GiB in 16 volumes took 298, 307, 337, 374 and 410 ms. Times are from the start of the command.

| Phase | ms |
|---|---|
| The process starts | 0 to 13 |
| The command finds the root and 4 leaders, and previews the wave | 13 to 55 |
| The wave is committed, and reaches the tablets | 55 to 75 |
| Seal, and the first audit with a checkpoint of each journal | 75 to 115, at worst 150 |
| Begin, commit and the health check of the first volume, 3 ms per commit | 105 to 125 |
| 48 files with 1 GiB of parity are unlinked | 125 to 272, at worst 364 |
| The root and then the command see the end | 15 to 45 more |

Wrong guess: that commits and polls dominate. An unlink takes 23 to 71 ms on average, and the commits of other volumes take up to 48 ms meanwhile.
The likely cause is that this file system discards the freed blocks within the unlink, on the one device that all nodes and Raft logs share.
With objects of 64 to 512 KiB of which 75% were deleted, each row is an extent. The unlinks then took 588 of the 725 ms, for a quarter of the bytes.

## Options

| Change | Result |
|---|---|
| The root previews the wave, because it has the connections (kept) | The preview takes 31 to 37 ms instead of 41 to 46 |
| Also keep the unlinked file open, and close it in the background | `--measure conversion`: 13.2, 11.2 and 8.55 GiB/s against 13.2, 9.6 and 11.2, alternating |
| Also truncate it in steps of 1 MiB before that | 447, 487 and 365 ms against 307, 410 and 374, alternating. The unlink takes 0.1 ms, and the commits wait instead |

The commit "Free the blocks of a deleted shard in the background" has the last design, and "Free the blocks of a deleted shard in the unlink again" removes it.
Neither design was measured with small objects. Not built: freeing the blocks after a delay. It would move the cost out of the measurement without saving any.

The target stays missed: 125 ms pass before the first unlink, and the unlinks take 150 to 240 ms. For the same reason a merge of a quarter of
the bytes cannot reach half of the rate: it would have to take half of the time.

## Splits of small objects that are mostly deleted

The builds of 1 GiB of live rows took 1.22 s, with reads in the first 0.78 s. Each row is one read per source and one extent per target.
`fio` did 60,000 random reads or 44,000 random writes of 24 KiB per second on a machine of the same type, which would allow about 0.6 s.
Not built: one read across the gaps between rows. A gap can hold other rows, and reading those would exceed the stated bound.

## Without the script's overhead

With [only the command timed](split-speed.md#the-roofline), nine merges of unchanged code on three machines gave 11.1 GiB/s (9.6 to 15.4). Runs with unrelated changes
went down to 7.8, so one run spans the earlier fall from 10.1 to 7.6 GiB/s. Those two commits were not compared.
Unlinking 1 GiB of contiguous files took 75 ms, a roofline of 52 to 54 GiB/s. The command opens TLS connections to all 18 nodes to find the root; that was not changed.
