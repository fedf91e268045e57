# F819: a copy of over 20 seconds answered without its encryption headers

- **Found by** a model-run check of a history, `long_copy_reports_no_encryption.py`.
- **Symptom.** The response described an unencrypted object. The data was encrypted.
- **Cause.** The early response set its own list of headers, and the encryption followed the commit.
- **Fix.** One function sets the source version and the encryption of the current attempt, for early and ordinary responses. `x-amz-expiration` depends on the commit's time, so an early response still lacks it.
- **Cost.** None.
- **Test.** `TestLongCopyReportsWhatItsLastAttemptHasStored`.
