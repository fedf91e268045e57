#!/usr/bin/env python3
"""Promise: a cluster that `status` calls healthy serves without any one rack.

Trigger: 12 metadata servers in 4 racks. The 3 of rack r1 move into r2, whose name their files get, and `node confirm` is omitted.
The storage nodes of r1 stay. Each tablet then has 6 of its 12 voters in r2, and `wait healthy` succeeds beside a warning.
Control: the servers stay in r1.
Cause: the move is no renaming (findRackRenamings), and RackConflicts covers only the storage role.
"""
from harness import *

enter_sandbox("3g")
cluster = Cluster(0, 18, 1, 6)
for index in range(12):
    cluster.add_host(f"m{index + 1}", "metadata", f"r{index % 4 + 1}")
cluster.start("--volume-size", "64MiB", "--tablets", "1", "--profile", "6+3")
client, body = cluster.create_client(timeout=15), generate_body(1, MIB)
if {client.send("PUT", "/bucket").status, client.send("PUT", "/bucket/key", body).status} != {200}:
    finish(None, "the first PUTs have failed")
moved_names = [name for name in cluster.get_names("m") if cluster.racks[name] == "r1"]
cluster.kill_nodes(*moved_names, number=signal.SIGTERM)
for name in [] if IS_CONTROL else moved_names:
    cluster.racks[name] = "r2"
    cluster.set_config(name, rack="r2")
cluster.start_nodes(*moved_names)
wait_until(lambda: IS_CONTROL or cluster.run_admin("status").stdout.count("up, unconfirmed rack") == len(moved_names))
if cluster.run_admin("wait", "healthy", "--timeout", "20s", check=False).returncode:
    finish(None if IS_CONTROL else True, "the cluster is not called healthy")
cluster.kill_nodes(*(name for name, rack in cluster.racks.items() if rack == "r2" and name[0] != "g"))
time.sleep(8)
statuses = [client.send("GET", "/bucket/key").status, client.send("PUT", "/bucket/new", body).status]
finish(statuses == [200, 200], f"GET and PUT without rack r2: {statuses}")
