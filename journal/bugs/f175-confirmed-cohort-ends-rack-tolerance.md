# F175: confirming a new cohort name ended the rack tolerance of writes

- **Found by** a model-run test of F155's fix.
- **Symptom.** `node confirm` of a new cohort name gave those nodes the default profile, which did not survive the loss of a rack.
- **Cause, fix and test** are those of [F176](f176-new-cohort-ends-rack-tolerance.md).
