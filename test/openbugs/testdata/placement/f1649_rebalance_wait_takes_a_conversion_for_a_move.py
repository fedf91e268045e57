#!/usr/bin/env python3
"""Promise (docs/guide/nodes.md#add-hosts; F1561, F1562): `node rebalance --cohort a --wait` returns once cohort a has finished.

Trigger: cohort a is even, and has a paused split. Cohort b has a slow rebalance.
What happens: the wait for a lasts as long as b has a running move, although a has no planned or running move.
Cause: getRebalanceRemainder (internal/admin/nodeadmin/rebalance.go) infers a running move from a move in any cohort and a node of
its own cohorts whose planned bytes differ from the stored ones. The pending shards of a conversion differ too.
The control has no rebalance of b. With --no-conversion a has no split, and the wait succeeds too.
"""
from harness import *


def start_uneven_cluster():
    cluster = Cluster(metadata_count=1, storage_count=0, gateway_count=1)
    for cohort in "ab":
        for index in range(16):
            cluster.add_host(f"s{cohort}{index}", "storage", f"r{index % 6}", cohort)
    cluster.start("--chunk-size", "64KiB", "--volume-size", "3MiB", "--profile", "6+3", "--tablets", "1")
    client = cluster.create_client()
    bodies = {"/bucket": b"", **{f"/bucket/{index}": generate_body(index, 768 * KIB) for index in range(160)}}
    if any(client.send("PUT", path, body).status != 200 for path, body in bodies.items()):
        finish(None, "no verdict: a PUT has failed")
    for cohort in "ab":
        cluster.add_host(f"new-{cohort}", "storage", "r5", cohort)
    cluster.deploy()
    cluster.start_nodes("new-a", "new-b")
    wait_until(lambda: len(cluster.get_status()["nodes"]) == len(cluster.addresses))
    cluster.run_admin("wait", "healthy")
    return cluster


def count_planned_moves(cluster, cohort):
    report = json.loads(cluster.run_admin("node", "rebalance", "--dry-run", "--json", "--cohort", cohort).stdout)
    return report["planned"]["volume_count"]


enter_sandbox("1g")
cluster = start_uneven_cluster()
cluster.run_admin("convert", "--to", "12+3", "--cohort", "a", "--wait")
cluster.run_admin("node", "rebalance", "--cohort", "a", "--wait")
cluster.run_admin("settings", "--conversion-cap", "0.01%")
if "--no-conversion" not in sys.argv:
    cluster.run_admin("convert", "--to", "6+3", "--cohort", "a")
    time.sleep(3)
    cluster.run_admin("convert", "pause", "--cohort", "a", "--timeout", "2m")
    # The split's new parities may need moves of their own.
    cluster.run_admin("node", "rebalance", "--cohort", "a", "--wait", "--timeout", "30s")
cluster.run_admin("settings", "--repair-cap", "0.001%")
time.sleep(2)
if not IS_CONTROL:
    cluster.run_admin("node", "rebalance", "--cohort", "b")
    time.sleep(2)
if count_planned_moves(cluster, "a") > 0:
    finish(None, "no verdict: cohort a is not even")
result = cluster.run_admin("node", "rebalance", "--cohort", "a", "--wait", "--timeout", "20s", check=False)
finish(result.returncode == 0, f"the wait for cohort a exits with {result.returncode}: {result.stderr.strip().splitlines()[-1:]}")
