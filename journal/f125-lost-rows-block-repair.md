# F125: a volume with only lost rows blocks `wait healthy` (open)

- **Found by** a model-run test of restore.
- **Symptom.** After the backup, an object was deleted and 4 of its nodes were removed. The restored volume's repair stays blocked, and the procedure waits before it lists the objects to delete.
- **Probable cause.** The repair is planned for the used slots of `Usage`, which still counts lost rows.
- **Not attempted yet.**
- **Test.** `test/reproductions/lost_rows_block_wait_healthy.py`, expected to fail.
