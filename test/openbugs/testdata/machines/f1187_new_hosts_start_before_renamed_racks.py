#!/usr/bin/env python3
"""Promise: docs/guide/nodes.md: a renamed rack has no conflict, and a node that joins it earlier gets the recorded name.

Trigger: one `deploy` renames the racks and adds a host to each. The new hosts register before the others restart.
Control: the new hosts start last.
Cause: newFirstRecord (membership/admission.go) sees no renaming yet, so each rack is recorded under both names.
"""
from harness import *

enter_sandbox("2g")
cluster = Cluster(3, 18, 1, extra_config={"g": {"read_cache_size": 0}}).start("--volume-size", "64MiB", "--tablets", "2", "--profile", "12+3")
client, body = cluster.create_client(timeout=15), generate_body(1, 13 * MIB)
if {client.send("PUT", "/bucket").status, client.send("PUT", "/bucket/old", body).status} != {200}:
    finish(None, "the first PUTs have failed")
old_names, new_names = cluster.get_names("s"), [f"s{19 + index}" for index in range(6)]
cluster.kill_nodes(*old_names, number=signal.SIGTERM)
cluster.host_lines = [line.replace("rack=", "rack=hall1-") if "roles=storage" in line else line for line in cluster.host_lines]
for index, name in enumerate(new_names):
    cluster.add_host(name, "storage", f"hall1-r{index}")
cluster.deploy()
cluster.start_nodes(*(old_names if IS_CONTROL else new_names))
if not IS_CONTROL:
    time.sleep(6)
    cluster.start_nodes(*cluster.get_names("s")[:18])
if IS_CONTROL:
    wait_until(lambda: cluster.run_admin("status", check=False).stdout.count("up, unconfirmed rack") == len(old_names))
    cluster.start_nodes(*new_names)
time.sleep(12)
status = cluster.get_status()
down_count = sum(node["state"] != "up" for node in status["nodes"])
print(collections.Counter((node["rack"], node["state"], node.get("reason")) for node in status["nodes"]))
read, write = client.send("GET", "/bucket/old"), client.send("PUT", "/bucket/new", body)
finish(down_count == 0 and read.body == body and write.status == 200, f"{down_count} running nodes count as down; GET: {read.status}; PUT: {write.status} {write.body[38:200]}")
