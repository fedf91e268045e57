#!/usr/bin/env python3
"""A repair beside a mistyped rack takes a node of another cohort, which converts the data. The correction does not undo it.

Promise: an unconfirmed rack converts no data.
Trigger: cohort default has 12+3 on 6 racks of 3, and cohort old has 6+3 on 3 others. The files of r0 name r1 by mistake.
Then a node of r2 is lost, although r0 and r1 have spare nodes of its cohort.
Control: the files keep their racks.
Cause: PlaceSlots (internal/placement/slots.go) prefers the joined racks to the cohort, and a shared volume takes the more durable policy.
"""
from placement_common import *

enter_sandbox("1g")
set_script_timeout(240)
cluster = Cluster(3, 18, 1, extra_config=NO_READ_CACHE)
cluster.start("--tablets", "1", "--profile", "12+3", "--chunk-size", "64KiB", "--volume-size", "1536KiB", "--garbage-delay", "1s", "--repair-delay", "10s")
bodies = put_objects(cluster.create_client(), generate_bodies("key", 12, 768 * KIB), 1)
old_names = [f"s{19 + index}" for index in range(9)]
for index, name in enumerate(old_names):
    cluster.add_host(name, "storage", f"old{index % 3}", cohort="old")
cluster.deploy()
cluster.start_nodes(*old_names)
wait_until(lambda: set(old_names) <= set(get_node_states(cluster)))
cluster.run_admin("convert", "--cohort", "old", "--to", "6+3", "--wait", "--timeout", "60s")


def restart_first_rack(configured_rack):
    names = ["s1", "s7", "s13"]
    cluster.kill_nodes(*names, number=signal.SIGTERM)
    for name in names:
        cluster.set_config(name, rack=configured_rack)
    cluster.start_nodes(*names)
    expected_count = 0 if configured_rack == "r0" else len(names)
    wait_until(lambda: sum(bool(node.get("unconfirmed")) for node in cluster.get_status()["nodes"]) == expected_count)
    cluster.run_admin("wait", "healthy", "--timeout", "60s")


def list_converted_keys():
    return [key for key in bodies if any(row["profile"] != "12+3" for row in locate_rows(cluster, key))]


restart_first_rack("r0" if IS_CONTROL else "r1")
if list_converted_keys():
    finish(None, "objects are converted before the repair")
cluster.kill_nodes("s3")
wait_until(lambda: get_node_states(cluster)["s3"] == "lost")
cluster.run_admin("wait", "healthy", "--timeout", "60s")
poll_condition(list_converted_keys, 10)
restart_first_rack("r0")
poll_condition(lambda: not list_converted_keys(), 10)
converted_keys = list_converted_keys()
finish(not converted_keys, f"after the correction, {len(converted_keys)} of {len(bodies)} objects are not in 12+3")
