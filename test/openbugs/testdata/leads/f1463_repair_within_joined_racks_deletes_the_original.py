#!/usr/bin/env python3
"""Promise: guarantee 13. After a repair without a spare node in its rack, the node's return restores the rack tolerance.

Trigger: 12+3 on 5 racks, of which r1 has 4 nodes and the others 3. The files of r0 name r1 by mistake. A node of r0 is down for
longer than the repair delay, is repaired onto the spare node of r1, and returns with an intact disk. Its shards are not
reinstated, so the loss of r1 makes every object unreadable.
Control: the files keep their racks.
Cause: listDisplacedByRepair compares the joined racks, so it finds the copy in the original's domain, and the original retires.
No relocation follows, as in F1461.
"""
from joined_racks_common import *

enter_sandbox("2g")
cluster, bodies = start_cluster([3, 4, 3, 3, 3])
restart_rack(cluster, "r0", "r0" if IS_CONTROL else "r1")
cluster.run_admin("settings", "--repair-delay", "2s")
cluster.kill_nodes("s00")
wait_until(lambda: get_node_states(cluster)["s00"] == "lost" and set(count_vulnerable_objects(cluster, bodies)) == {"r1"})
time.sleep(5)
cluster.start_nodes("s00")
wait_until(lambda: get_node_states(cluster)["s00"] == "up")
cluster.run_admin("settings", "--repair-delay", "15m")
time.sleep(10)
finish_with_rack_loss(cluster, bodies, "r1")
