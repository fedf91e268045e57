#!/usr/bin/env python3
"""New hosts that join a divided or renamed rack before `node confirm` mark its running nodes down.

Promise: docs/guide/nodes.md: a renaming or division "has no conflict".
Trigger: one storage node of each of 6 racks moves into a new rack of its own. The cluster is healthy, and only warns. Then one new host joins each new rack.
What happens: the 6 moved nodes go down with `rack conflict`. `status` reports a negative tolerance and the outage "reads are refused", although every
node runs and every GET succeeds. They are lost after the repair delay.
With --rolling-restart, all racks are renamed and get one new host, which starts first (the order of F1187). The manual's restart loop then
hangs at its first host: that node is down with `rack conflict`, and `maintenance end --wait` has no timeout.
Control: the same steps without new hosts.
Cause: findRackRenamings (internal/cluster/unifiedracks.go) counts the nodes that were first recorded under the new name in configuredCounts, so each
new host counts against the renaming that it joins.
"""
from placement_common import *

enter_sandbox("2g")
set_script_timeout(240)
IS_ROLLING_RESTART = "--rolling-restart" in sys.argv
cluster = Cluster(3, 18, 1, extra_config=NO_READ_CACHE).start("--tablets", "2", "--profile", "12+3")
client = cluster.create_client()
bodies = put_objects(client, generate_bodies("object", 6, 13 * MIB))
changed_names = list(cluster.addresses) if IS_ROLLING_RESTART else cluster.get_names("s")[:6]
changed_addresses = {cluster.addresses[name] for name in changed_names}
cluster.host_lines = [line.replace("rack=", "rack=hall1-") if line.split()[0] in changed_addresses else line for line in cluster.host_lines]


def start_new_hosts():
    new_names = [] if IS_CONTROL else [f"s{19 + index}" for index in range(6)]
    for index, name in enumerate(new_names):
        cluster.add_host(name, "storage", f"hall1-r{index}")
    cluster.deploy()
    cluster.start_nodes(*new_names)
    time.sleep(10)


if IS_ROLLING_RESTART:
    start_new_hosts()
    cluster.run_admin("node", "maintenance", "start", "--host", cluster.addresses["s1"], "--wait")
    cluster.kill_nodes("s1", number=signal.SIGTERM)
    cluster.start_nodes("s1")
    print_command(cluster, "node", "maintenance", "end", "--host", cluster.addresses["s1"], "--wait", "--timeout", "30s")
else:
    cluster.deploy()
    cluster.kill_nodes(*changed_names, number=signal.SIGTERM)
    cluster.start_nodes(*changed_names)
    time.sleep(5)
    cluster.run_admin("wait", "healthy", "--timeout", "60s")
    start_new_hosts()
status = cluster.get_status()
down_reasons = [node.get("reason") for node in status["nodes"] if node["state"] != "up"]
finish(not down_reasons, f"running nodes that count as down: {down_reasons}; health: {status['health']} {status['outages']}; "
                         f"unreadable objects: {len(list_unreadable_keys(client, bodies))}")
