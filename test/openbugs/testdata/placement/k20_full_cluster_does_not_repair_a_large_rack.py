#!/usr/bin/env python3
"""Promise: repair works on a full cluster, after the loss of any rack.

Trigger: 18 nodes in 6 racks are filled until writes get 507, and one rack is lost. Control: they are filled to 70%.
Cause: the repair needs a fifth of what each node stores, and the default reserve holds 4%.
"""
from placement_common import *

NODE_CAPACITY = 24 * MIB

enter_sandbox("1g")
set_script_timeout(200)
cluster = Cluster(3, 18, 1, 6, extra_config={"s": {"capacity": NODE_CAPACITY}, **NO_READ_CACHE})
cluster.start("--profile", "12+3", "--repair-delay", "3s", "--chunk-size", "64KiB", "--volume-size", "8MiB")
client, body, bodies = cluster.create_client(), generate_body(0, 1536 * KIB), {}
client.send("PUT", "/bucket")
while not (IS_CONTROL and len(bodies) * len(body) * 1.25 > 0.7 * 18 * NODE_CAPACITY):
    key = f"key-{len(bodies)}"
    if (status := client.send("PUT", f"/bucket/{key}", body).status) == 507:
        break
    if status != 200:
        finish(None, f"a PUT has failed with {status}")
    bodies[key] = body
cluster.kill_nodes("s1", "s7", "s13")
wait_until(lambda: list(get_node_states(cluster).values()).count("lost") == 3)
is_repaired = cluster.run_admin("wait", "healthy", "--timeout", "30s", check=False).returncode == 0
status = cluster.get_status()
if list_unreadable_keys(client, bodies) or not is_repaired and not status["blocked_repair_count"]:
    finish(None, "objects are unreadable, or the repair is neither finished nor blocked")
finish(is_repaired, f"the repairs of {status['blocked_repair_count']} volumes are blocked, after {len(bodies)} objects")
