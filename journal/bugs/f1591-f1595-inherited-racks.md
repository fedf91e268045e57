# F1591, F1595: a new node inherited a rack from another node's wrong file

- **Found by** a model-run test of the fix of [F1382](f1382-new-hosts-in-a-divided-rack.md), which had caused both.

| ID | Symptom |
|---|---|
| F1591 | One file of r0 said r5 by mistake. The hosts of the real r5 were recorded in r0, and their confirmation also confirmed the mistake. The loss of r0 made objects unreadable |
| F1595 | The files of r0 and r1 had exchanged their names. A new host of r1 was recorded in r0, and the loss of r1 made objects unreadable |

- **Cause.** `newFirstRecord` trusted the unconfirmed files of other nodes more than the new node's own.
- **Fix.** It is reverted. A new node is recorded in the rack of its file.
- **Cost.** F1382 is open again in both orders.
- **Test.** `TestNewHostInheritsNoRackFromWrongFiles`.
