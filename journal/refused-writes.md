# Disks that refuse writes beside free bytes

## The problem

On ext4 disks without a free inode, clients got 507 and `status` was healthy: placement and the status knew only free bytes.
Quotas, an immutable directory and a limit on file sizes have the same effect. A metadata disk over its quota stalled, and was reported as failed.

## Options

| Option | Verdict |
|---|---|
| Read only the free inodes of `statfs` | Not enough. It shows no user quota. Kept, because it acts before a write fails and leaves inodes to the metadata |
| `quotactl` | Not built. It covers one more cause, and differs between file systems |
| Report a failed disk | Not built. Its shards are readable, and would be rebuilt for nothing |
| Report no space for a fixed time after an error | Not built for shards: without placement no write tests the disk again, so the state would alternate. Used for metadata, whose refused writes are retried every 100 ms |
| After an error, repeat a trial write until it succeeds | Chosen for shards and the journal. It writes up to 4 MiB, because a failed write leaves enough for one block |

The node reports the disk as full, so placement, the check before a stop and the outage of refused writes needed no change.
A quota that no write has met yet is found by the disk sample, within 30 s. A limit on file sizes above 4 MiB is not detected.

## What failed

The test of the metadata disk first looped for ever: Pebble's `errorfs` lets the removal of a missing file succeed, so the reserve never ran out.
