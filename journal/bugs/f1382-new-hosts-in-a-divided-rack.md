# F1382: new hosts marked the nodes of a divided rack down (open)

- **Found by** a model-run test of the fix of [F1185 to F1187](f1185-renamed-racks-and-reboots.md), which had caused it.
- **Symptom.** One node of each of 6 racks moved into a rack of its own, and a new host joined each of those before `node confirm`. The 6 nodes got a rack conflict, and `status` reported refused reads although all succeeded.
- **Cause.** `findRackRenamings` counts the nodes that were first recorded under the new name against the renaming. The resulting records equal those of a node that has moved into an existing rack.
- **Attempt.** A new node inherited the recorded rack of the nodes whose files had its rack (43aa8b0d). That [lost data](f1591-f1595-inherited-racks.md), and was reverted.
- **The other order.** If the new host starts first, the first restarted nodes have a conflict until most of their rack follows. The manual's restart loop then waits.
- **Why it stays.** Nothing is lost. Joining the racks of every move would avoid it, but one wrong file would then relocate slots of most volumes at once. `test/openbugs/testdata/placement/f1382_*.py` is an expected failure.
