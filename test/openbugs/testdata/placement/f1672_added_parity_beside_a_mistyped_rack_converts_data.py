#!/usr/bin/env python3
"""Beside a mistyped rack, a conversion to 12+4 puts the new parity in another cohort, so the data ends in 6+4.

Promise: an unconfirmed rack converts no data.
Trigger: cohort default has 12+3 on 16 nodes in 6 racks, and cohort old has 6+3 on 3 others. The 2 files of r4 name r0 by mistake.
Then default is converted to 12+4. No node fails.
Control: the files keep their racks.
Cause: PlaceSlots prefers the joined racks to the cohort, and overridesConversion (planner/placer.go) lets a conversion that only adds
tolerance use any node. The fix of F1593 restricts only relocations.
"""
from placement_common import *

enter_sandbox("2g")
set_script_timeout(240)
cluster = Cluster(3, 16, 1, extra_config=NO_READ_CACHE)
cluster.start("--tablets", "1", "--profile", "12+3", "--parity-slots", "4", "--chunk-size", "64KiB", "--volume-size", "1536KiB", "--garbage-delay", "1s")
bodies = put_objects(cluster.create_client(), generate_bodies("key", 32, 768 * KIB), 1)
old_names = [f"s{17 + index}" for index in range(9)]
for index, name in enumerate(old_names):
    cluster.add_host(name, "storage", f"old{index % 3}", cohort="old")
cluster.deploy()
cluster.start_nodes(*old_names)
wait_until(lambda: set(old_names) <= set(get_node_states(cluster)))
cluster.run_admin("convert", "--cohort", "old", "--to", "6+3", "--wait", "--timeout", "60s")


def restart_fifth_rack(configured_rack):
    names = ["s5", "s11"]
    cluster.kill_nodes(*names, number=signal.SIGTERM)
    for name in names:
        cluster.set_config(name, rack=configured_rack)
    cluster.start_nodes(*names)
    expected_count = 0 if configured_rack == "r4" else len(names)
    wait_until(lambda: sum(bool(node.get("unconfirmed")) for node in cluster.get_status()["nodes"]) == expected_count)
    time.sleep(5)


def count_profiles():
    return collections.Counter(row["profile"] for key in bodies for row in locate_rows(cluster, key))


restart_fifth_rack("r4" if IS_CONTROL else "r0")
log_event("before the conversion:", count_profiles())
print_command(cluster, "convert", "--cohort", "default", "--to", "12+4", "--wait", "--timeout", "40s", max_length=700)
restart_fifth_rack("r4")
poll_condition(lambda: set(count_profiles()) == {"12+4"}, 15)
profile_counts = count_profiles()
finish(set(profile_counts) == {"12+4"}, f"after the correction, the objects have the profiles {dict(profile_counts)}")
