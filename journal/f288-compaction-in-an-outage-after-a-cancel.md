# F288: compaction during a rack outage ends the tolerance of a cancelled split (open)

- **Found by** a model-run test of the fix of [F279](f279-packing-after-a-cancel-is-merged.md), which had concealed it.
- **Symptom.** On 3 racks of 8 nodes at 12+3, objects were written during a split to 6+3, which was cancelled. After a `gc`, one rack stayed down beyond the repair delay, and deletions and a `gc` ran meanwhile.
  After its return the objects were at 12+3, and 11 to 14 of 20 were unreadable without one rack, in 2 of 3 runs.
- **Cause, from reading.** The repair puts the source on two racks. `getProtectedDomain` ignores displaced shards on lost nodes, and `getRestoredDomain` applies only after a restore.
- **No fix was tried,** and there is no test.
- **Untraced.** In two similar outages, `status` reported a failed move with "corrupt" chunks, although none had been corrupted. The objects that were checked afterwards were readable.
