#!/usr/bin/env python3
"""Request headers of over 64 KiB, and bucket names that S3 reserves, are accepted.

Promise: s3.md#limits: headers of over 64 KiB get 431; bucket names follow "S3's rules".

What happens: a request with 68,000 bytes of headers gets 200. So does the creation of `xn--bucket`, `sthree-bucket`,
`bucket-s3alias` and `bucket--ol-s3`.

Cause: net/http adds 4,096 bytes to MaxHeaderBytes (NewServer in internal/gateway/s3/server.go). ValidateBucketName
(internal/gateway/s3/exchange) lacks the reserved prefixes and suffixes.

The control sends 70,000 bytes, and names that break S3's other rules.
"""
from promises_common import *

enter_sandbox()
client = Cluster(metadata_count=3, storage_count=9, gateway_count=1, rack_count=3).start().create_client()
header_size = 70000 if IS_CONTROL else 68000
header_status = client.send("GET", "/", headers={"padding": "x" * header_size}).status
names = ["a..b", "1.2.3.4", "bucket-"] if IS_CONTROL else ["xn--bucket", "sthree-bucket", "bucket-s3alias", "bucket--ol-s3"]
accepted_names = [name for name in names if client.send("PUT", "/" + name).status == 200]
finish(header_status == 431 and not accepted_names, f"{header_size} bytes of headers: {header_status}; accepted bucket names: {accepted_names}")
