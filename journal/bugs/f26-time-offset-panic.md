# F26: one conditional DELETE terminated the gateway

**Found by** a model-run test of S3 semantics.

**Symptom.** `x-amz-if-match-last-modified-time: 2020-01-01T00:00:00+24:00` ended the process with a panic. A lifecycle `Date` with such an offset got 500.

**Cause.** `codec.Encode` panics on any error, on the assumption that only a type can be unencodable. A time can be too: `time.Parse`
accepts offsets of 24 hours, which RFC 3339 and the encoder do not. The call ran in a goroutine that net/http does not recover.

**Fix.** The three times that travel from a request to a tablet (delete condition, retention, lifecycle date) are checked with
`codec.CanEncodeTime`, and get a 400 otherwise. The first two are converted to UTC before. That alone is not enough, since `9999-12-31T23:00:00-01:00` then has five digits.
In the encoder's source, times are the only values of these messages that can fail. A call to a tablet also returns an encoding error instead of panicking.
Recovering panics in every goroutine was rejected: it would leave locks and memory grants held.

**Cost.** None.

**Test.** `TestExtremeRequestValuesCauseNoServerError` sends about 450 requests with extreme times, numbers and texts in headers, parameters
and XML elements to a cluster in one process, and accepts no panic and no 500. It found no other.
