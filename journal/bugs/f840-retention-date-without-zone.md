# F840: a retention date without a time zone got 400

- **Found by** a model-run test of dates, `retention_date_needs_time_zone.py`.
- **Cause.** All times needed a zone. versity/versitygw#855 reports from a test against Amazon that S3 reads such a date as UTC. Amazon was not tested here.
- **Fix.** A retention date without a zone is UTC, in the document and in the header. Other times still need one.
- **Cost.** None.
- **Test.** `TestRetentionDateWithoutTimeZoneIsUTC`.
