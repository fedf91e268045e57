# F40: a metadata server with a hung disk counted as healthy

- **Found by** a model-run test of the metadata engine, which blocked one server's syncs with strace.
- **Symptom.** After 40 s the server was up, each tablet had 8 current voters, and `safe-to-stop` allowed 3 others to stop. PUTs then hung.
- **Cause.** Only the storage role checked its disk, and Raft heartbeats need no sync.
- **Fix.** A probe fails with a failed disk once the running sync has taken 10 s. An idle host has no sync to hang, so a probe starts one if none has run for 5 s.
  A disk that is low on space stalls syncs too. That node stays up, because its punches free the space, and only reports no recovered replica.
- **Cost.** One sync per 5 s on an idle metadata server. A hang is unnoticed for up to 15 s.
- **Test.** `TestIdleMetadataServerWithHungDiskIsDown`.
