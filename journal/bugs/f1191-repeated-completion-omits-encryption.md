# F1191: a repeated completion omitted its encryption header after the key had moved back

- **Found by** a model-run check of a history under faults.
- **Symptom.** An encrypted upload is completed while its key is on another tablet than its parts. The version is replaced, and the key moves back. A repeated completion got 200 without `x-amz-server-side-encryption`. The data was encrypted.
- **Cause.** A local completion made its receipt from the committed version, and a foreign one from the parts, which do not have the upload's encryption.
- **Fix.** Both make it from the parts and the upload's policy, with one function. At level 5, `PreparationRequest` carries that policy.
- **Cost.** One field in that call.
- **Test.** `TestRanges/EqualAnswers`.
