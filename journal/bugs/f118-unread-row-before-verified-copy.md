# F118: a restore preferred an unread, corrupt row to a verified copy

- **Found by** a model-run test of K9's fix, which had caused it.
- **Symptom.** One node had missed the punch of a staged row, and its block was corrupt. The node with the first chunk of the packed copy was dead. The restore kept the staged row, and the GET failed.
- **Cause.** A copy whose header rests on a guessed slot count ranked below any decodable position. But the extent's own row is judged only by its allocated blocks.
- **Fix.** Such a copy ranks below other copies, which have been read too. Against the own row, redundancy decides, as before K9.
- **Cost.** A forged copy that names an extent's secret key and matches its digest can again replace a degraded row.
- **Test.** `TestNarrowCopyWithoutFirstChunkReplacesLessRedundantRow`, which failed before.
