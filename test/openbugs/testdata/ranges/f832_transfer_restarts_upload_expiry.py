#!/usr/bin/env python3
"""A range transfer restarts the expiry of every unfinished upload that it moves, so its parts are billed up to twice as long.

Promise: an upload without a new part for `--upload-expiry` (7 days) is aborted.
Trigger: no fault. The key of an idle upload moves to another tablet shortly before the upload would expire.
What happens: the upload stays for a whole further period after the transfer, and `usage` goes on counting its parts.
Cause: internal/metadata/home.go, prepareExport, sets FencedAt to the time of the transfer instead of that of the newest
part, and ExpireUploads (garbage.go) takes FencedAt for the last activity.
Control: the key does not move.
"""
from ranges_common import *

EXPIRY_SECONDS = 60
enter_sandbox()
cluster = start_small_cluster("--range-split-objects", "0", "--upload-expiry", f"{EXPIRY_SECONDS}s")
client = create_client(cluster)
require_status(client.send("PUT", "/bucket"), 200)
put_empty_objects(client, "bucket", [f"k{index:02}" for index in range(40)])
upload_id = create_upload(client, "/bucket/z")
require_status(client.send("PUT", "/bucket/z", b"x" * 1000, {"uploadId": upload_id, "partNumber": "1"}), 200)
part_written_at = time.monotonic()
time.sleep(EXPIRY_SECONDS - 6)
if not IS_CONTROL:
    cluster.run_admin("settings", "--range-split-objects", 20)
    wait_until(lambda: (report := get_range_report(cluster))["range_count"] == 2 and not report["transfers"])
# A leader looks for expired uploads every 30 s, and at each `gc`.
time.sleep(part_written_at + EXPIRY_SECONDS + 40 - time.monotonic())
cluster.run_admin("gc", "--wait")
status = require_status(client.send("GET", "/bucket/z", query={"uploadId": upload_id}), 200, 404).status
part_bytes = json.loads(cluster.run_admin("usage", "--json").stdout)["customers"][0]["part_bytes"]
finish(status == 404, f"{time.monotonic() - part_written_at:.0f} s after the last part, with an expiry of {EXPIRY_SECONDS} s: ListParts {status}, part_bytes {part_bytes}")
