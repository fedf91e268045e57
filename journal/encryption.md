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

GCM's tags push sizes over powers of two. An object of 4 KiB takes two blocks until it is packed, one of exactly 1 MiB gets a large row instead of a staged one, and one of 12 MiB a second row of 12 KiB.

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
They decrypted each row on one core. The batches of a row are now decrypted in parallel, which should shorten the wall time and has not been measured.
Decryption runs at 4.0 GB/s within the cache and 2.7 GB/s from memory to memory, so decrypting in place may save some more.

Of the 147 encryption cases of ceph/s3-tests, 130 pass over HTTPS and 1 is skipped. Seven need bucket policies, and two failed on the test's own certificate check.
Four expect a completion to need its SSE-C key, two expect `InvalidPart` from a read of an absent part, and one expects `aws:kms` without a key ID to fail.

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
