# F1341, F1342: an import dropped headers without a report

**Found by** a model-run test of imports, as leads, and reproduced with a mock.

| Bug | How it showed | Cause | Fix |
|---|---|---|---|
| F1341 | A `null` version kept its former headers, and every later import exited with 0. Only `--verify` noticed | It was overwritten with the same bytes, after its copy but within the second of its date. Its listing did not change | Its headers count only if the `Date` of their response is another second. Otherwise the read is repeated |
| F1342 | `x-amz-website-redirect-location` was dropped, and `--verify` passed | The header was not compared | `--verify` compares it. The cluster serves no websites, so the import still omits it |

**Rejected.** For F1342, refusing the version: the key's later versions would wait for it, and no request to the cluster could resolve that.

**Cost.** Up to 1.5 s for a key that is written during the import.

**Test.** `TestImportKeepsAttributes`.
