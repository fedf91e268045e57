# F1462: a wrong file during a change of roles leaves the former certificate valid (open)

- **Found by** a model-run test of the fix of [F1381](f1381-wrong-file-revokes-certificates.md), which has caused it.
- **Symptom.** A host lost its gateway role, restarted with another host's file, and then got its own. Its former certificate still ran a gateway.
- **Cause.** Both changes involve a foreign name, so neither revokes, and the first overwrites the former serial number.
- **Open.** No fix was tried. The record could keep the node's last own certificate. F1381's fix stays, because that mistake needed no change of roles and stopped two nodes.
- **Test.** `test/openbugs/testdata/leads/f1462_*.py`, an expected failure.
