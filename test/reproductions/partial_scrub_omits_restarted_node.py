#!/usr/bin/env python3
"""Promise (D10; docs/architecture.md): while a volume's repair is impossible, its healthy shards are still scrubbed.

Trigger: 12+3 on 15 nodes, one of them lost. A second node has a corrupt block, and is down for 3 s when a scrub begins.
Expected: after its return the block is repaired, so the object survives 2 further nodes. The control restarts it before the scrub.
"""
from waves_common import *

enter_sandbox("3g")
cluster = Cluster(storage_count=15, rack_count=5, gateway_count=1, extra_config=NO_READ_CACHE).start("--profile", "12+3", "--repair-delay", "5s", "--tablets", "1")
client = cluster.create_client()
bodies = {"key": generate_body(0, 12 * MIB)}
put_objects(client, bodies)
cluster.run_admin("gc", "--wait", "--no-pack")
[row] = locate_rows(cluster, "key")
names = [get_host_name(cluster, chunk["node"]) for chunk in row["chunks"]]
cluster.kill_nodes(names[0])
wait_until(lambda: get_node_states(cluster, names[:1]) == {"lost"})
cluster.run_admin("settings", "--repair-delay", "15m")
cluster.kill_nodes(names[1])
corrupt_block(get_shard_path(cluster, row["chunks"][1]), row["block"] + 1)
wait_until(lambda: get_node_states(cluster, names[1:2]) == {"down"})
if not IS_CONTROL:
    cluster.run_admin("scrub")
time.sleep(3)
cluster.start_nodes(names[1])
wait_until(lambda: locate_rows(cluster, "key")[0]["chunks"][1]["health"] == "healthy")
if IS_CONTROL:
    cluster.run_admin("scrub")
time.sleep(15)
print("shard before and after:", row["chunks"][1]["shard"], locate_rows(cluster, "key")[0]["chunks"][1]["shard"])
cluster.kill_nodes(*names[2:4])
unreadable_keys = list_unreadable_keys(client, bodies)
finish(not unreadable_keys, f"{len(unreadable_keys)} of 1 objects are unreadable with 3 nodes down, expected 0")
