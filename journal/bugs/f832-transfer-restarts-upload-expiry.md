# F832: a transfer restarted the expiry of an upload

- **Found by** a model-run test of key ranges, `transfer_restarts_upload_expiry.py`.
- **Symptom.** An idle upload whose key had moved stayed for up to twice `--upload-expiry`, and its parts were billed.
- **Cause.** The new owner cannot see the parts, so the transfer recorded its own time as the upload's last activity.
- **Fix.** It records the time of the newest part. An upload with a part of the last 10 s counts as active now, and its parts are no condition of the transaction, so a busy client cannot starve the transfer.
- **Test.** `TestTransferKeepsTheExpiryOfAnUpload`.
- **Cost.** The first transfer of an upload reads its parts, up to 10,000.
