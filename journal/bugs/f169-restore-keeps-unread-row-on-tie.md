# F169: a restore preferred an unread row to a verified copy of equal tolerance

- **Found by** a model-run test of the operator's tools.
- **Symptom.** With two new disks and an old one whose staged block was corrupt, the restore kept the staged row, and the release deleted the packed copy.
- **Cause.** The tolerance of an extent's own row came from its allocated blocks.
- **Fix.** The nodes verify all blocks of every allocated row that has a copy, and only intact files count; see F144.
- **Cost.** Those rows are read once, on their nodes.
- **Test.** `TestCorruptBlockLowersTheToleranceOfACopiedRow`.
