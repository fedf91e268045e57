# F765: brief stalls of one node held a repair at the pacer's floor

- **Found by** a model-run test of repair, `brief_stalls_of_one_node_throttle_repair.py`.
- **Symptom.** A node that was stopped for 0.2 s twice a second paced its repair at 1% of the cap, and the whole repair waited for it.
- **Cause.** The pacer took the longest lateness of a timer for a queue that its own work had caused.
- **Fix.** The share falls below a quarter only for a standing queue: a median lateness of 3 ms, or a delay of the link. The limit for clients is unchanged. The script's repair takes 11 s with the stalls and 10 s without.
- **Rejected.** Subtracting the delay that remains at the lowest share: on a crowded core each node would take its neighbours' load for that, and all would raise their rates.
  The kernel's counters of waiting threads: they need a read per thread and interval.
- **Cost.** None was measurable with 20 nodes on one core (`small-machines.sh crowded`, alternating). The split's GET p99 was 0.9 and 2.8 s before, and 1.2 and 1.3 s after, without a refusal.
- **What remains.** `status` does not name a node that a standing queue holds at a low share. Its log does.
- **Test.** `TestOnlyAStandingQueueHoldsARepairAtTheLowestShare`.
