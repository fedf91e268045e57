# F195: a repair never replaced a target that was up and unreachable

- **Found by** a model's reading of the code. A model-run test then showed it with a lost rack and one isolated node, as a regression of the limit for exclusions.
- **Symptom.** If the tablet's leader or the sources cannot reach a target, and the root cannot exclude that node, the repair retries it without end, although other nodes could take the slot.
- **Cause.** Only the map's state or a refused write ended an operation, and a broken link is neither.
- **Fix.** After 30 s of link errors the repair begins again without that target, if it can. A builder does not report which link is broken, so one target is then drawn at random.
  Recording a write failure was rejected, because that also aborts the conversions on the node.
- **That alone was too slow.** Each builder first waits 30 s for the target, so 0 of 80 objects were repaired after 80 s. The leader now also asks each target, after 3 s and then every 20 s,
  whether it reaches most sources, and replaces it at once if not. That whole test then takes 37 s.
- **Cost.** A check is one call and one echo of 16 KiB. That volume's repair loses its progress, even if the broken link was a source's.
- **Tests.** `TestRepairReplacesATargetThatStaysUpAndUnreachable`, `TestTargetIsIsolatedOnlyIfItCannotReachMostSources` and `TestRepairReportsATargetThatCannotReachItsSources`.
