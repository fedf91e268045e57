#!/usr/bin/env python3
"""A node that two metadata servers cannot reach is marked down and lost, although all other nodes reach it (F535).

Promise: the manual lists this as a known issue. A cluster without a node fault stays at full redundancy, and a scrub finishes (guarantee 14).
Trigger: the links from one storage node to its prober and to its one witness drop all packets. The script finds the pair by trial.
What happens: the node is down with "no answer", and lost after the repair delay. Without a spare node the cluster stays degraded.
The control breaks only the link to the root's leader.
Cause: selectWitness (internal/control/coordinator/liveness/witness.go) is a fixed function of the node's address, and is never rotated.
"""
import itertools

from leads_common import *

enter_sandbox()
cluster = Cluster(4, 15, 1, 5).start("--profile", "12+3", "--repair-delay", "10s")
put_objects(cluster.create_client(), generate_bodies("key", 4, 2 * MIB))
leader = get_host_name(cluster, cluster.get_status()["tablets"][0]["leader"])
for links in [[leader]] if IS_CONTROL else itertools.combinations(cluster.get_names("m"), 2):
    cluster.restore_links()
    wait_until(lambda: get_node_states(cluster)["s1"] == "up")
    cluster.cut_links(["s1"], list(links))
    if poll_condition(lambda: get_node_states(cluster)["s1"] != "up", 12) and not poll_condition(lambda: get_node_states(cluster)["s1"] == "up", 40):
        status = cluster.get_status()
        finish(False, f"without its links to {links}, s1 is {get_node_states(cluster)['s1']} after 40 s; health is {status['health']}: {status['problems']}"[:500])
finish(True, "s1 has stayed up")
