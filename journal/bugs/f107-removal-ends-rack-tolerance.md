# F107: `node remove --dead` ended the rack tolerance of new writes

- **Found by** a model-run test of the fixes of F1 to F6.
- **Symptom.** At 12+3 on racks of 4, 4, 4, 3 and 3 nodes, a dead node of a small rack was removed. New writes then had 4 chunks in a rack, whose loss took 16 of 24 objects.
- **Cause.** The required failure domain follows from the permanent nodes. The fix of [F42](f42-stop-check-counts-full-nodes.md) kept drains from lowering it, and exempted removals so as not to delay a repair. That was a mistake.
- **Fix.** A removal has the same check. `node confirm` has none, because it records where a node really is, and a refusal would keep a false tolerance; see [F155](f155-confirmation-ends-rack-tolerance.md).
- **Cost.** Such a node can be removed only after a replacement has joined, or after a conversion. Its rebuild starts after the repair delay either way.
- **Test.** `TestRemovalOfDeadNodeKeepsRackToleranceOfWrites`.
