# F195: a repair never replaced a target that was up and unreachable

- **Found by** a model's reading of the code. It was not reproduced with separate processes.
- **Symptom.** If the tablet's leader or the sources cannot reach a target, and the root cannot exclude that node, the repair retries it without end, although other nodes could take the slot.
- **Cause.** Only the map's state or a refused write ended an operation, and a broken link is neither.
- **Fix.** After 30 s of link errors the repair begins again without that target, if it can. A builder does not report which link is broken, so one target is then drawn at random.
  Recording a write failure was rejected, because that also aborts the conversions on the node.
- **Cost.** That volume's repair loses its progress, even if the broken link was a source's.
- **Test.** `TestRepairReplacesATargetThatStaysUpAndUnreachable`.
