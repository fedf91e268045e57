# F806: after a restore, unreadable bytes counted as redundant

- **Found by** a model-run test of restores: `restore_counts_unreadable_bytes_as_redundant.py`.
- **Symptom.** `status` reported an outage, but listed all bytes at tolerance 3, and `restripe_unreadable_bytes` was 0.
- **Cause.** Lost rows only lowered the minimum. Their bytes stayed in their volume's tolerance.
- **Fix.** The scan of the lost rows also sums their data chunks, and the summary counts those like undecodable blocks.
- **Cost.** The figure includes the rows' padding and the deleted members of a packed row, up to the volume's logical bytes.
- **Tests.** `TestRestoreKeepsNewerData`, and `TestRestoreFindsMovedObjects`, which had expected the wrong figure.
