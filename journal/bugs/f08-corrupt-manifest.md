# F8: a metadata database that opens with a gap

## How it showed

A model-run test of the metadata engine flipped one bit in the last record of one server's `MANIFEST`. The server started, later led, answered 404 for
acknowledged objects, and its audits punched them. Another test removed `marker.manifest.*`, and the tablet stayed blocked under that leader.

## Cause

Recovery is safe for a disk that holds any prefix of its writes. Pebble takes an invalid manifest record for the end of the file, deletes the tables that it then
has no record of, and replays the newest log on top. Without the marker it creates a new database, and replays the log too. The replica keeps its term and applied index, and lacks older data.
The new test found a third way: an unflushed older log that is missing, or cut at the end of a record, is skipped without an error.

## Fix

`checksumFS` stores the length and CRC of the manifest after each sync, and of a log when it is closed. `verifyFiles` checks them before `pebble.Open`, and refuses
data files without a marker. Bytes past the recorded length are a torn tail. The directory is never wiped, since a false positive on four servers would lose a tablet.

| Option | Verdict |
|---|---|
| Refuse every invalid manifest record | A power loss could stop all servers. It applies only to a manifest without a checksum file, as at the upgrade |
| A counter key | The newest log restores its latest value |
| A one-sector file, rewritten in place | It can itself be torn or corrupt. The values are the name of an empty file instead, which a rename replaces atomically |
| Verify every log that has a checksum | The first design. An earlier version deletes logs before it reads the format number, so one attempted downgrade would have made the directory look corrupt. Only logs that the manifest still needs are verified |
| Compare the byte counter with the records of a snapshot | Not built. It finds a gap only after the replica has led |

## Cost

One rename and one directory sync per flush, compaction or ingestion, one empty file per log, and a second read of the unflushed logs at the start. The store has format 3.
A gap that an earlier version has already accepted is not detected.

## Tests

`TestDamagedFileNeverOpensWithAGap` removes, truncates and corrupts every file of a database with tables and three unflushed logs.
`TestPowerLossAtAnyOperationOpensWithAllSyncedKeys` and `TestTornTailOpens` cover the other direction.
