#!/usr/bin/env python3
"""Promise: guarantee 13. A healthy gateway refuses no request after one operator mistake and the loss of one node.

Trigger: the scenario of F1220, during its rolling restart. All 18 storage nodes of 6 racks get the rack name "hall1" in their
files, and 5 racks have restarted. One node of the sixth rack is then stopped, as its own restart requires. Every PUT gets 503.
Control: the files keep their racks.
Cause: Map.preventsWrites accepts a join on which a 3+3 stripe fits exactly, and counts nodes that are down. The joined racks
have 15 and 3 nodes, so every write needs all 3 nodes of the sixth rack.
"""
from harness import *

enter_sandbox("2g")
cluster = Cluster(12, 18, 1, 6).start("--volume-size", "64MiB", "--tablets", "1", "--profile", "6+3")
client, body = cluster.create_client(timeout=20), generate_body(1, MIB)
if {client.send("PUT", "/bucket").status, client.send("PUT", "/bucket/key", body).status} != {200}:
    finish(None, "the first PUTs have failed")
for rack_index in range(5):
    names = [name for name in cluster.get_names("s") if cluster.racks[name] == f"r{rack_index}"]
    cluster.kill_nodes(*names, number=signal.SIGTERM)
    for name in [] if IS_CONTROL else names:
        cluster.set_config(name, rack="hall1")
    cluster.start_nodes(*names)
    time.sleep(3)
    print(f"PUT after the restart of r{rack_index}:", client.send("PUT", f"/bucket/rack{rack_index}", body).status)
time.sleep(5)
print(cluster.run_admin("status", check=False).stdout[:700])
cluster.kill_nodes("s6", number=signal.SIGTERM)
responses = []
for index in range(6):
    time.sleep(3)
    responses.append(client.send("PUT", f"/bucket/new{index}", body))
print(responses[-1].body[:400])
statuses = [response.status for response in responses]
finish(set(statuses) == {200}, f"PUTs without node s6: {statuses}")
