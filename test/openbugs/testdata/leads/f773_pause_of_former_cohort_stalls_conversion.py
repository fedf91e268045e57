#!/usr/bin/env python3
"""A pause of a cohort stalls the conversion of volumes that have left that cohort.

Promise: `convert pause --cohort` "holds every conversion in those cohorts", and no others.
Trigger: during a split of both cohorts, `node confirm` moves all nodes of some volumes from cohort old to cohort new.
Then `convert pause --cohort old`.
What happens: the builds of those volumes start no further batch while old is paused, although no shard of theirs is in old. `convert status`
says "paused in old, finished in new", although new holds all unconverted data. The control omits the pause.
Cause: volumeBuild.newPlan (internal/control/converter/build.go) sets Job.Cohorts once per step, and Queue.startBatchesLocked
(internal/storage/build/queue.go) holds those jobs while the leader keeps polling them.
"""
from leads_common import *

enter_sandbox()
cluster = Cluster(3, 0, 1, 5, deploy_flags=("--link-bandwidth", "100Mbit"))
for index in range(15):
    cluster.add_host(f"s{index + 1}", "storage", f"r{index % 5}", "old")
moved_names = cluster.get_names("s")
cluster.start("--profile", "12+3", "--conversion-cap", "5%")
put_objects(cluster.create_client(), generate_bodies("key", 20, 12 * MIB))
for name, cohort in ("s16", "old"), ("s17", "new"):
    cluster.add_host(name, "storage", "r5", cohort)
cluster.deploy()
cluster.kill_nodes(*moved_names, number=signal.SIGTERM)
for name in moved_names:
    cluster.set_config(name, cohort="new")
cluster.start_nodes(*cluster.get_names("s"))
wait_until(lambda: list(get_node_states(cluster).values()) == ["up"] * len(cluster.addresses))
cluster.run_admin("wait", "healthy")

cluster.run_admin("convert", "--to", "6+3", "--all")
wait_until(lambda: get_conversion_status(cluster)["measured"]["network_bytes"] > 8 * MIB)
cluster.run_admin("node", "confirm", *(get_node_name(cluster, name) for name in moved_names))
if not IS_CONTROL:
    print_command(cluster, "convert", "pause", "--cohort", "old")
cluster.run_admin("settings", "--conversion-cap", "100%")
is_converted = poll_condition(lambda: not cluster.get_status()["logical_bytes_by_profile"].get("12+3"), 90)
print_command(cluster, "convert", "status")
if is_converted:
    finish(True, "all volumes are converted")
print_command(cluster, "cohort", "list")
cluster.run_admin("convert", "resume", "--cohort", "old")
if not poll_condition(lambda: not cluster.get_status()["logical_bytes_by_profile"].get("12+3"), 45):
    finish(None, "the wave has not finished after the resumption either")
finish(False, "the volumes of cohort new were not converted in 90 s without a cap, until cohort old was resumed")
