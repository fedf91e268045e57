# F1382: new hosts mark the nodes of a divided rack down

- **Found by** a model-run test of the fix of [F1185 to F1187](f1185-renamed-racks-and-reboots.md), which has caused it.
- **Symptom.** One node of each of 6 racks moved into a rack of its own, and a new host joined each of those before `node confirm`. The 6 nodes got a rack conflict, and `status` reported refused reads although all succeeded.
- **Cause.** `findRackRenamings` counts the nodes that were first recorded under the new name against the renaming. The resulting records equal those of a node that has moved into an existing rack.
- **Open.** No fix was tried. The earlier fix stays, because F1185 and F1187 refused requests, and this bug loses nothing.
- **Test.** `test/openbugs/testdata/placement/f1382_new_hosts_mark_a_divided_rack_down.py`, an expected failure.
  The same review found `TestConfirmationIncludesTheWholeRenamedRack` weaker: it has dropped one layout, and does not run at level 5.
