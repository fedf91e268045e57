# Fixtures of format level 4

What a release has stored must open in every later one. The fixtures of the first three releases hold only plain objects, and level 4 adds many formats.

| Format that is new or changed | Stored in | An unknown number is refused in |
|---|---|---|
| Tablet store 4, with batched log entries | Both clusters | `tablet`, `tablet/kv` |
| Records 4 | Both clusters, and `test/schema` | `coordinator/mapstore` |
| Key ranges, hash slots, foreign contents | `cluster-v4` | As records |
| Customers, key rights, usage, audit log, wave history | `cluster-v4` | As records |
| Superblocks, journals on flash, write intents | `cluster-v4`, whose nodes with flash were killed | `TestUnknownFormatsAreRefused` |
| `identity.json` 2, `protection.json`, `root-lineage.json` 3 | Both clusters | `TestUnknownFormatsAreRefused` |
| Credentials with roles, revocations | `cluster-v4` | They are X.509, and have no number |
| Master keys, key ring, sealed secrets | `cluster-v4`, and a golden file of `keyring` | `TestUnknownFormatsAreRefused`, for `master.key` |
| SSE-S3, SSE-KMS and SSE-C objects and parts | `cluster-v4` | `datakey` |
| Backup with all these records | `cluster-v4` | `TestUnknownFormatsAreRefused` |
| A paused wave | Both clusters | As records |
| Fourth parity, 9 voters, conversion window | `fourth-parity-v4` | As records |
| Calls between nodes | `test/schema` | `rpc`, `tablet/transport` |

## Options

| Option | Result |
|---|---|
| Replace the cluster ID in the stored files, as the earlier fixtures do | It rewrites superblocks and checksummed state files with the code under test, and leaves credentials out |
| **Store the test-only credentials** | The files open unchanged, and certificates do not expire. Concurrent clusters of one fixture trust each other, so the stored addresses are on a host where no test listens |
| Catch every transient record in a stored cluster | Transfer batches and outboxes exist for milliseconds |
| **Compare CBOR structure** | `test/schema` type-checks every table and call in 2 s, and ignores Go names |

The comparison found no change of an encoding by the split of the packages. Against the third release it found 4 fields that are no longer decoded as such. All were intended, and are listed in the test.

## Limits

The comparison sees no change of meaning, of a key's layout or of a custom encoding. No stored cluster holds `generated.json`, and only level 5 has [transfers in progress](bugs/l72-fixture-with-transfers.md).
The root deletes activity after 100 days, and then only the structure of that record is checked.
