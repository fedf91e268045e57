#!/usr/bin/env python3
"""A node with a replaced disk cannot register while one link, that to the root's leader, is broken, although every other node reaches it.

Promise: after `format`, the node's "shards and replicas are rebuilt at once", without an operator (guarantee 14). "A silent node is also probed
from another machine" (docs/design/failures.md), so one broken link makes no node down.
Trigger: 15 storage nodes at 12+3. One is stopped for the replacement of its disk, and returns with a link to the root's leader that drops all packets.
What happens: the node does not join while that server leads the root. Without a spare node the data stays degraded, and `status` names no link.
The same link under a registered node makes the root move to another server.
The control breaks the link to another metadata server.
Cause: Registrar.registerNodes (internal/control/coordinator/membership/register.go) calls Monitor.ProbeNodes, which uses no witness.
"""
from placement_common import *

enter_sandbox("1g")
cluster = Cluster(metadata_count=8, storage_count=15, gateway_count=1, rack_count=5).start("--profile", "12+3", "--repair-delay", "15s", "--tablets", "2")
put_objects(cluster.create_client(), generate_bodies("key", 8, 3 * MIB))


def get_root_leader():
    return get_host_name(cluster, cluster.get_status()["tablets"][0]["leader"])


cluster.kill_nodes("s1")
wait_until(lambda: get_node_states(cluster)["s1"] != "up")
time.sleep(5)
root_leader = get_root_leader()
cluster.cut_links(["s1"], [min(set(cluster.get_names("m")) - {root_leader}) if IS_CONTROL else root_leader])
shutil.rmtree(cluster.get_node_directory("s1"))
cluster.get_node_directory("s1").mkdir()
cluster.start_nodes("s1")
is_up = poll_condition(lambda: get_node_states(cluster)["s1"] == "up", 70)
status = cluster.get_status()
log_event([problem[:200] for problem in status["problems"]], cluster.read_log("s1").splitlines()[-1])
if is_up and not IS_CONTROL and get_root_leader() != root_leader:
    log_event(f"the root's leader has changed from {root_leader} to {get_root_leader()}, which also ends the fault")
finish(is_up, f"s1 is {get_node_states(cluster)['s1']}, and the minimum tolerance is {status['min_fault_tolerance']}")
