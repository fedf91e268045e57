# F125: a volume with only lost rows blocked `wait healthy`

- **Found by** a model-run test of restore.
- **Symptom.** After the backup, an object was deleted and 4 of its nodes were removed. The restored volume's repair stayed blocked, and the procedure waits before it lists the objects to delete.
- **Cause.** The repair was planned for the used slots of `Usage`, which still counted lost rows.
- **Fix.** A volume's state omits lost rows from its block counts, so plans, tolerances and space follow the live rows. A repair without live rows needs no source. The stored counters are unchanged, because a later restore may revive a row.
- **Cost.** Reading the state of such a volume scans its lost rows.
- **Test.** `TestVolumeWithOnlyLostRowsIsRepaired` in `test/crash`.
