#!/usr/bin/env python3
"""With all nodes up, a copy of a key onto itself gets 503 if another client writes that key meanwhile.

Promise (from the brief): reads and writes are refused only when too few nodes are reachable. The manual lists this
refusal as a limit, and it is known as L40.
Trigger: no fault. One client overwrites a key, and another replaces its metadata by a copy onto itself.
What happens: 503 'key "..." was written or deleted while it was being copied onto itself'.
Cause: internal/metadata/write.go, admitWrite, fails the commit with errkind.Unavailable, and storeCopy in
internal/gateway/s3/objectapi/copy.go does not start again from the new version.
Control: the first client writes another key.
"""
import threading
from history_common import *

enter_sandbox()
cluster = start_small_cluster()
client = cluster.create_client()
require_status(client.send("PUT", "/data"), 200)
require_status(client.send("PUT", "/data/key", b"first"), 200)


def overwrite_key():
    for index in range(2000):
        client.send("PUT", "/data/other" if IS_CONTROL else "/data/key", str(index).encode())
        time.sleep(0.02)


threading.Thread(target=overwrite_key, daemon=True).start()
headers = {"x-amz-copy-source": "data/key", "x-amz-metadata-directive": "REPLACE"}
statuses = collections.Counter(client.send("PUT", "/data/key", headers=headers).status for _ in range(300))
finish(set(statuses) == {200}, f"statuses of 300 copies: {dict(statuses)}, expected only 200")
