# F1156: on a saturated machine, each new leader repeats the audits that deposed the last (open)

- **Found by** a model-run `gc` with 1,485 node processes on 5 cores, after the fixes of [F1150](f1150-late-probes-overload-the-seeds.md).
- **Symptom.** The bucket's tablet changed its leader every 10 s. About 100 audits failed each time, 689 in all. `gc` had not ended after 150 s. With 66 nodes it takes 8 s.
- **Cause,** inferred from the logs. `gc` seals all open volumes, and the tablet audits over 100 at once. Their 1,500 first contacts wake as many processes, which take the cores from the leader and its voters.
  The next leader has no connections either. On separate machines, only the leader's own handshakes would count.
- **Tried.** With 16 workers for short steps, 26 audits failed and 237 ended, but 5 leaders changed, and `gc` still had not ended after 110 s. It would also slow the start of every wave, so it was not kept.
- **Not tried.** A limit on a process's concurrent first contacts.
- **Test.** None. The case needs 30 GiB.
