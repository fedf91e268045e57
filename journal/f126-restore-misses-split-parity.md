# F126: a node that is down in a restore costs the rack tolerance of a later split (open)

- **Found by** a model-run test of F88's fix.
- **Symptom.** In F88's case with one node down, 2 or 3 of 24 objects were unreadable without one rack, in 2 of 3 runs. `status` warned.
- **Probable cause.** The restore does not list that node's 6+3 parity, and nothing rebuilds retiring parity.
- **Not attempted yet.**
- **Test.** `test/reproductions/restore_with_missing_node_drops_split_parity.py`, expected to fail.
