#!/usr/bin/env python3
"""Promise: a conversion reads at most 1.05 times the minimum, plus 256 KiB per volume.

Trigger: in the `separate` basis, 49 of every 50 objects of 4 KiB are deleted, and a merge runs before they are packed.
Control: the deleted objects are consecutive.
"""
from concurrent.futures import ThreadPoolExecutor
from harness import *

OBJECT_COUNT, KEPT_INTERVAL = 84000, 50
enter_sandbox("3g")
cluster = Cluster(3, 18, 1, extra_config={"s": {"capacity": "1TiB", "reserved_space": "100MiB"}})
cluster.start("--parity-basis", "separate", "--tablets", "1")
client, body = cluster.create_client(), generate_body(0, 4 * KIB)
client.send("PUT", "/bucket")
paths = [f"/bucket/key-{index}" for index in range(OBJECT_COUNT)]
kept_paths = paths[:OBJECT_COUNT // KEPT_INTERVAL] if IS_CONTROL else paths[::KEPT_INTERVAL]
with ThreadPoolExecutor(8) as pool:
    statuses = set(pool.map(lambda path: client.send("PUT", path, body).status, paths))
    statuses |= set(pool.map(lambda path: client.send("DELETE", path).status, set(paths) - set(kept_paths)))
if statuses != {200, 204}:
    finish(None, f"the PUTs and DELETEs returned {statuses}")
cluster.run_admin("gc", "--wait", "--no-pack")
volume_count = cluster.get_status()["volume_count"]
report = json.loads(cluster.run_admin("convert", "--to", "12+3", "--all", "--wait", "--json").stdout)
measured_bytes, minimum_bytes = report["measured"]["disk_read_bytes"], report["minimum"]["disk_read_bytes"]
max_bytes = int(1.05 * minimum_bytes) + volume_count * 256 * KIB
finish(measured_bytes <= max_bytes, f"the merge read {measured_bytes} bytes for a minimum of {minimum_bytes}, expected at most {max_bytes}")
