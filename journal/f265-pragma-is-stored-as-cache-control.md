# F265: `Pragma: no-cache` is stored as `Cache-Control: no-cache` (open)

- **Found by** a model-run test of the S3 API. f29bcb6 shows it too.
- **Symptom.** After a PUT with `Pragma: no-cache` and no `Cache-Control`, reads return `Cache-Control: no-cache`.
- **Cause.** `fixPragmaCacheControl` in net/http adds the header while it parses the request, and leaves no sign of that.
- **No fix was built.** Dropping the header where it is unsigned would lose it for a client that sends both with a presigned URL.
  An exact fix needs the request's bytes before net/http parses them.
- **Test.** `TestPragmaIsNotStoredAsCacheControl` is expected to fail.
