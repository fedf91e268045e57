#!/usr/bin/env python3
"""A repeated CompleteMultipartUpload of a key that has moved gets NoSuchUpload before its data is freed.

Promise: repeating a successful completion succeeds until its data is freed, which is the garbage delay after its
version is replaced or deleted.
Trigger: no fault. The key moves to another tablet between CreateMultipartUpload and the completion. Another write
replaces the version, or in a versioned bucket 300 versions follow it, and the client repeats the completion.
What happens: 404 NoSuchUpload for a write that has taken effect, at once with --garbage-delay 1h, and in the versioned
bucket although the version is still readable.
Cause: internal/metadata/foreignupload.go, findCompletedUpload, finds the home of the receipt only through a version
that still exists, and is among the newest maxSearchedVersionCount (256).
Control: the keys do not move.
"""
from history_common import *

enter_sandbox()
cluster = start_small_cluster("--garbage-delay", "1h")
client, statuses = cluster.create_client(), {}
for bucket, write_count in ("unversioned", 1), ("versioned", 300):
    path = f"/{bucket}/z"
    require_status(client.send("PUT", f"/{bucket}"), 200)
    if bucket == "versioned":
        require_status(client.send("PUT", f"/{bucket}", b"<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>", {"versioning": ""}), 200)
    query = {"uploadId": create_upload(client, path)}
    etag = require_status(client.send("PUT", path, b"part", {**query, "partNumber": "1"}), 200).headers["etag"]
    fill_bucket(client, bucket, [f"a{index:03}" for index in range(300 if bucket == "versioned" else 50)])
    if not IS_CONTROL:  # A split moves the last keys of the largest bucket.
        range_count = get_range_report(cluster)["range_count"]
        cluster.run_admin("settings", "--range-split-objects", "20")
        wait_until(lambda: (report := get_range_report(cluster))["range_count"] > range_count and not report["transfers"])
        cluster.run_admin("settings", "--range-split-objects", "0")
    document = f"<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>{etag}</ETag></Part></CompleteMultipartUpload>".encode()
    version_id = require_status(client.send("POST", path, document, query), 200).headers.get("x-amz-version-id")
    require_status(client.send("POST", path, document, query), 200)
    fill_bucket(client, bucket, ["z"] * write_count)
    if version_id:
        require_status(client.send("GET", path, query={"versionId": version_id}), 200)
    response = client.send("POST", path, document, query)
    statuses[bucket] = require_status(response, 200, 404).status
finish(set(statuses.values()) == {200}, f"status of the repeated completion: {statuses}, expected 200")
