# Journal

Each file records one design decision: the problem, the options with their measurements, and what failed.
A file describes the code of its time. The manual in [docs/](../docs) describes the present one.

[bugs/](bugs) has the bugs, by ID.

## Codes and data layout

- [The code, its planner and its kernels](code.md)
- [The parity basis](parity-basis.md)
- [Verifying parity without its data](parity-digest.md)
- [A fourth parity for an existing cluster](fourth-parity.md)
- [What a merge checks before it retires parity](merge-verification.md)
- [Where a shard's checksums live](shard-format.md)
- [The layout of small objects](small-objects.md)
- [Small writes: straight to shards, or through a journal](small-writes.md)
- [The journal on flash](flash-journal.md)
- [Superblocks and `restripe format`](superblocks.md)
- [Choosing what to pack and compact](compaction.md)
- [The records of a move](moves.md)
- [What `gc --wait` waits for](collection-index.md)
- [The speed of `gc`](gc-speed.md)
- [Accounting for disk space](disk-space.md)
- [Disks that refuse writes beside free bytes](refused-writes.md)

## Conversion and repair

- [Volume steps](volume-steps.md)
- [Builds as jobs of storage nodes](build-jobs.md)
- [Scheduling builds](build-scheduling.md)
- [How much space a conversion may take](conversion-space.md)
- [Conversions that nobody asked for](unrequested-conversions.md)
- [Fit and release](fit-and-release.md)
- [Keeping the failure domain through moves, restores and upgrades](failure-domain-setting.md)
- [What counts against a cap](cap-accounting.md)
- [One cap for the disks of a host](host-shares.md)
- [The rate of a capped split](wave-rate.md)
- [Ring positions of a few volumes](ring-positions.md)
- [Slow PUTs at the start of a wave or of `gc`](start-stall.md)
- [The speed of the new wave engine](wave-speed.md)
- [Read latency during a wave](wave-latency.md)
- [The duration of the cohort run's split](split-duration.md)
- [The uncapped split and its roofline](split-speed.md)
- [Where the time of an uncapped build goes](disk-timeline.md)
- [The fixed cost of a merge](merge-time.md)
- [The first seconds of a repair and of a split](repair-start.md)
- [Spreading the repair of a rack](repair-spread.md)
- [One scheduler per node](scheduler.md)
- [The disk throttle](disk-throttle.md)
- [Read latency on hard disks](hard-disk-reads.md)

## Retuning

- [Advice: from failure rates to a profile](advice.md)
- [Advice that counts the loss of a rack](rack-loss-advice.md)
- [The conversion window](conversion-window.md)
- [The schedule of periodic scrubs](scrub-schedule.md)
- [One estimate of durations](durations.md)

## Metadata

- [Metadata engine](metadata-engine.md)
- [Cost of reads and commits, and failover without timeouts](tablet-speed.md)
- [Many tablets, large tablets](tablet-scale.md)
- [Messages of many tablets](message-batching.md)
- [Reads while a leader is silent](quorum-reads.md)
- [Handovers for faults, not for load](handovers.md)
- [Recovery of a tablet member with an old or empty disk](tablet-recovery.md)
- [Eight voters, the membership record and the operator's declaration](eight-voters.md)
- [Twelve voters](twelve-voters.md)
- [A fixed recovery quorum](fixed-recovery-quorum.md)
- [No poll before the record](record-before-recovery.md)
- [Refusing the deletions of an obsolete leader](obsolete-leaders.md)
- [Defences against regressed metadata](extent-digest.md)
- [Full metadata servers](full-metadata-servers.md)
- [Metadata at size](metadata-at-size.md)
- [Buckets as key ranges](key-ranges.md)
- [Contents whose keys have moved](foreign-contents.md)
- [Unequal tablets](unequal-tablets.md)
- [Costs that grew with the buckets](bucket-count.md)
- [Restoring metadata without deleting newer data](metadata-backup.md)
- [Restoring a backup that precedes a move](restore-after-moves.md)
- [Cluster time](cluster-time.md)
- [Two machines whose clocks disagree](two-machines.md)
- [Hash slots for ascending keys](hash-slots.md)
- [Commands run on the leader only](commit-batches.md)
- [Confirming reads](read-confirmation.md)
- [Lookups that do not depend on one server](leaderless-lookups.md)

## Control plane and scale

- [Where decisions run, and what the nodes are told](control-plane.md)
- [The control plane at 4,000 nodes](control-plane-scale.md)
- [One budget for control work](control-budget.md)
- [Cost by node count](cost-by-node-count.md)
- [Control traffic, and an overload that sustained itself](crowded-core.md)
- [Status and the tablet count in a large cluster](status-at-size.md)
- [Unknown is not an outage](unknown-status.md)
- [Health beyond redundancy](health.md)
- [Waves on 42 to 1,000 machines](scale-machines.md)
- [The cohort run with the new wave engine](cohort-run.md)
- [The script of the site run](site-run.md)
- [Where the time of the site run goes](time-breakdown.md)
- [Does a split raise read p99?](paired-read-latency.md)
- [A wave of millions of stripes](wave-of-millions.md)
- [The tails of waves and of `gc` at the site](wave-tail.md)
- [Figures at scale of earlier versions](scale-figures.md)

## Requests

- [The transport between nodes](transport.md)
- [Memory held by peers that have stalled](stalled-peers.md)
- [The cost and latency of reads](read-path.md)
- [A shorter read path](read-latency.md)
- [Uploads: rows in flight, stragglers and memory](upload-pipeline.md)
- [Where the CPU of puts and gets goes](throughput.md)
- [Why small puts are slower than in the first release](put-cost.md)
- [A gateway that never recovered from a backlog](gateway-overload.md)
- [A gateway of 4,000 nodes: collections, packets and the queue](collector-headroom.md)
- [The memory of XML documents](xml-memory.md)
- [Server-side copies, and the parts of a completed object](copies.md)
- [Layout of versions, and a bucket's configuration](versions.md)
- [The CPU time of puts and gets outside the tablets](request-cost.md)
- [Where the time of a request goes](request-timing.md)
- [Three suspected regressions of requests](request-regressions.md)

## Customers and operators

- [Where access keys live, and how fast a revocation spreads](access-keys.md)
- [Usage of customers](usage.md)
- [Isolation of customers](isolation.md)
- [Server-side encryption](encryption.md)
- [Import from another store](import.md)
- [Roles, revocation and rotation (K27)](credentials.md)
- [The audit log](audit-log.md)
- [Draining, rebalancing and stopping nodes](node-operations.md)
- [Where the dashboard and the metrics are served](dashboard.md)
- [Input files as people save them](input-files.md)
- [Rolling upgrades](rolling-upgrades.md)

## Layout of the code

- [The components of a tablet's leader](control-components.md)
- [The components of the map, the coordinator and the administrator's client](coordinator-components.md)
- [The packages of the gateway](gateway-layout.md)

## Detailed rules

- [Requests, volumes and failures](detailed-rules-volumes.md)
- [The metadata engine](detailed-rules-metadata.md)
- [Operations](detailed-rules-operations.md)

## Tests, reviews and measurements

- [A simulated year](simulated-year.md)
- [S3 compatibility](s3-compatibility.md)
- [Fault tests on real processes](fault-tests.md)
- [The short test tier](short-tests.md)
- [Fixtures of format level 4](format-fixtures.md)
- [A simulated cluster](simulated-cluster.md)
- [The load generator](load-generator.md)
- [The baseline](baseline.md)
- [Raw figures of the performance page](wave-figures.md)
- [Check of the promises](promise-check.md)
- [Check of the promises with key ranges](key-range-check.md)
- [Review of the bugs that became limits](review-of-limits.md)
- [Leads of possible losses that needed no code](traced-leads.md)
- [Design review of the cluster layer (model-run)](design-review-cluster.md)
- [Design review of the S3 layer (model-run)](design-review-s3.md)
- [Operator trial](operator-trial.md)
- [New user's trial of the shortened manual (model-run)](new-user-trial.md)
- [A deadlock in tests that clone a running disk](deadlock-of-cloned-test-disks.md)
- [The black-box scripts whose set-up no longer applies](black-box-scripts.md)
- [Check of the promises with commit batches, hash slots and encryption](commit-batch-check.md)
- [Final check of the promises](final-promise-check.md)
- [Tests that were eased](eased-tests.md)
- [Contradictions in the manual](manual-contradictions.md)
- [Figures of earlier versions](earlier-performance.md)
