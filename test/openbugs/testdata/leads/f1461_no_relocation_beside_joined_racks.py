#!/usr/bin/env python3
"""Promise: guarantees 13 and 14, and the limit "A disk fails ... and no rack has a spare node": the relocation restores the rack
tolerance once the node has returned.

Trigger: 12+3 on 5 racks, of which r4 has 4 nodes and the others 3. The files of r0 name r1 by mistake. A disk in r2 fails, is
repaired onto the spare node of r4, and is replaced. All nodes are up again, but no shard returns to r2. The loss of r4, which the
mistake does not involve, makes every object unreadable.
Control: the files keep their racks.
Cause: Relocate and isRelocationUseful accept only a placement that survives a joined rack, and none exists. The fix of F1432
added the recorded racks to PlaceSlots, but not to those.
"""
from joined_racks_common import *

enter_sandbox("2g")
cluster, bodies = start_cluster([3, 3, 3, 3, 4])
restart_rack(cluster, "r0", "r0" if IS_CONTROL else "r1")
cluster.run_admin("settings", "--repair-delay", "2s")
cluster.kill_nodes("s20")
wait_until(lambda: get_node_states(cluster)["s20"] == "lost" and set(count_vulnerable_objects(cluster, bodies)) == {"r4"})
cluster.run_admin("settings", "--repair-delay", "15m")
shutil.rmtree(cluster.get_node_directory("s20"))
cluster.get_node_directory("s20").mkdir()
cluster.start_nodes("s20")
wait_until(lambda: sum(node["state"] == "up" for node in cluster.get_status()["nodes"]) == len(cluster.addresses))
poll_condition(lambda: not count_vulnerable_objects(cluster, bodies), 20)
finish_with_rack_loss(cluster, bodies, "r4")
