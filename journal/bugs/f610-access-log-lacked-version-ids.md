# F610: the access log lacked the version ID of every PUT and plain GET

The gateway stores `x-amz-version-id` in lower case, and the log read it with `Header.Get`, which looks for the canonical form. Only a `versionId` in the query was logged,
and that was the only case that the test had. A trial with the AWS CLI found it. The call now keeps the ID itself. The field had not been released.
