# F130: packed objects keep no redundancy (open)

- **Found by** a model-run test of the fixes of waves and repair.
- **Symptom.** In a quarantine, the readable objects of a packed row with an undecodable block regain no redundancy.
- **Cause.** They need a move, and `runPass` skips all moves in a quarantine.
- **Not attempted yet.**
- **Test.** `test/reproductions/packed_objects_keep_no_redundancy.py`, expected to fail.
