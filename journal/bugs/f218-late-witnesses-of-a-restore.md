# F218: a server that had missed a restore ignored late witnesses

- **Found by** a model's analysis of one failure of `TestServersThatMissedARestoreStop` on overloaded cores. That run's log was not kept, so this cause of it is inferred.
- **Symptom.** If no witness answered within 3 s of its start, such a server kept running and waiting for a quorum, instead of exiting with its advice. It served nothing.
- **Cause.** The later polls of the witnesses left an answer of a later restore uncounted, and discarded its record. See [F85](f85-servers-that-missed-a-restore.md).
- **Fix.** They store that record and check the epoch, as the start and the probes do.
- **Cost.** None.
- **Test.** `TestServerThatMissedARestoreStopsAfterLateAnswersOfItsWitnesses`.
