# F31: a copy of a directory took a running node's ID

- **Found by** model-run tests of operators' procedures and of disks.
- **Symptom.** A former host that booted again replaced the migrated node, which then exited with Raft's "tocommit is out of range". A cloned storage node and its original took the ID from each other every 5 s.
- **Cause.** A registration checked only the name. It accepted a known ID at any address.
- **Fix.** Before an address changes, the root probes the recorded one. If another server answers there, the newcomer is refused and exits with 3, so a supervisor does not start it again.
  Otherwise the newcomer waits until the node is down, or has been silent for 10 s. The refused address is never probed, because the failure detector would record its reply. `init` and a restore refuse two servers with one ID too.
- **That was not enough.** The test failed in one run of three: the original exited with the same panic. A replica sends to whichever address last wrote under an ID, so in the 200 ms before its refusal
  the copy acknowledged an entry that the original lacked. A host now takes an ID's messages from one address. It changes that only if the former one refuses connections, or is silent
  while a membership has the new one, or has been silent for 12 s.
- **Rejected.** Waiting only for the state "down" never ends after all addresses have changed: no witness is reachable to confirm it.
- **What remains.** A copy that starts while the original is down is accepted, as an old disk, and the original is refused later. A node that has really moved looks the same.
- **Cost.** A change of address takes up to 13 s longer if the former one drops packets.
- **Tests.** `TestCopiedDirectoryReplacesOnlyAStoppedNode`, `TestCopyOfAMemberTakesPartOnlyAfterTheOriginalHasStopped`.
