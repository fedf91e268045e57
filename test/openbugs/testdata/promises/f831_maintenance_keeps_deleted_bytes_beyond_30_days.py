#!/usr/bin/env python3
"""A maintenance of one node keeps deleted bytes on the disks beyond 30 days, while `status` is healthy.

Promise: guarantee 7: a deleted version's bytes leave all nodes that are up within 30 days.

Trigger: 15 storage nodes at 12+3, the documented minimum. A packed object is deleted. On day 27 one node, which keeps running,
enters a maintenance of 96 hours. The wall clocks of all processes are advanced together.

What happens: on day 30.5 the bytes are still in a shard file of an up node. `gc --wait` removes them during the same maintenance.

Cause: runBackgroundPass (internal/control/compactor/compactor.go) runs no pass unless HasEnoughServingNodes, not even for rows
that are overdue. maxDirtyAge (internal/control/packing/policy.go) leaves only 2 days for that.
"""
from promises_common import *

enter_sandbox()
cluster = ShiftedCluster(metadata_count=3, storage_count=15, gateway_count=1, rack_count=5).start("--profile", "12+3", "--tablets", "1", "--pack-delay", "10s")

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
    if day == 27 and not IS_CONTROL:
        cluster.run_admin("node", "maintenance", "start", cluster.addresses["s1"] + "-0", "--duration", "96h")
time.sleep(30)
paths = list_files_with(cluster, "MARK001X")
finish(not paths, f"day 30.5: health is {cluster.get_status()['health']}, and the deleted bytes are in {paths}")
