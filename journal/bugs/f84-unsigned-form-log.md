# F84: an unsigned form POST set `bucket` in the access log

**Found by** a model-run test of access guards.

**Symptom.** A request with status 403 and no customer was logged under a bucket of its choice.

**Cause.** A form's address is parsed before its signature has arrived, and the log took the bucket in any case.

**Fix.** The bucket is logged under the same condition as the customer: a valid signature.

**Cost.** None.

**Test.** `TestUnsignedFormLogsNoBucket`.
