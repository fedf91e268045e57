# F776, F1040: two requests had the same signature

- **Found by** a model-run test of presigned URLs (F776), and by reading each field of both strings to sign (F1040).
- **Symptoms.**
  - F776: an application signed a Version 2 URL with a user's file name, which had line breaks. The user moved the real expiry and path into `content-type`, and read another object after the expiry.
  - F1040: Version 2 signed only the first `Content-Type`, but all were stored, so a URL for `image/png` stored `image/png,text/html`. In both versions the headers `a` and `b` have the signature of `a,b`, and some handlers read only the first: a copy from `own,file` read `own`.
- **Cause.** Line breaks were refused only in `x-amz-*` parameters. A header's signed value and its effective value were computed separately.
- **Fix.** Every signed parameter with a line break is refused. Version 2 signs all values of a header, and the handlers see one joined value. The slash that boto3 adds to a bucket's path is no longer accepted after `bucket%2Fkey`.
- **The argument.** Without line breaks, the first four lines are fixed, those that begin with `x-amz-` are headers, and the last is the resource. Its path is escaped, and F621 separates its parameters.
  Version 4 escapes the path and query, and names its headers. A form's policy is base64 of JSON, which no HTTP method begins.
- **Limit.** If an application signs a user's text that contains `&versionId=V`, or a metadata value with a line break and another header, the string to sign is that of a valid, different request on the same object. No server can tell these apart, so the manual says to use Version 4 there.
- **Cost.** Two `x-amz-tagging` headers are now joined with a comma, as their signature is, and no longer with `&`.
- **Tests.** `TestVersion2LineBreakCannotMoveThePathOrExpiry`, `TestRepeatedHeaderHasOnlyTheEffectThatWasSigned`.
