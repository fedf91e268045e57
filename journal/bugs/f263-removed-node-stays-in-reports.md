# F263: the last reply of a removed node stayed in the reports

- **Found by** a model-run test of the node commands.
- **Symptom.** A node lost its storage role, and was drained and removed while it still had shard files. `gc --wait` then failed, and `status` warned about a node without a name, until the root's leader changed.
- **Cause.** A removed node is not probed, so its observation never becomes down. The reports of disks, clocks and certificates read all observations.
- **Fix.** All three use `selectAnsweringNodes`, which requires a node that is in the map and not replaced.
- **Test.** `TestReportOmitsTheLastReplyOfRemovedNodes` fails without that condition.
