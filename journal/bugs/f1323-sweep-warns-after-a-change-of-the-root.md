# F1323: a change of the root's members made running sweeps warn of an obsolete leader

- **Found by** a model-run check, as misleading warnings about lineages and sweeps.
- **Cause,** from the code. A sweep carries the root's lineage of its start. A change of the members extends that, so the nodes and tablets refuse the sweep as they would a second root. `status` and the log reported that until the next sweep of each node.
- **Fix.** After a failure, the root reads its lineage again. If that has changed, the failure is not recorded, and the node stays due.
- **Test.** `TestSweepUnderASupersededLineageReportsNoFailure`. Six additions of metadata servers to a cluster of 18 storage nodes did not show the warnings, because its sweeps are short.
- **Not changed.** A warning about packing stays until the tablet's next pass, for up to a minute after its cause has gone. The same run showed none.
- **Cost.** One read per batch that has failed.
