#!/usr/bin/env python3
"""Promise (docs/guide/credentials.md#roles-of-nodes): after a change of roles, the cluster revokes the node's former certificate.

Trigger: while a storage node is stopped, `deploy` gives its host the gateway role and then takes it away again. The node starts
with the last file. The certificate in between stays valid, and runs a gateway.
Cause: `deploy` works offline, and the root knows only the certificates that a node has loaded.
The control starts the node with each file.
"""
from leads_common import *

enter_sandbox("1g")
cluster = Cluster(1, 9, 1, 3)
cluster.add_host("x1", "storage", "r0")
cluster.start("--tablets", "1")
original_line = cluster.host_lines[-1]


def stop_node():
    cluster.kill_nodes("x1", number=signal.SIGTERM)
    wait_until(lambda: get_node_states(cluster)["x1"] != "up")


def start_node():
    cluster.start_nodes("x1")
    wait_until(lambda: get_node_states(cluster)["x1"] == "up")


stop_node()
cluster.host_lines[-1] = original_line.replace("storage", "storage,gateway")
cluster.deploy()
interim_files = {path: path.read_bytes() for path in cluster.get_config_path("x1").parent.iterdir() if path.is_file()}
if IS_CONTROL:
    start_node()
    stop_node()
cluster.host_lines[-1] = original_line
cluster.deploy()
start_node()
stop_node()
for path, content in interim_files.items():
    path.write_bytes(content)
cluster.start_nodes("x1")
is_serving = poll_condition(lambda: cluster.create_client("x1", timeout=2).send("GET", "/").status == 200, 15)
finish(not is_serving, f"a gateway with the replaced certificate serves requests: {is_serving}")
