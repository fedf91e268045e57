# F1382: new hosts marked the nodes of a divided rack down

- **Found by** a model-run test of the fix of [F1185 to F1187](f1185-renamed-racks-and-reboots.md), which had caused it.
- **Symptom.** One node of each of 6 racks moved into a rack of its own, and a new host joined each of those before `node confirm`. The 6 nodes got a rack conflict, and `status` reported refused reads although all succeeded.
- **Cause.** `findRackRenamings` counts the nodes that were first recorded under the new name against the renaming. The resulting records equal those of a node that has moved into an existing rack.
- **Fix.** A new storage node or metadata server inherits the recorded rack of the nodes whose files have its rack, if they have only one. It is confirmed with them. The joins remain for the other order.
- **Cost.** If the earlier file was a typing error, the new nodes count in that node's rack until their confirmation. A new node's registration visits all nodes once more.
- **Test.** `TestNewHostJoinsADividedRackUnderItsRecordedName`. The script passes.
- **Remainder (open).** If the new host starts first, the records are those of a real move, and the first restarted nodes have a conflict until most of their rack follows. The manual's restart loop then waits. Nothing is lost.
  Joining the racks of every move would avoid that, but one wrong file would then relocate slots of most volumes at once. `test/openbugs/testdata/placement/f1382_*.py` is an expected failure.
