#!/usr/bin/env python3
"""Each gateway refuses one write to a bucket that was deleted and created again, if the former had a default encryption.

Promise: a healthy gateway refuses nothing within the listed limits. The limit covers only a write that races
with a change of the default.
Trigger: no fault and no concurrent request. A bucket with a default encryption is written through g2. It is emptied,
deleted and created again through g1. Seconds later a PUT goes through g2.
What happens: 503 "the default encryption of the bucket has changed during the request", after the whole body was sent.
Cause: internal/gateway/object/configuration.go, GetDefaultEncryption, reads the cached record of the deleted bucket,
which never expires. WithBucket (internal/gateway/bucketcache/cache.go) then follows the name to the new bucket, but the
write keeps the former default as IfDefaultEncryption.
Control: the former bucket has no default encryption.
"""
from history_common import *

DEFAULT_ENCRYPTION = (b"<ServerSideEncryptionConfiguration><Rule><ApplyServerSideEncryptionByDefault><SSEAlgorithm>AES256</SSEAlgorithm>"
                      b"</ApplyServerSideEncryptionByDefault></Rule></ServerSideEncryptionConfiguration>")
enter_sandbox()
cluster = start_small_cluster()
first, second = cluster.create_client("g1"), cluster.create_client("g2")
require_status(first.send("PUT", "/data"), 200)
if not IS_CONTROL:
    require_status(first.send("PUT", "/data", DEFAULT_ENCRYPTION, {"encryption": ""}), 200)
require_status(second.send("PUT", "/data/key", b"former"), 200)
require_status(first.send("DELETE", "/data/key"), 204)
require_status(first.send("DELETE", "/data"), 204)
require_status(first.send("PUT", "/data"), 200)
time.sleep(10)
response = second.send("PUT", "/data/key", b"later")
finish(response.status == 200, f"PUT has status {response.status}, expected 200: {response.body[:260]}")
