#!/usr/bin/env python3
"""At level 5, a restore reverts the confirmed racks of metadata servers. The loss of one rack then takes the quorum of tablets.

Promise: P136 (a restore keeps racks) and the tolerance of the loss of one rack.
Trigger: of 9 metadata servers in 3 racks, two move from r0 to r1, and are down when `node confirm` succeeds. A backup and its restore
follow. All files are correct, and the backup has r1. With --old-disk, they return on old disks instead.
Control: they are up at the confirmation.
Cause: selectConfirmedLabels (mapstore/node.go) records the stored rack, and expects a rack conflict, which only storage nodes can have.
Joining r0 and r1 would leave two racks, so the recorded ones count as in F1220, and tablets get 5 of their 9 voters in r1.
"""
from labels_common import *

enter_sandbox("1g")
cluster = Cluster(9, 0, 1, rack_count=3)
for index in range(9):
    cluster.add_host(f"s{index + 1}", "storage", f"storage{index % 3}")
cluster.start("--tablets", "2", "--profile", "6+3")
client = cluster.create_client(timeout=15)
bodies = {f"/bucket-{index}/key": generate_body(index, KIB) for index in range(8)}
for path in bodies:
    require_status(client.send("PUT", path.removesuffix("/key")), 200)
put_objects(client, bodies)
moved_names = ["m1", "m4"]
confirm_labels_and_stop(cluster, moved_names, rack="r1")
cluster.racks.update(dict.fromkeys(moved_names, "r1"))
print("in the backup:", get_node_statuses(cluster, moved_names))
restore_backup(cluster, create_backup(cluster, "backup"))
print("wait healthy exits with", cluster.run_admin("wait", "healthy", "--timeout", "10s", check=False).returncode)
print("after the restore:", get_node_statuses(cluster, moved_names), cluster.run_admin("status", check=False).stdout.split("\nNODE ")[0])
cluster.kill_nodes(*(name for name in cluster.get_names("m") if cluster.racks[name] == "r1"))
time.sleep(8)
failed_reads = list_failed_reads(client, bodies)
finish(not failed_reads, f"without rack r1, {len(failed_reads)} of {len(bodies)} objects are unreadable {failed_reads[:1]}")
