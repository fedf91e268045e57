# F1156: on a saturated machine, each new leader repeats the audits that deposed the last (open)

- **Found by** a model-run `gc` with 1,485 node processes on 5 cores, after the fixes of [F1150](f1150-late-probes-overload-the-seeds.md).
- **Symptom.** The bucket's tablet changed its leader every 10 s. About 100 audits failed each time, 689 in all. `gc` had not ended after 150 s. With 66 nodes it takes 8 s.
- **Cause,** inferred from the logs. `gc` seals all open volumes, and the tablet audits over 100 at once. Their 1,500 first contacts wake as many processes, which take the cores from the leader and its voters.
  The next leader has no connections either. On separate machines, only the leader's own handshakes would count.
- **Tried.** With 16 workers for short steps, 26 audits failed and 237 ended, but 5 leaders changed, and `gc` still had not ended after 110 s. It would also slow the start of every wave, so it was not kept.
- **Also tried.** 330 storage nodes on one core show it in 4 GiB. Idle, they take half of that core. In 100 s of `gc` there were 42 changes of leaders, 12 of them in the root, which runs no audit, and the storage nodes took 60% of the core.
  With at most 4 concurrent first contacts per process there were 23 changes, but `gc` did not end either, and 267 steps failed instead of 74. It was not kept.
- **Traced** with a build that logs each cause, in one run of that script. It had 26 changes of leaders in 100 s, no handover, and no leader that missed its quorum. Followers gave up a leader 498 times after 6 silent ticks, and 77 times after an unanswered call.
  All 12 metadata servers were runnable in most samples, beside up to 239 storage nodes, and the busiest server got 0.04 to 0.31 s of the core in 5 s. So a starved leader looks paused, and its followers do not stretch their timeouts as much.
- **Also tried.** Nice 10 for the scheduling groups of the storage nodes. The metadata servers together still got under half of the core, and there were 67 changes.
- **Not tried.** An election timeout that grows with recent elections. It would delay the failover after repeated faults. The 14 elections of the [site's run](../time-breakdown.md) are not traced.
- **Test.** `f1156_collection_on_one_core.py` in `test/openbugs` is expected to fail. On three cores, its `gc` ends after 42 s.
