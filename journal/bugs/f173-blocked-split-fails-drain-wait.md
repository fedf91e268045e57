# F173: a blocked split failed the wait for a drain

- **Found by** a model-run test of drains.
- **Symptom.** Beside a split that lacked space, another node's restart made `node drain --wait` fail as blocked. The drain then finished.
- **Cause.** A volume has one next step, and among its waits a blocked one wins. Every backlog took that step's verdict.
- **Fix.** While a conversion cannot begin, or its lease is refused, the backlogs of drain, repair and scrub use the step that the volume would have without it.
- **Cost.** A second decision for each such volume.
- **Test.** `TestBlockedConversionBlocksNoOtherBacklog` in `controller`.
