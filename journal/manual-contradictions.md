# Contradictions in the manual

A model-run review of the manual of 275d141b listed 14 pairs of statements that contradict each other. Each was checked against the code.

| # | The statements | What is true | Change |
|---|---|---|---|
| 1 | The byte bound holds through a loss of 3% of the nodes; it holds "without faults" | The stronger, by `TestByteBoundHoldsWhenARackLossInterruptsEveryVolume`. The excess that the guarantees name is for a loss of 14% | `performance.md` states the stronger |
| 2 | Encryption costs up to 11% more CPU time; a large GET takes 12% more | They are different runs, and [one case](encryption.md#cost) took 24% | The guide has no figure, and links to the measured one |
| 3 | Deletes and repair work on a full cluster; delete markers get 507, and repair covers 1% of the nodes | Only the space of the metadata refuses a delete marker. Since K20, a full cluster repairs a rack of 3% | Guarantee 12 and the limit say both |
| 4 | A full metadata server returns; it can stall until it is emptied | The stronger, at level 5 (K18). The known issues have the case below that level | None |
| 5 | Listings need no leader; they wait for an election | The stronger, except for ListParts. See below | The limit names ListParts |
| 6 | GET and HEAD take five conditions; `If-Match` is 501 | Objects take them. A listing or a subresource refuses `If-Match` and `If-Unmodified-Since` | `s3.md` says where |
| 7 | A revocation is permanent, and nobody can end `COMPLIANCE`; a restore loses both | At level 5 a restore keeps revocations. A lock is a record of the lost metadata, as a newer object is, and nothing else stores it | The guide to Object Lock names the restore |
| 8 | An unmounted directory gets no data; a new node cannot tell that its disk is missing | Both: a node that has never seen its disk has nothing to compare | Guarantee 11 speaks of the disk of the first start |
| 9 | No conversion moves a data shard; dropping parities on 6 racks does | No merge or split does. The rack tolerance forces the moves of [K34](bugs/k34-dropped-parity-moves-slots.md), which is open | The design says "merge or split" |
| 10 | A conversion waits for a node that is down; lost data chunks raise the cost of a split | It waits if decoding would cost more (`checkSources`). The figure is the planner's cost of not waiting | `codes.md` says so |
| 11 | Overload only slows things down; gateways refuse requests | The queues are bounded. A load that stays above the capacity must be refused or time out, so the stronger is not feasible | The invariant names the queues |
| 12 | Deleted bytes are gone before `gc --wait` succeeds; `--no-pack` does not check that | That flag forbids the copies which erase a packed object | Guarantee 7 names the flag |
| 13 | Two journal files of 32 MiB; a directory of 128 MiB | A file may double when it takes the records of damaged shards from the other | `formats.md` says so |
| 14 | Conversion uses at most 10% of a link; two cases exceed the cap | Control traffic must not wait, and no sender controls when a stalled burst arrives | The README links to the cap and its limits |

**Listings.** On a local cluster of 18 nodes, on busy cores, the tablet's leader was paused and five requests started at once. These are the seconds of three runs:

| ListObjectsV2 | ListObjectVersions | ListMultipartUploads | ListParts | PutObject |
|---|---|---|---|---|
| 0.39, 0.12, 0.05 | 0.43, 0.12, 0.04 | 0.42, 0.02, 0.07 | 0.78, 0.60, 0.73 | 0.55, 0.60, 0.73 |
