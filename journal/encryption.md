# Server-side encryption

## Problem

A marker in an object was found in 17 shard files, and a secret key on 12 nodes. Clients with encryption turned on got 501.
Conversion, repair and packing must stay unaware of keys, a wrong key must never give wrong bytes, and the cost should stay within 10%.

## The cipher

One core of the shared Xeon, Go 1.26, two runs each:

| Option | MB/s | Space | Smallest read | Authenticates |
|---|---|---|---|---|
| AES-CTR | 4,390 to 5,350 | none | as before | nothing: a wrong offset or key gives wrong bytes |
| GCM, 4 KiB segments | 3,370 to 3,650 | 0.39% | as before | every segment |
| **GCM, 16 KiB segments** | 3,010 to 3,630 | 0.1% | 16 or 32 KiB, in one disk read per chunk | every segment |
| GCM, 64 KiB segments | 3,170 to 3,550 | 0.024% | 64 or 128 KiB | every segment |

The size of a segment does not affect the speed beyond the noise, so it trades space against short ranges. CTR would save about a third of the cipher's time, which is 3% of a large GET.
The checksums of shards are not cryptographic, and do not cover a mistake in the offsets. With GCM, such a mistake is an error.

GCM's tags push sizes over powers of two. An object of 4 KiB takes two blocks until it is packed, and one of 12 MiB a second row of 12 KiB.

## Where the segments start

| Option | Consequence |
|---|---|
| One stream per body, as most stores do | Every version and part has two sizes. A range of a multipart object needs its parts before it can be located, and windows, revocations and retries must agree on segment boundaries |
| Tags in the extent's record | 12 KiB of metadata per row |
| **Segments restart in each extent** | All offsets stay plaintext, so listings, usage, lifecycle rules and parts are unchanged. Only `Piece.GetLength` knows the difference. An extent decrypts before its first byte is sent, and moves as it is |

The nonce is the segment's offset in its body, and the key is derived from the IDs of the content and the body, which are new in every request.
A row that is written again after a failure is the same ciphertext. A row that a slow client cuts short ends in a short segment, and the next starts at a new offset.

The digest runs beside the upload and needs plaintext. Encrypting in place after it would have delayed each row's write by its whole hash, and a plaintext copy of the row
would have cut the full rows in the budget from 14 to 8. Plaintext therefore passes through at most 8 batches of 256 KiB. Neither alternative was built.

## The keys

| Option | Consequence |
|---|---|
| The master key wraps each data key | A rotation rewrites a record per object, or keeps every old master key forever. Each named key must be copied to every gateway |
| Named keys derived from one cluster key | No key can ever be destroyed by itself, and a leak outlives all rotations |
| **A ring of named keys in the root, under the master key** | A rotation rewrites one record, and adds a version of each key. The root knows which master key is needed, so gateways, backups and restores can check theirs |

The root is the last tablet that a backup exports, so its ring has the key of every object in the backup.

S3 secrets are sealed with HPKE. With a symmetric key, every writer of a key would need the master key, and a creation could race with the activation.
With the public key in the ring, the root seals in the one function that stores keys.

A gateway caches bucket records without a time limit. A default could have been refreshed by age, at one call to the root per bucket, gateway and second.
Instead each write states the default that it assumed, and the commit compares it with the marker. That alone would let a gateway store plaintext once before it fails, so a change also evicts the record on all gateways.

The cluster's default is off, because it makes every object depend on a file that the operator may not have copied yet.

## Cost

18 local nodes with TLS, 4 clients, a warm cache and a host with a load average near 50. The two modes ran alternately, three times each. The CPU time is that of all nodes, without the client:

| Load | CPU seconds, unencrypted | SSE-S3 | Wall seconds, unencrypted | SSE-S3 |
|---|---|---|---|---|
| 128 GETs of 16 MiB | 7.21 to 7.45 | 7.82 to 8.36 | 0.94 to 1.04 | 1.10 to 1.19 |
| 12 PUTs of 16 MiB | 1.84 to 2.37 | 2.01 to 2.07 | 0.32 to 0.48 | 0.35 to 0.37 |
| 5,000 GETs of 4 KiB | 9.15 to 9.38 | 8.69 to 10.17 | 1.69 to 2.11 | 1.61 to 2.18 |
| 1,000 PUTs of 4 KiB | 6.08 to 6.81 | 6.73 to 6.96 | 0.95 to 1.05 | 1.02 to 1.09 |

By the medians, large GETs cost 12% more CPU time and 11% more wall time, which misses the target, and the others 5 to 6% more CPU time. The runs are short and noisy.

Two changes followed. A row is decrypted in place, in parallel batches, which also removes a buffer that no budget covered.
And an object of exactly 1 MiB had become a large row for good, on 12 disks: the limits of staging now count plaintext, and whatever was staged is packed.
These are the medians of three alternating runs, with 9 nodes and one gateway, at load averages of 120 to 240, where the wall times varied more between runs than between modes:

| Load | CPU seconds of all nodes: unencrypted, SSE-S3 | More | Of the gateway's node | More |
|---|---|---|---|---|
| 96 GETs of 16 MiB, two series | 6.27, 6.97; 6.48, 7.22 | 11% | 3.53, 4.07; 3.51, 4.02 | 15% |
| 10 PUTs of 16 MiB | 1.67, 1.76 | 5% | 0.94, 0.99 | 5% |
| 1,000 GETs of 1 MiB, as a large row | 6.54, 8.11 | 24% | 2.98, 4.22 | 42% |
| The same, staged | 6.52, 6.99 | 7% | 3.01, 3.61 | 20% |
| 150 PUTs of 1 MiB, staged | 3.49, 3.44 | none | 1.26, 1.29 | 2% |
| 4,000 GETs of 4 KiB | 5.81, 6.13 | 6% | 2.28, 2.47 | 8% |
| 1,000 PUTs of 4 KiB | 7.64, 8.43 | 10% | 1.62, 1.74 | 7% |

Wrong guess: decrypting in place was expected to save a third of the cipher's time, and gained at most a point. The gateway's extra 0.35 s per GiB is the speed of the standard library's GCM on this loaded host.
Large reads thus miss the target: 11% more CPU time is 10% less throughput where all CPUs limit it, and a gateway that is the only limit loses 13 to 17%.

## A mistake found in review

The first `add-master-key` worked offline. On a machine without the file it created one with only the new key, and told the operator to copy it over the gateways' files, which held the last copies of the real key. It now asks the cluster first.

## Review of the cryptography

A model that had not written the code checked these points, and changed no format.

| Question | Finding |
|---|---|
| Can a nonce repeat? | A PutObject has a new data key, and each part a new body ID. The offset only grows, also when a timer cuts a row short. A row that is written again is not encrypted again |
| Are keys separated? | Wrapping, bodies, ETags, fingerprints and HPKE each derive their own. No purpose is a prefix of another |
| Truncation and order | The nonce fixes a segment's offset in its body, and the key its body and content. The object's size, the order of its parts and the envelope's object are only in the metadata |
| Should those be authenticated too? | No: whoever can change the root can seal an S3 secret of their own, and read through a gateway. The manual now states that |
| Ranges | They are widened to whole segments, and nothing of an extent's range is sent before all of it is authentic |
| Copies | A copy onto itself keeps its bytes only with the same policy and SSE-C key, and is conditional on the content that it checked |
| Rotation | **Fault:** the ring under the former master key stayed in Raft logs and Pebble tables, as did the plaintext secrets of an upgraded cluster |

## Erasing overwritten secrets

| Option | Consequence |
|---|---|
| `activate` calls each metadata server | It misses a server that is down, and the command would wait 2 minutes for the log's retention |
| Compact the root periodically | Every cluster pays for an event that most never have |
| **A record in the root requests it** | The record's version is a log index. Each member waits until its log is truncated past that, and compacts the root's range. It does so again once per start, and so needs no state |

A cluster of the previous release had each of three secrets, one of them revoked, in 8 files. Four and a half minutes after `dev up`, when they were next counted, no file had any.
