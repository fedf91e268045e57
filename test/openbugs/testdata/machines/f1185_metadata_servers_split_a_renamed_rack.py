#!/usr/bin/env python3
"""Promise: docs/guide/nodes.md: a node that joins a renamed rack before the confirmation "gets the recorded name".

Trigger: 12 metadata servers in 4 racks. Rack r1 is renamed in its files, and 3 metadata servers join it before `node confirm`.
They are recorded under the new name, so one tablet gets 6 of its 12 voters in that rack. `status` is healthy, and the rack's
loss makes GET and PUT answer 503. Control: the same servers join without the renaming.
Cause: newFirstRecord (membership/admission.go) and RackConflicts.byConfiguredRack cover only the storage role.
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
rack_names = [name for name, rack in cluster.racks.items() if rack == "r1"]
new_rack = "r1" if IS_CONTROL else "hall1-r1"
cluster.host_lines = [line.replace("rack=r1 ", f"rack={new_rack} ") for line in cluster.host_lines]
new_names = ["m13", "m14", "m15"]
for name in new_names:
    cluster.add_host(name, "metadata", new_rack)
cluster.deploy()
cluster.kill_nodes(*rack_names, number=signal.SIGTERM)
cluster.start_nodes(*rack_names)
wait_until(lambda: IS_CONTROL or cluster.run_admin("status").stdout.count("up, unconfirmed rack") == len(rack_names))
cluster.start_nodes(*new_names)
time.sleep(float(os.environ.get("SETTLE_SECONDS", 35)))
print("wait healthy:", cluster.run_admin("wait", "healthy", "--timeout", "10s", check=False).returncode)
print(cluster.run_admin("status").stdout)
cluster.kill_nodes(*rack_names, *new_names)
time.sleep(8)
responses = [client.send("GET", "/bucket/key"), client.send("PUT", "/bucket/new", body)]
finish(all(response.status == 200 for response in responses), f"GET and PUT without the rack: {[(r.status, r.body[38:200] if r.status != 200 else '') for r in responses]}")
