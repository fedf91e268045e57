# F835: presigned uploads of the JavaScript SDK got `BadDigest`

- **Found by** a model-run test of clients, `javascript_presigned_upload_is_refused.py`.
- **Cause.** The SDK does not know the body, and signs the CRC32 of zero bytes into the URL. The gateway verified it.
- **Amazon's behaviour** was not tested. localstack/localstack#12169 and ministackorg/ministack#1695 report that it accepts these uploads, and aws/aws-sdk-go-v2#2610 that it ignored a checksum in the query. seaweedfs/seaweedfs#10216 and floci-io/floci#4188 say that it refuses them, the latter without a test.
- **Fix.** Only that value, together with `x-amz-sdk-checksum-algorithm=CRC32` in the query, is ignored. Every other checksum there is still verified.
- **Cost.** That pair cannot restrict a URL to an empty body, and the object gets no checksum.
- **Test.** `TestOnlyThePlaceholderChecksumInAQueryIsIgnored`.
