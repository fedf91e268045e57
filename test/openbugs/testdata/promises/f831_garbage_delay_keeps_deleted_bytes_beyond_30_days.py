#!/usr/bin/env python3
"""A `--garbage-delay` of over a day keeps deleted bytes on the disks beyond 30 days.

Promise: guarantee 7: a deleted version's bytes leave all nodes that are up within 30 days. It names no condition on settings.

Trigger: `--garbage-delay 48h`, which is accepted without a warning. A packed object is deleted. The wall clocks of all processes
are advanced together.

What happens: on day 30.5 the bytes are still in a shard file. They stay for 28 days plus twice the delay.

Cause: the row counts as dirty only once the garbage is collected, and its old copy waits for the delay again. maxDirtyAge
(internal/control/packing/policy.go) is a constant, and the validation (internal/metadata/settings.go) has no upper bound.
A refusal of the setting passes.
"""
from promises_common import *

enter_sandbox()
cluster = ShiftedCluster(metadata_count=3, storage_count=15, gateway_count=1, rack_count=5).start("--profile", "12+3", "--tablets", "1", "--pack-delay", "10s")
if not IS_CONTROL and cluster.run_admin("settings", "--garbage-delay", "48h", check=False).returncode:
    finish(True, "--garbage-delay 48h is refused")
client = cluster.create_client()
require_status(client.send("PUT", "/bucket"), 200)
for index in range(60):
    require_status(client.send("PUT", f"/bucket/key-{index}", b"MARK%03dX" % index * 50000), 200)
cluster.run_admin("gc", "--wait")
if not list_files_with(cluster, "MARK001X"):
    finish(None, "no shard file has the object before its deletion")
require_status(client.send("DELETE", "/bucket/key-1"), 204)
for day in 0.01, 2.01, 27, 28.1, 29, 30, 30.1, 30.5:
    cluster.set_offset(day * DAY)
    time.sleep(10)
time.sleep(30)
paths = list_files_with(cluster, "MARK001X")
finish(not paths, f"day 30.5: health is {cluster.get_status()['health']}, and the deleted bytes are in {paths}")
