#!/usr/bin/env python3
"""At level 5, a restore reverts confirmed racks without a rack conflict. All writes are then 3+3 instead of 6+3, while `status` is healthy.

Promise: P136 (a restore keeps racks).
Trigger: two of the three nodes of r0 move to r1, and are down when `node confirm` succeeds. A backup and its restore follow, and they
return. All files are correct, and the backup has r1. With --old-disk, they return on old disks instead.
Control: they are up at the confirmation.
Cause: selectConfirmedLabels (mapstore/node.go) records the stored rack, and expects a rack conflict. But the change of most nodes of a
recorded rack is a renaming, so r0 and r1 count as one rack.
"""
from labels_common import *

enter_sandbox("1g")
cluster = Cluster(0, 0, 1, extra_config={"g": {"read_cache_size": 0}})
for index, rack in enumerate("r0 r0 r0 r1 r1 r2 r2 r2 r3 r3".split()):
    cluster.add_host(f"s{index + 1}", "storage", rack)
for index in range(3):
    cluster.add_host(f"m{index + 1}", "metadata", f"metadata{index}")
cluster.start("--tablets", "1", "--profile", "6+3", "--chunk-size", "64KiB", "--volume-size", "768KiB")
client = cluster.create_client(timeout=20)
require_status(client.send("PUT", "/bucket"), 200)
moved_names = ["s1", "s2"]
confirm_labels_and_stop(cluster, moved_names, rack="r1")
cluster.racks.update(dict.fromkeys(moved_names, "r1"))
print("in the backup:", get_node_statuses(cluster, moved_names))
restore_backup(cluster, create_backup(cluster, "backup"))
cluster.start_nodes(*moved_names)
wait_until(lambda: all(node["state"] == "up" or node["reason"] == "rack conflict" for node in get_node_statuses(cluster, moved_names)))
print("wait healthy exits with", cluster.run_admin("wait", "healthy", "--timeout", "10s", check=False).returncode)
bodies = {f"/bucket/key-{index}": generate_body(index, 384 * KIB) for index in range(24)}
for path, body in bodies.items():
    require_status(client.send("PUT", path, body), 200)
print("after the restore:", get_node_statuses(cluster, moved_names), cluster.run_admin("status", check=False).stdout[:1800])
reports = [json.loads(cluster.run_admin("object", "locate", *path[1:].split("/"), "--json").stdout) for path in bodies]
profiles = dict(collections.Counter(row["profile"] for report in reports for row in report["rows"]))
finish(list(profiles) == ["6+3"], f"rows by profile: {profiles}")
