#!/usr/bin/env python3
"""After a restore, a node on an old disk that also holds its file overrides the backup's confirmed rack, without any warning.

Promise: P136 (a restore keeps racks), P129 (a rack changes only after `node confirm`) and P15 (the loss of one rack).
Trigger: s1 moves from r0 to r1, which is confirmed and backed up. Its host returns to a snapshot from before the move, with its directory
and its file, and the backup is restored. s1 is up in r0, `status` is healthy, and stripes have 4 chunks in r1.
Control: no restore. s1 then keeps r1, and has a rack conflict.
Cause: selectConfirmedLabels (mapstore/node.go) trusts the stored labels whenever the file differs from the backup, even if they are
older than the backup.
"""
from labels_common import *

enter_sandbox("1g")
cluster = Cluster(0, 16, 1, rack_count=5, extra_config={"g": {"read_cache_size": 0}})
for index in range(3):
    cluster.add_host(f"m{index + 1}", "metadata", f"metadata{index}")
cluster.start("--tablets", "1", "--profile", "12+3", "--chunk-size", "64KiB", "--volume-size", "1536KiB")
client = cluster.create_client(timeout=20)
require_status(client.send("PUT", "/bucket"), 200)
cluster.kill_nodes("s1", number=signal.SIGTERM)
subprocess.run(["cp", "-a", cluster.get_node_directory("s1"), cluster.directory / "s1.snapshot"], check=True)
cluster.set_config("s1", rack="r1")
cluster.racks["s1"] = "r1"
cluster.start_nodes("s1")
wait_until(lambda: get_node_statuses(cluster, ["s1"])[0]["unconfirmed"])
cluster.run_admin("node", "confirm", *get_node_names(cluster, "s1"))
cluster.run_admin("wait", "healthy")
print("in the backup:", get_node_statuses(cluster, ["s1"]))
backup_directory = create_backup(cluster, "backup")
cluster.kill_nodes("s1")
shutil.rmtree(cluster.get_node_directory("s1"))
(cluster.directory / "s1.snapshot").rename(cluster.get_node_directory("s1"))
cluster.set_config("s1", rack="r0")
if not IS_CONTROL:
    restore_backup(cluster, backup_directory)
cluster.start_nodes("s1")
time.sleep(3)
print("wait healthy exits with", cluster.run_admin("wait", "healthy", "--timeout", "10s", check=False).returncode)
bodies = {f"/bucket/key-{index}": generate_body(index, 768 * KIB) for index in range(24)}
for path, body in bodies.items():
    require_status(client.send("PUT", path, body), 200)
print("after the return:", get_node_statuses(cluster, ["s1"]), cluster.run_admin("status", check=False).stdout[:1200])
cluster.kill_nodes(*(name for name in cluster.get_names("s") if cluster.racks[name] == "r1"))
failed_reads = list_failed_reads(client, bodies)
finish(not failed_reads, f"without rack r1, {len(failed_reads)} of {len(bodies)} objects are unreadable {failed_reads[:1]}")
