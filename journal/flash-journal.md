# The journal on flash

## Problem

At the peak write rate, appends to the [journal](small-writes.md) take 12% of a hard disk's time, more than any other operation, and each PUT waits for the slowest of seven of them.
`journal_directory` moves them to a device that the disks of a host share. [The figures](hard-disk-reads.md) are with those of the other changes.

That device can now be lost while the shard files survive. After a power loss those lack up to 20 s of acknowledged blocks, in any combination of sectors.
Reads verify checksums, so they never return such a block. But an audit looked only at allocation: a torn block whose page and checksum page both exist passed it,
and the row had one chunk less than `status` said, until the next scrub.

## Options

| Option | Result |
|---|---|
| A lost journal loses its node: `format` requires empty shard disks | Safe, but one SSD costs the rebuild of 30 disks, and the operator must delete good data |
| `format` verifies all shard files | 28 hours for 15 TB. It also misses a stale journal that returns, which needs no `format` |
| Verify the files with a recent modification time | That time is not durable either, and safety would rest on a clock |
| Give each journal an identity, and verify if it has changed | Still needs to know which blocks, and misses a damaged or deleted journal file |
| **Write intents on the shard disk** | One sync of the directory per 64 MiB of a shard. An audit after a crash reads those regions |

An intent is an empty file, as a [superblock](superblocks.md) is. It does not ask which journal is present: any start that finds one has the next audit verify its region.
The first design punched torn blocks at the start. Reporting them in the audit destroys nothing, delays no start, and lets the real journal repair them if it returns after a mistaken `format`.

The audit syncs the file first. After a kill the blocks are intact in the page cache, and would pass although a later power loss can still take them.

At first only `journal_directory` enabled intents, on the guess that any other journal is lost only with its disk. A device mounted on `journal/`, a deleted directory and a bad sector in a journal file
all refute that, so every journal has them now. Comparing device numbers would have covered only the first. A shard's first intent shares the sync of the directory with the shard's own file.

## What else assumed one device

- The disk check wrote only to `shards/`. A device error of the flash therefore counted as damage of one journal file, whose records were then discarded. The check now writes to both, so a failed flash device takes its nodes down, as a failed host would be.
- Setting `journal_directory` and running `format` would have abandoned the records in `journal/`, for which no intent exists. Start and `format` refuse until those files have been moved.
