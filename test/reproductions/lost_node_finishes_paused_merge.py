#!/usr/bin/env python3
"""Promise (V17): `convert pause` holds every conversion while repairs go on.

Trigger: a merge is paused while its volume has the old parity; a short maintenance makes that state deterministic. The node of one
data shard is then lost and repaired. Expected: the old parity stays, and the wave stays paused. The control omits the loss.
"""
from waves_common import *

enter_sandbox("3g")
cluster = Cluster(gateway_count=1).start("--profile", "6+3", "--repair-delay", "5s", "--tablets", "1")
put_objects(cluster.create_client(), {"key": generate_body(0, 12 * MIB)})
cluster.run_admin("gc", "--wait")
chunks = locate_rows(cluster, "key")[0]["chunks"]
count_parity_files = lambda: len(list(cluster.directory.glob("data/s*/shards/*-*-*-p*.v1")))
cluster.run_admin("node", "maintenance", "start", chunks[0]["node"])
cluster.run_admin("convert", "--all", "--to", "12+3")
time.sleep(3)
cluster.run_admin("convert", "pause")
cluster.run_admin("node", "maintenance", "end", chunks[0]["node"])
time.sleep(2)
paused_file_count = count_parity_files()
if not IS_CONTROL:
    cluster.kill_nodes(get_host_name(cluster, chunks[3]["node"]))
time.sleep(12)
finish(count_parity_files() >= paused_file_count, f"parity files: {paused_file_count}, then {count_parity_files()}; the wave is {get_conversion_status(cluster)['state']}")
