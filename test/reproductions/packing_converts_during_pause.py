#!/usr/bin/env python3
"""Promise (V17, V18, P1): `convert pause` holds every conversion, and packing keeps full redundancy.

Trigger: small objects are written as 6+3. A wave to 6+2 is paused at once, `gc --wait` packs them, and the wave is cancelled.
Expected: the objects that were 6+3 after the pause are readable with 3 nodes down. The control runs `gc` after the cancellation.
Nodes are stopped at first only so that the pause precedes the conversion of the volumes.
"""
from waves_common import *

enter_sandbox("3g")
cluster = Cluster(gateway_count=1, extra_config=NO_READ_CACHE).start("--profile", "6+3", "--tablets", "1")
client = cluster.create_client()
bodies = {f"key-{index}": generate_body(index, 100 * KIB) for index in range(60)}
put_objects(client, {**bodies, "large": generate_body(0, 12 * MIB)})
stopped_names = [get_host_name(cluster, chunk["node"]) for chunk in locate_rows(cluster, "large")[0]["chunks"][:3]]
cluster.kill_nodes(*stopped_names)
wait_until(lambda: get_node_states(cluster, stopped_names) == {"down"})
cluster.run_admin("convert", "--to", "6+2", "--all")
cluster.run_admin("convert", "pause")
cluster.start_nodes(*stopped_names)
cluster.run_admin("wait", "healthy")
bodies = {key: body for key, body in bodies.items() if locate_rows(cluster, key)[0]["profile"] == "6+3"}
for arguments in [("gc", "--wait"), ("convert", "cancel")][::-1 if IS_CONTROL else 1]:
    cluster.run_admin(*arguments)
rows = [locate_rows(cluster, key)[0] for key in bodies]
volume = rows[0]["chunks"][0]["shard"].rsplit("-", 2)[0]
cluster.kill_nodes(*(path.parent.parent.name for path in cluster.directory.glob(f"data/s*/shards/{volume}-*-d0[012].v1")))
unreadable_keys = list_unreadable_keys(client, bodies)
finish(not unreadable_keys, f"{len(bodies)} objects were 6+3 after the pause, and are now {dict(collections.Counter(row['profile'] for row in rows))}; "
                            f"{len(unreadable_keys)} are unreadable with 3 nodes down, expected 0")
