# F831: a maintenance or a long garbage delay kept deleted bytes beyond 30 days

- **Found by** a model-run check of the promises, `maintenance_keeps_deleted_bytes_beyond_30_days.py` and `garbage_delay_keeps_deleted_bytes_beyond_30_days.py`.
- **Symptom.** A deleted packed object was still in a shard file on day 30.5, while `status` was healthy.
- **Causes.** No background pass ran while too few nodes were in service for a volume of the full width. And the 28 days of a dirty row ignored the garbage delay, which passes before the row is dirty and again before its old copy is freed.
- **Fix.** With too few nodes, a pass takes the overdue rows and nothing else. A row is overdue after 28 days less twice the delay.
  The first version also refused a delay of over 14 days, and had no minimum age: see [F1190](f1190-long-garbage-delay-rewrites-rows.md).
- **Tests.** `TestMaintenanceDelaysPackingButNotTheRewriteOfOverdueRows` and `TestGarbageDelayCountsTowardsTheThirtyDays`.
- **Cost.** Such a rewrite can open a volume that is narrower or shares nodes, as one in `gc` does, which later needs a merge or a relocation. Rows with an undecodable block are always overdue, and so move then too.
  A long delay rewrites dirty rows more often.
