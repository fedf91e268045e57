# F1191: a repeated completion omits its encryption header after the key has moved back (open)

- **Found by** a model-run check of a history under faults. `f1191_repeated_completion_omits_encryption.py` is its expected failure.
- **Symptom.** An encrypted upload is completed while its key is on another tablet than its parts. The version is replaced, and the key moves back. A repeated completion gets 200 without `x-amz-server-side-encryption`. The data is encrypted.
- **Cause.** `prepareCompletion` makes the receipt on the home, which does not have the upload's encryption. The gateway adds it from the version, but only on the foreign path. `repeatLocalCompletion` returns the receipt as it is.
- **Why it is open.** After the replacement no record has the policy, and no call carries it to the home. The fix needs a field in `PreparationRequest`, and so a format level. The receipt already has the field.
