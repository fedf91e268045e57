#!/usr/bin/env python3
"""V17: drains go on while conversions are paused.

Trigger: a merge to 12+3 still has its old parity, because a node is in maintenance. The operator converts to 4+3 instead,
pauses that wave, and drains a node.
Expected: `node drain --wait` succeeds.
--control ends the maintenance, and so the merge, before the second conversion.
"""
from moves_common import *

enter_sandbox("3g")
cluster = Cluster(metadata_count=1, gateway_count=1, extra_config={"s": {"link_bandwidth": "1Gbit"}}).start("--tablets", "1", "--conversion-cap", "1%")
client = cluster.create_client()
for path, body in {"/bucket": b"", **{f"/bucket/key-{index}": generate_body(index, 12 * MIB) for index in range(24)}}.items():
    require_status(client.send("PUT", path, body), 200)
chunks = json.loads(cluster.run_admin("object", "locate", "bucket", "key-0", "--json").stdout)["rows"][0]["chunks"]
data_node, parity_node = chunks[0]["node"], chunks[-1]["node"]
cluster.run_admin("node", "maintenance", "start", data_node)
cluster.run_admin("convert", "--to", "12+3", "--all")
wait_until(lambda: list(cluster.get_status()["logical_bytes_by_profile"]) == ["12+3"])
if IS_CONTROL:
    cluster.run_admin("node", "maintenance", "end", data_node)
    cluster.run_admin("convert", "--to", "12+3", "--all", "--wait")
cluster.run_admin("convert", "--to", "4+3", "--all")
cluster.run_admin("convert", "pause", "--timeout", "2m")
cluster.run_admin("node", "maintenance", "end", data_node, check=False)
result = cluster.run_admin("node", "drain", parity_node, "--wait", "--timeout", "20s", check=False)
finish(result.returncode == 0, f"node drain --wait exited with {result.returncode}: {result.stderr.strip().splitlines()[-1:]}")
