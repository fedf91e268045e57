#!/usr/bin/env python3
"""A repeated CompleteMultipartUpload omits the encryption header after its key has returned to the upload's tablet.

Promise: a repeated completion succeeds with the same result.
Trigger: an encrypted upload is completed while its key is on another tablet, the object is overwritten, the ranges merge again, and the client
repeats the completion. It gets 200 without x-amz-server-side-encryption. Control: no split.
Cause: prepareCompletion (metadata/foreignupload.go) builds the receipt from assembleObject, which has no Encryption. The
gateway fills that in only on the foreign path, and repeatLocalCompletion returns the receipt as it is.
"""
from harness import *

enter_sandbox("2g")
cluster = Cluster(3, 9, 1).start("--volume-size", "64MiB", "--tablets", "3", "--garbage-delay", "10m")
client, header = cluster.create_client(), "x-amz-server-side-encryption"
client.send("PUT", "/bucket")
completions = []
for index in range(0, 200, 20):
    path = f"/bucket/key-{index:03}-upload"
    upload_id = re.search(r"<UploadId>(.*?)<", client.send("POST", path, query={"uploads": ""}, headers={header: "AES256"}).body.decode())[1]
    etag = client.send("PUT", path, b"data", {"uploadId": upload_id, "partNumber": "1"}).headers["etag"]
    body = f"<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>{etag}</ETag></Part></CompleteMultipartUpload>"
    completions.append(("POST", path, body.encode(), {"uploadId": upload_id}))
for index in range(200):
    client.send("PUT", f"/bucket/key-{index:03}", b"")


def count_ranges():
    counts = re.search(r"Key ranges: +(\d+), (\d+)", cluster.run_admin("status").stdout)
    return int(counts[1]) if counts[2] == "0" else 0


def complete_uploads():
    return collections.Counter((response.status, response.headers.get(header)) for response in (client.send(*request) for request in completions))


if not IS_CONTROL:
    cluster.run_admin("settings", "--range-split-objects", "60")
    wait_until(lambda: count_ranges() >= 2)
first = complete_uploads()
for _, path, _, _ in completions:
    client.send("PUT", path, b"next")
cluster.run_admin("settings", "--range-split-objects", "1000000")
wait_until(lambda: count_ranges() == 1, 120)
second = complete_uploads()
for _ in range(0 if IS_CONTROL else 6):
    for threshold in 30, 1000000:
        if (200, None) not in second:
            cluster.run_admin("settings", "--range-split-objects", threshold)
            for _ in range(10):
                time.sleep(1)
                second += complete_uploads()
finish((200, None) not in second if set(first) == {(200, "AES256")} else None, f"first completions {dict(first)}; repeated {dict(second)}")
