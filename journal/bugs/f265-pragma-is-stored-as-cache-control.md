# F265: `Pragma: no-cache` was stored as `Cache-Control: no-cache`

- **Found by** a model-run test of the S3 API. f29bcb6 shows it too.
- **Symptom.** After a PUT with `Pragma: no-cache` and no `Cache-Control`, reads returned `Cache-Control: no-cache`.
- **Cause.** `fixPragmaCacheControl` in net/http adds the header while it parses the request.
- **Fix.** The added value is a string constant, and every value that net/http has read is allocated. The gateway learns the constant's address from one sample request at its start,
  and removes a `Cache-Control` with that address before it verifies the signature. A signed header thus cannot be dropped unnoticed: the request would get a 403.
- **Rejected.** `SignedHeaders` does not show whether the client has sent the header. botocore and minio-go sign both headers, but the SDK for JavaScript signs neither, and a presigned URL usually covers neither.
- **Cost.** A request that signs `Cache-Control: no-cache`, but sends only `Pragma`, now gets `SignatureDoesNotMatch`. The fix depends on an undocumented property of net/http, and the tests fail if a Go release changes it in either direction.
- **Limit.** Objects that were stored before the fix keep the header. So do those whose request has passed a proxy that adds it, as one built on net/http does.
- **Tests.** `TestPragmaIsNotStoredAsCacheControl` and two cases of `TestOnlyASentCacheControlIsStoredWhateverIsSigned` failed before.
