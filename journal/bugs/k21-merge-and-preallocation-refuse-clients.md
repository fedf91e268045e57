# K21: merges and preallocation on XFS gave clients 507

- **Found by** model-run tests of full disks.
- **Symptom.** A `separate` merge took the last space of clients until its first retirements. An XFS disk of 1 GiB refused writes after 560 MiB, with 349 MiB preallocated.
- **Cause.** Any number of merges could lease a node down to their limit, and the clients' space lies above it. XFS keeps speculative preallocation for minutes.
- **Fix.** A node counts new parity against the merges' quarter of the reserve until a shard of that volume is deleted, and postpones further volumes that would take the clients' space.
  Once preallocation exceeds the free space, it truncates those files to their own size. The same disk now takes 888 MiB.
- **Cost.** Merges on nearly full nodes run fewer volumes at once. One volume whose new parity on a node exceeds a quarter of the reserve can still take the difference from clients; with the default reserve, none does.
- **Test.** `TestMergesLeaveClientsTheirSpaceOnNearlyFullNode`, `TestPreallocationIsReleasedWhenSpaceIsShort`.

**Held retirements.** The count at first ended after 10 minutes or a restart, so a maintenance or a pause let new parity take the clients' space. It now has no timeout, and a node that starts derives it from
its file names: parity whose slots older parity covers. A held volume therefore postpones the other merges of a nearly full node until it retires.
See `TestMergesLeaveClientsTheirSpaceWhileRetirementsAreHeld` and `TestHeldMergeLeavesClientsTheirSpaceAfterARestart`.
