# F248: a failed disk blocked every later deferred narrowing

- **Found by** a model-run test of the second fix of [F206](f206-host-change-ends-host-tolerance.md).
- **Symptom.** A disk was added beside a failed one. Later a node moved to another, stopped host, whose nodes then answered again. The policy stayed at 12+3, and the loss of that host took new objects.
- **Cause.** A new name counted as a move, so the failed disk became a silent node of a destination. The one deferred comparison waited until all such nodes answered.
- **Fix.** Only a name that leaves a host is a move. The leader compares whenever one of the silent nodes answers, without those that are still silent.
  A later move brings the nodes of the deferred map up to date, and keeps their earlier addresses.
- **Cost.** One comparison for each edit in which a silent node returns.
- **Test.** `TestFailedDiskDoesNotBlockTheDeferredNarrowing`.
