# F834: boto3 with Signature Version 2 was told that its key is wrong

- **Found by** a model-run test of clients, `boto3_version_2_fails_for_object_lock.py`.
- **Symptom.** Calls on a retention, a legal hold, attributes or encryption got "check the secret key".
- **Cause.** botocore's list of signed parameters lacks these subresources.
- **Fix.** The error names the parameter and Version 4. The calls stay refused: without the parameter, the signature of PutObjectRetention is that of PutObject, so whoever has a signed upload could lock an object.
- **Cost.** None.
- **Test.** `TestVersion2SignatureWithoutItsSubresourceNamesTheCause`.
