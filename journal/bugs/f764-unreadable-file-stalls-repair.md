# F764: one file with a slow EIO stalled a repair that did not need it

- **Found by** a model-run test of repair, `unreadable_file_stalls_repair.py`.
- **Symptom.** With 0.5 s for each error, the repair of a lost node took minutes per MiB, although 13 shards were intact.
- **Cause.** A source located the damage of a failed read down to single blocks before it answered.
- **Fix.** It stops at the first [slow error](f763-slow-read-error-is-never-repaired.md), and reports only what it has found until then. The script now makes one failed read.
- **Rejected.** A time limit for the search: on a busy disk it would also end the search for corrupt checksums, which saves bytes.
- **Cost.** A builder that cannot do without that source bisects, and fetches its other inputs once per level.
- **Test.** `TestRepairDoesNotLocateASlowReadError`.
