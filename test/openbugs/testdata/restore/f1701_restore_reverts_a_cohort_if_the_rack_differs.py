#!/usr/bin/env python3
"""F1692 remains if the rack in the node's file differs from its record, even only in letter case: data is converted without a request.

Promise: P136 (a restore keeps cohorts), P129 (a cohort changes only after `node confirm`).
Trigger: s1 changes from the cohort "aged" to "default", and is down when `node confirm` succeeds. Then aged gets the policy 6+3.
A backup and its restore follow, and s1 returns in a new rack. With --upper-case it does not move, but its file has always spelled r0 as R0.
It is in aged again, although its file and the backup name default, and each volume with a shard on it is split.
With --old-disk, s1 returns on an old disk instead.
Control: s1 is up at the confirmation.
Cause: selectConfirmedLabels (mapstore/node.go) compares both labels at once and with !=, and then takes both stored labels.
"""
from labels_common import *

USES_UPPER_CASE = "--upper-case" in sys.argv
enter_sandbox("1g")
cluster = Cluster(0, 15, 1, rack_count=5, extra_config={"g": {"read_cache_size": 0}})
for index in range(3):
    cluster.add_host(f"m{index + 1}", "metadata", f"metadata{index}")
if USES_UPPER_CASE:
    cluster.extra_config["s1"] = {"rack": "R0"}
cluster.start("--tablets", "1", "--profile", "12+3", "--chunk-size", "64KiB", "--volume-size", "1536KiB")
client = cluster.create_client(timeout=20)
require_status(client.send("PUT", "/bucket"), 200)
bodies = {f"/bucket/key-{index}": generate_body(index, 768 * KIB) for index in range(12)}
put_objects(client, bodies)


def count_profiles():
    reports = [json.loads(cluster.run_admin("object", "locate", *path[1:].split("/"), "--json").stdout) for path in bodies]
    return dict(collections.Counter(row["profile"] for report in reports for row in report["rows"]))


def change_cohort(name, cohort):
    cluster.kill_nodes(name, number=signal.SIGTERM)
    cluster.set_config(name, cohort=cohort)
    cluster.start_nodes(name)
    wait_until(lambda: get_node_statuses(cluster, [name])[0]["unconfirmed"])
    cluster.run_admin("node", "confirm", *get_node_names(cluster, name))


change_cohort("s1", "aged")
cluster.add_host("s16", "storage", "r0", "aged")
cluster.deploy()
confirm_labels_and_stop(cluster, ["s1"], cohort="default")
cluster.start_nodes("s16")
wait_until(lambda: len(cluster.get_status()["nodes"]) == len(cluster.addresses))
cluster.run_admin("convert", "--cohort", "aged", "--to", "6+3", "--wait", "--timeout", "30s")
print("in the backup:", get_node_statuses(cluster, ["s1"]), count_profiles())
restore_backup(cluster, create_backup(cluster, "backup"))
if not USES_UPPER_CASE:
    cluster.set_config("s1", rack="r9")
cluster.start_nodes("s1")
wait_until(lambda: get_node_statuses(cluster, ["s1"])[0]["state"] == "up")
time.sleep(20)
print("after the restore:", get_node_statuses(cluster, ["s1"]), profiles := count_profiles(), cluster.run_admin("status", check=False).stdout[:1500])
finish(list(profiles) == ["12+3"], f"rows by profile: {profiles}")
