# K10: a new leader forgot the failure of `gc`

- **Found by** a model-run review, and reproduced by a model-run test of open leads.
- **Symptom.** `gc --wait` exited with 0 while deleted bytes remained.
- **Cause.** The end of the request was stored, and its failure was not.
- **Fix.** One transaction stores both.
- **Cost.** None.
- **Test.** `TestNewLeaderReportsFailureOfCollection`.
