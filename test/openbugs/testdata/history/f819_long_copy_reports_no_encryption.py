#!/usr/bin/env python3
"""The response to a CopyObject that lasts over 20 s lacks its encryption headers, so it reports an unencrypted object.

Promise: a long copy answers "as in S3", and gets the encryption of its request. A short copy
confirms that in x-amz-server-side-encryption. The manual names only the version ID for this case.
Trigger: a copy with x-amz-server-side-encryption: AES256 lasts over 20 s. Here its gateway is paused for 21 s.
What happens: status 200 without the header, although HEAD then shows AES256.
Cause: internal/gateway/s3/objectapi/copy.go, CopyObject, calls setEncryptionHeaders after storeCopy, whose keep-alive
has already sent the headers with only those of versionAnnouncement.announceID.
Control: no pause.
"""
from history_common import *

HEADER = "x-amz-server-side-encryption"
enter_sandbox()
cluster = start_small_cluster()
client = cluster.create_client(timeout=120)
require_status(client.send("PUT", "/data"), 200)
require_status(client.send("PUT", "/data/source", bytes(400 * MIB)), 200)
with ThreadPoolExecutor() as pool:
    copy = pool.submit(client.send, "PUT", "/data/target", headers={"x-amz-copy-source": "data/source", HEADER: "AES256"})
    if not IS_CONTROL:
        time.sleep(0.2)
        cluster.pause_nodes("g1")
        time.sleep(21)
        cluster.resume_nodes("g1")
    response = require_status(copy.result(), 200)
if b"<ETag>" not in response.body:
    finish(None, f"the copy has failed: {response.body[-300:]}")
stored = require_status(client.send("HEAD", "/data/target"), 200).headers.get(HEADER)
finish(response.headers.get(HEADER) == stored == "AES256", f"{HEADER} is {response.headers.get(HEADER)} in the response to the copy, and {stored} in that to HEAD")
