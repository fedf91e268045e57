# K29: a key with only `write` can set any retention

Open. A model-run [review](design-review-s3.md#not-fixed) found it, and said that S3 behaves the same. A model-run check against copies of Amazon's user guide and SDK reference shows that to be only partly true. No request was sent to Amazon S3.

| Statement | Result |
|---|---|
| A request's retention replaces the bucket's default, also if it is shorter | So in S3 |
| A retention can last 100 years | That is S3's maximum too |
| The right to store objects suffices | **Not in S3.** Setting a retention there needs the separate permission `s3:PutObjectRetention`, also in the headers of PutObject and CopyObject. A legal hold likewise needs `s3:PutObjectLegalHold`, and a bucket policy can bound the period |

So `write` grants more than `s3:PutObject`, as docs/access.md says. No version loses a protection that it has. A fix is a new right or bucket policies, which is a feature, and was not attempted.
Requiring `manage` instead was rejected: backup clients set retentions, and would have to get the right to change lifecycle rules.

`TestRightToWriteDoesNotAllowRetention` is expected to fail.
