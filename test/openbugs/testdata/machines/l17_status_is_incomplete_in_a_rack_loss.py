#!/usr/bin/env python3
"""Promise: `status` of a large cluster is complete within 2 s (L17).

Trigger: a rack of storage nodes falls silent. Control: it keeps running.
Cause: above 2,048 nodes times tablets, a report has 1.4 s, and silent nodes count as down only after 4 to 6 s.
"""
from harness import *

enter_sandbox("2g")
cluster = Cluster(metadata_count=3, storage_count=60, gateway_count=1, rack_count=6).start("--tablets", 33)
wait_until(lambda: not cluster.get_status().get("unknowns"))
if not IS_CONTROL:
    cluster.pause_nodes(*[name for name in cluster.get_names("s") if cluster.racks[name] == "r5"])
start_time = time.monotonic()
unknowns = cluster.get_status().get("unknowns")
duration = time.monotonic() - start_time
finish(not unknowns and duration <= 2, f"status took {duration:.1f} s, and its unknowns are {unknowns}")
