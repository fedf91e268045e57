#!/usr/bin/env python3
"""Promise: `object locate` shows where each part of an object is stored.

Trigger: no fault. An object of 30 MiB with SSE-S3. The control stores it unencrypted.

Result: the byte ranges of the rows overlap, and the last ends beyond the object's size.

Cause: locateRow (internal/admin/dataadmin/objects.go) reports the plaintext offset of a piece with the ciphertext length
piece.Extent.Length. The read path uses piece.GetLength().
"""
from review_common import *

enter_sandbox()
cluster = Cluster(storage_count=15).start("--volume-size", "64MiB")
client, size = cluster.create_client(), 30 * MIB
require_status(client.send("PUT", "/bucket"), 200)
headers = {} if IS_CONTROL else {"x-amz-server-side-encryption": "AES256"}
require_status(client.send("PUT", "/bucket/key", generate_body(1, size), headers=headers), 200)
rows = json.loads(cluster.run_admin("object", "locate", "bucket", "key", "--json").stdout)["rows"]
ranges = [(row["offset"], row["offset"] + row["length"]) for row in rows]
finish([start for start, _ in ranges] + [size] == [0] + [end for _, end in ranges], f"size {size}, row ranges {ranges}")
