# K29: a key with only `write` can set any retention

Open. A model-run [review](../design-review-s3.md#not-fixed) found it, and said that S3 behaves the same. A model-run check against copies of Amazon's user guide and SDK reference shows that to be only partly true. No request was sent to Amazon S3.

| Statement | Result |
|---|---|
| A request's retention replaces the bucket's default, also if it is shorter | So in S3 |
| A retention can last 100 years | That is S3's maximum too |
| The right to store objects suffices | **Not in S3.** Setting a retention there needs the separate permission `s3:PutObjectRetention`, also in the headers of PutObject and CopyObject. A legal hold likewise needs `s3:PutObjectLegalHold`, and a bucket policy can bound the period |

So `write` grants more than `s3:PutObject`, as docs/access.md says. No version loses a protection that it has. A fix is a new right or bucket policies, which is a feature, and was not attempted.
Requiring `manage` instead was rejected: backup clients set retentions, and would have to get the right to change lifecycle rules.

`TestRightToWriteDoesNotAllowRetention` is expected to fail.

A second model-run check of copies of the user guide looked for a fix with the existing rights, and found none:

| Change | Why not |
|---|---|
| Refuse or extend a period below the default | The guide says that a request's retention overrides the default, so either would be a wrong answer |
| Lower the maximum | The guide allows 100 years. Its only way to set a minimum or a maximum is a bucket policy on `s3:object-lock-remaining-retention-days` |
| Require `bypass-governance` | Every client that sets a retention could then remove versions under `GOVERNANCE` |
| Require `manage` only for a period other than the default | Backup clients send dates of their own, so existing keys would get 403, and need the right to change lifecycle rules |

## Fix

The right `set-retention` now covers the lock headers, PutObjectRetention, setting a legal hold and a bucket's default retention. A legal hold and a default
lock data for as long as a retention does, so a right for the headers alone would have left the gap open. See [the design](../access-keys.md#prefixes-expiry-and-finer-rights).
