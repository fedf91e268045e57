#!/usr/bin/env python3
"""P2: the bytes of a deleted version have left all nodes that are up before `gc --wait` succeeds.

Trigger: 3 nodes are paused for some seconds during a split. Meanwhile the wave is paused, and objects are deleted and punched.
Expected: once the nodes are back and `gc --wait` has succeeded, the shard files hold only the live rows.
--control resumes the nodes before the deletion.
"""
from concurrent.futures import ThreadPoolExecutor
from moves_common import *

enter_sandbox()
cluster = Cluster(metadata_count=1, gateway_count=1, extra_config={"s": {"link_bandwidth": "1Gbit"}})
cluster.start("--profile", "12+3", "--tablets", "2", "--conversion-cap", "1%", "--parity-basis", "separate" if "--separate" in sys.argv else "nested")
client = cluster.create_client()
require_status(client.send("PUT", "/bucket"), 200)
# With zeros in all chunks but the first, the first parity of the row is its plain text.
body, paths = generate_marked_body("deleted", MIB) + bytes(5 * MIB), [f"/bucket/deleted-{index}" for index in range(40)]
for index, path in enumerate(paths):
    require_status(client.send("PUT", f"/bucket/kept-{index}", generate_body(index, MIB + 1)), 200)
for path in paths:
    require_status(client.send("PUT", path, body * 2), 200)
cluster.run_admin("convert", "--to", "6+3", "--all")
time.sleep(4)
cluster.pause_nodes("s1", "s2", "s3")
wait_until(lambda: list(get_node_states(cluster).values()).count("down") == 3)
if IS_CONTROL:
    cluster.resume_nodes("s1", "s2", "s3")
    time.sleep(5)
cluster.run_admin("convert", "pause", "--timeout", "2m")
for path in paths:
    require_status(client.send("DELETE", path), 204)
cluster.run_admin("gc", "--wait", "--timeout", "2m")
cluster.resume_nodes("s1", "s2", "s3")
time.sleep(15)
cluster.run_admin("wait", "healthy")
cluster.run_admin("gc", "--wait", "--timeout", "2m")
files = sorted(find_stored_markers(cluster).get("deleted", []))
finish(not files, f"{len(files)} files hold deleted plain text: {files[:4]}")
