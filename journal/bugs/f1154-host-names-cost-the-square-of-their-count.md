# F1154: each map version cost the square of a machine's addresses

- **Found by** a model-run `BenchmarkSite` with 10,032 nodes on one machine, before the release of that code.
- **Symptom.** The start had not ended after 150 s. Unifying host names took 30% of the CPU time of the root's leader.
- **Cause.** Each name of a machine was searched in a list of the others. With a second machine, each node also joined all names, and each join visited all names again.
- **Fix.** A sorted list, one join per machine, and a union-find structure.
- **Test.** `TestMachinesWithManyAddressesCountAsOneHostEach`.
- **Cost.** None.
