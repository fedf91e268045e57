#!/usr/bin/env python3
"""Every upload to a presigned URL of the AWS SDK for JavaScript, with its default settings, gets 400 BadDigest.

Promise: presigned URLs work. The manual names no setting that this SDK needs.
Trigger: getSignedUrl(client, new PutObjectCommand({Bucket, Key})), or the same with UploadPartCommand. The SDK (seen with
@aws-sdk/client-s3 3.1204.0; since 3.729.0) does not know the body, and adds the CRC32 of an empty one to the query:
`x-amz-checksum-crc32=AAAAAA==&x-amz-sdk-checksum-algorithm=CRC32`. This script builds the same URL.
What happens: a PUT of any body that is not empty gets 400 BadDigest.
Amazon S3 was not tested. The maintainers of LocalStack report that it ignores the parameter (localstack/localstack#12169);
those of SeaweedFS say that it does not (seaweedfs/seaweedfs#10216). If the refusal is intended, the manual should name
the client's setting, requestChecksumCalculation: "WHEN_REQUIRED".
Cause: internal/gateway/s3/exchange/query.go, MergeQueryHeaders turns the parameter into a header, and
payload/reader.go, NewReader verifies it.
Control: the URL lacks the two parameters, as with that setting.
"""
from access_common import *


def presign_put(client, path, extra_query):
    timestamp = datetime.datetime.now(datetime.timezone.utc).strftime("%Y%m%dT%H%M%SZ")
    scope = f"{timestamp[:8]}/us-east-1/s3/aws4_request"
    parameters = {"X-Amz-Algorithm": "AWS4-HMAC-SHA256", "X-Amz-Content-Sha256": "UNSIGNED-PAYLOAD", "X-Amz-Credential": f"{client.access_key}/{scope}",
                  "X-Amz-Date": timestamp, "X-Amz-Expires": "900", "X-Amz-SignedHeaders": "host", **extra_query}
    query = urllib.parse.urlencode(sorted(parameters.items()), quote_via=urllib.parse.quote)
    canonical_request = "\n".join(["PUT", path, query, f"host:{client.host}", "", "host", "UNSIGNED-PAYLOAD"])
    digest = f"AWS4{client.secret_key}".encode()
    for part in [*scope.split("/"), f"AWS4-HMAC-SHA256\n{timestamp}\n{scope}\n{hashlib.sha256(canonical_request.encode()).hexdigest()}"]:
        digest = hmac.digest(digest, part.encode(), "sha256")
    return f"{path}?{query}&X-Amz-Signature={digest.hex()}"


enter_sandbox()
cluster = start_small_cluster()
client = create_key(cluster, "acme")
require_status(client.send("PUT", "/uploads"), 200)
upload_id = re.search(rb"<UploadId>(\w+)", require_status(client.send("POST", "/uploads/large", query={"uploads": ""}), 200).body)[1].decode()
checksum_query = {} if IS_CONTROL else {"x-amz-checksum-crc32": "AAAAAA==", "x-amz-sdk-checksum-algorithm": "CRC32"}

statuses = {}
for operation, path, query in ("PutObject", "/uploads/small", {}), ("UploadPart", "/uploads/large", {"partNumber": "1", "uploadId": upload_id}):
    with contextlib.closing(http.client.HTTPConnection(client.host, timeout=40)) as connection:
        connection.request("PUT", presign_put(client, path, {"x-id": operation, **query, **checksum_query}), b"hello")
        statuses[operation] = connection.getresponse().status
finish(set(statuses.values()) == {200}, f"statuses of the presigned uploads: {statuses}")
