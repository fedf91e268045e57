# F93: advice ignored an imported model whose rows end earlier

- **Found by** a model-run test of the operator's tools.
- **Symptom.** Two models of 14.6% and 1.9% gave a rate of 1.87% and a merge, because the rows of the worse one ended 93 days earlier.
- **Cause.** The models were added by date, and the window ends at the last day of the sum.
- **Fix.** The rate is also estimated with every model shifted to the earliest last day, and the higher one counts. The shifted estimate has that day's age, so a worse model that is out of date permits no merge.
- **Rejected.** The shifted estimate alone: an old, good model would then dilute a current, bad one, and stop its split.
- **Cost.** A bad model that has left the cohort counts until `cohort import --replace`.
- **Test.** `TestAdviceKeepsProtectionOfEndangeredCohort`, in the two cases whose models end earlier.
