# Where access keys live, and how fast a revocation spreads

## Problem

The only key was a field of the cluster map's configuration. Every change would have sent all keys to every subscriber of the map,
and any node's certificate could fetch it. A provider has thousands of customers.

## Options

Only the last was built; the others were rejected on paper.

| Option | Why not, or why |
|---|---|
| Keys in the map | Secrets reach processes that do not need them, and each new key resends all others |
| Fetch each key on first use, with a time to live | The root's load is active keys times gateways per time to live, and a first use waits for the root |
| Each gateway holds all keys and polls for rows newer than its version | One small read per gateway per second. A revoked key stays as a row, so that the poll sees it |

An unknown key, or a missing right, makes the gateway poll at once. Such polls are batched, so a flood of wrong keys costs the root one call
in flight per gateway.

A gateway that cannot reach the root must choose between availability and a bound on revocation. Serving from the cache forever gives no bound, and
failing after 2 seconds would turn each failover of the root into an S3 outage. The limit is 1 minute.

Ownership is not part of a key. Checking it by bucket name before the operation would race with deleting and recreating the name, so
the object layer checks the owner in the record whose bucket ID it then sends to the tablets.

## Measured

21 local nodes on 3 shared cores, 3 gateways, HTTPS, 3,000 keys:

| Figure | Value |
|---|---|
| From the return of `key revoke` until the last gateway refuses the key, 15 runs | 0.16 to 1.00 s, median 0.40 s |
| `key list` | 0.1 s |
| Formatting one access log line (`BenchmarkLogRequest`) | 2.4 µs |
| Size of a line | about 350 bytes |

## Found on the way

Pebble creates its directory with mode 0755. With a node directory that an operator had created, such as a mount point, every local user
could read the secret keys. The server now creates that directory itself. The documented `restripe init > s3-keys.env` had the same
effect under the usual umask, so the command now restricts its output file.

## Prefixes, expiry and finer rights

A `read,write` key could not remove restic's lock, `delete` also destroyed versions, and no key could be imported or limited to a prefix or a time.

| Question | Options | Choice |
|---|---|---|
| Where the prefix is | One prefix per key is simple, but cannot say "delete only in `locks/`" | Per grant. The longest match decides, as a bucket's grant already overrode that of `*` |
| A listing that reaches beyond the prefix | Filtering its entries would make a sync take the hidden keys for absent, and leak them through continuation tokens | Refuse, unless every key with the listing's prefix is readable |
| Existing keys | A migration must also run after each restore of an old backup. Inverted bits, as in "may not delete versions", would make every later check harder to read | Grants have a new field number. Decoding the old one adds the rights that it implied |
| `--rights read,write,delete` on a new key | Implying the new rights would keep the unsafe meaning under the obvious name | It no longer deletes versions. The default of `key create` is unchanged |

Each change of a key made every gateway's next poll decode all keys. A log of the last 1,024 changes now names the records to send.

## An independent test

A model that had written none of this code read it, and then sent 2,652 requests through boto3 to a local cluster, with Signature Versions 4 and 2.

| Caller | Tried | Requests |
|---|---|---|
| A key with all rights on `team/`, and none on `team/private/` | Every object operation, with and without a version ID, on 9 keys beside or inside that prefix and on another bucket; each as the source of a copy and of a part, and in DeleteObjects; their upload IDs, open and completed, on a key of its own; four listings with 7 prefixes; every change of the bucket; URLs and forms | 1,612 |
| The same key | Listings that continue from a marker outside the prefix | 48 |
| The same key | Paths and copy sources with `..`, escapes and repeated slashes; repeated parameters | 32 |
| The holder of a URL or form | Another key, method, subresource, version, copy source or file name | 32 |
| Another customer; an expired key; a suspended customer | All of these operations on one key and its bucket. For the last two also URLs and forms from before, and ListBuckets; for the last a new key and a new bucket | 300; 313; 315 |

Each was refused or named nothing that exists, no listing left its prefix, and the versions, tags, locks and parts were unchanged afterwards.
Reading the code found two faults that these requests had not tried, both in the holder's changes to a Version 2 signature: [F620](bugs/f620-version-2-request-was-replayable.md) and [F621](bugs/f621-version-2-url-lost-its-version.md).
