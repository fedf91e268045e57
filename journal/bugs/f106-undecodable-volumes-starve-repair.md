# F106: undecodable volumes held all repair workers

**Found by** a model-run test of the fix of [F6](f06-undecodable-block.md). A rack was lost, and another node restarted with truncated files. No decodable volume was repaired in 90 s.

**Cause.** The builders bisected every block of the volumes that lacked four shards. Those volumes are the most endangered, so they got the workers first.

**Fix.** A source that fails a repair's read says whether it lacks every block of it, and such a range is not bisected. Volumes with a negative tolerance, and Decode steps, get at most half of a tablet's repair workers.

**Cost.** After a corrupt read the source reads its blocks one by one, up to the first intact one.

**Test.** `TestRepairSkipsMissingRangeWithoutBisectingIt` in `internal/storage`. The limit on workers has no test of its own.
