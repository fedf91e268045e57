# F18: `node remove --dead` removed a node that volumes needed

- **Found by** a model-run test of open leads.
- **Symptom.** One holder was stopped, and three more became silent. The command succeeded in the 5 s before those were marked down, and the object was lost although the stopped disk was intact.
- **Cause.** The check read the map, and probed no node.
- **Fix.** A removal and a drain probe all nodes first, as `safe-to-stop` does. They use the resulting map, and count silent nodes as stopped. So a node that has just returned is not removed as dead either.
- **Cost.** One round of probes, and up to four while a node is silent.
- **Test.** `TestDeadNodeIsNotRemovedWhileOtherHoldersAreSilent`.
