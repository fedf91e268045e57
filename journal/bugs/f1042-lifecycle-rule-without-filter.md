# F1042: a lifecycle rule without a filter expired every object

- **Found by** a model-run review.
- **Symptom.** A rule with neither `Filter` nor `Prefix` was accepted, and selected the whole bucket. S3 answers `MalformedXML` (aws/aws-sdk-js#2530, boto/boto3#2660), so a forgotten filter does no harm there.
- **Cause.** `getFilter` treats an absent `Prefix` as an empty one, and the validation never asked for either.
- **Fix.** Such a rule gets `MalformedXML`. Stored ones keep their meaning.
- **Cost.** A client that reads such a stored rule and writes it back must add `<Filter/>`.
- **Test.** `TestInvalidLifecycleRulesAreRefused`.
