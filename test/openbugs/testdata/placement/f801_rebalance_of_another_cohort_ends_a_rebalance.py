#!/usr/bin/env python3
"""`node rebalance --cohort B` silently ends the rebalance of cohort A, whose `--wait` then exits with 0.

Promise: "The cluster stores each request, so the work goes on" (docs/guide/nodes.md). `--wait` returns "when it has finished", and a rebalance gives each
node its share within 5%.
Trigger: cohort a gets new hosts, and `node rebalance --cohort a --wait` runs. Meanwhile `node rebalance --cohort b` is started for another cohort.
What happens: no command mentions a replacement. The first exits with 0 once the moves in progress have ended, with most moves of cohort a not made,
and no rebalance is running. The control omits the second command.
Cause: setRebalance (internal/control/coordinator/rebalance.go) overwrites Rebalance.Cohorts, and Client.WaitForRebalance (internal/admin/nodeadmin/rebalance.go)
waits for whichever rebalance runs, without comparing its cohorts or StartedAt with its own.
"""
from placement_common import *

enter_sandbox("2g")
cluster = Cluster(metadata_count=3, storage_count=0, gateway_count=1, deploy_flags=["--link-bandwidth", "100Mbit"])
for index in range(15):
    cluster.add_host(f"s{index + 1}", "storage", f"r{index % 5}", "a")
cluster.start("--volume-size", "2MiB", "--chunk-size", "64KiB", "--staging-chunk-size", "64KiB", "--repair-cap", "8%", "--conversion-cap", "8%")
put_objects(cluster.create_client(), generate_bodies("key", 300, 768 * KIB))
for index in range(15, 45):
    cluster.add_host(f"s{index + 1}", "storage", f"r{index % 5}", "a" if index < 30 else "b")
cluster.deploy()
cluster.start_nodes(*cluster.get_names("s")[15:])
wait_until(lambda: list(get_node_states(cluster).values()).count("up") == len(cluster.addresses))
cluster.run_admin("wait", "healthy")


def plan_rebalance():
    return json.loads(cluster.run_admin("node", "rebalance", "--cohort", "a", "--dry-run", "--json").stdout)


initial_bytes = plan_rebalance()["planned_bytes"]
with ThreadPoolExecutor(1) as pool:
    waiting = pool.submit(cluster.run_admin, "node", "rebalance", "--cohort", "a", "--wait", "--timeout", "180s", check=False)
    wait_until(lambda: plan_rebalance()["moving_volume_count"] > 0)
    if not IS_CONTROL and print_command(cluster, "node", "rebalance", "--cohort", "b", max_length=300).returncode:
        finish(True, "the second rebalance was refused")
    result = waiting.result()
log_event(f"node rebalance --cohort a --wait: exit code {result.returncode}\n{result.stdout[:300]}")
plan = plan_rebalance()
if result.returncode and IS_CONTROL:
    finish(None, result.stderr[-300:])
finish(result.returncode != 0 or plan["planned_bytes"] < initial_bytes / 10,
       f"--wait exited with {result.returncode}; {plan['planned_bytes']} of {initial_bytes} bytes remain to be moved, and running is {plan['running']}")
