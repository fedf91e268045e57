#!/usr/bin/env python3
"""After unconfirmed moves into too few racks, writes are acknowledged that do not survive the loss of a rack.

Promise: an acknowledged write survives the loss of one rack.
Trigger: the storage nodes of r1 to r4 move into r0, and their files say so. Nobody runs `node confirm`.
Control: the moves are confirmed, after which the PUT is refused or survives.
Cause: unifyRacks (internal/cluster/unifiedracks.go) uses the recorded racks if the joined ones allow no write.
"""
from placement_common import *

enter_sandbox("1g")
set_script_timeout(180)
cluster = Cluster(0, 15, 1, rack_count=5, extra_config=NO_READ_CACHE)
for index in range(3):
    cluster.add_host(f"m{index + 1}", "metadata", f"metadata{index}")
cluster.start("--tablets", "1", "--profile", "12+3", "--chunk-size", "64KiB")
client = cluster.create_client(timeout=20)
client.send("PUT", "/bucket")
storage_names = cluster.get_names("s")
moved_names = [name for name in storage_names if cluster.racks[name] != "r0"]
cluster.kill_nodes(*moved_names, number=signal.SIGTERM)
for name in moved_names:
    cluster.set_config(name, rack="r0")
cluster.start_nodes(*moved_names)
wait_until(lambda: sum(bool(node.get("unconfirmed")) and node["state"] == "up" for node in cluster.get_status()["nodes"]) == len(moved_names))
if IS_CONTROL:
    cluster.run_admin("node", "confirm", *(get_node_name(cluster, name) for name in moved_names))
time.sleep(3)  # The gateway receives the map.
bodies = generate_bodies("key", 1, 768 * KIB)
response = client.send("PUT", "/bucket/key-0", bodies["key-0"])
if response.status != 200:
    finish(response.status == 503 or None, f"the PUT is refused with {response.status} {response.body[:300]}")
health = cluster.get_status()["health"]
cluster.kill_nodes(*storage_names)
is_readable = not list_unreadable_keys(client, bodies)
finish(is_readable, f"the PUT got 200 while the cluster was {health}; readable without rack r0: {is_readable}")
