#!/usr/bin/env python3
"""Below format level 5, the drain of F1671 is still accepted, and leaves most voters in one rack while `status` is healthy.

Promise: docs/guide/nodes.md: "Voters count the two racks of a moved metadata server as one", and "`status` is degraded while a tablet
would not survive an unconfirmed rack". Neither names a format level.
Trigger: the upgrade from 275d141b is not finalized. Of 12 metadata servers in 4 racks, two move from r0 to r1, unconfirmed. The drain of
the 3 servers of r3 is accepted, after which r1 has 5 of 9 voters.
Controls: --control confirms the move, --finalize finalizes the upgrade, and --no-drain omits the drain.
Cause: joinServerRacks (internal/cluster/voterracks.go) joins nothing below level 5, so listUnconfirmedRackRefusals finds nothing.
RELEASED_RESTRIPE_BINARY is the path of 275d141b.
"""
from placement_common import *

enter_sandbox("2g")
set_script_timeout(300)
PARITY_COUNT = 3
cluster = Cluster(4 * PARITY_COUNT, 0, 1, rack_count=4, extra_config=NO_READ_CACHE)
for index in range(12 + PARITY_COUNT):
    cluster.add_host(f"s{index + 1}", "storage", f"r{index // PARITY_COUNT}")
cluster.binary = os.environ["RELEASED_RESTRIPE_BINARY"]
cluster.start("--tablets", "1", "--profile", f"12+{PARITY_COUNT}", "--parity-slots", PARITY_COUNT, "--chunk-size", "64KiB")
cluster.kill_nodes(*cluster.addresses, number=signal.SIGTERM)
cluster.binary = BINARY
cluster.start_nodes(*cluster.addresses)
cluster.run_admin("wait", "healthy")
if "--finalize" in sys.argv:
    cluster.run_admin("upgrade", "finalize")
wait_until(lambda: cluster.create_client().send("GET", "/").status == 200)
client = cluster.create_client(timeout=15)
bodies = put_objects(client, generate_bodies("key", 4, 768 * KIB))
moved_names = ["m1", "m5"]
cluster.kill_nodes(*moved_names, number=signal.SIGTERM)
for name in moved_names:
    cluster.set_config(name, rack="r1")
    cluster.racks[name] = "r1"
cluster.start_nodes(*moved_names)
wait_until(lambda: sum(bool(node.get("unconfirmed")) for node in cluster.get_status()["nodes"]) == len(moved_names))
if IS_CONTROL:
    cluster.run_admin("node", "confirm", *(get_node_name(cluster, name) for name in moved_names))
print_command(cluster, "wait", "healthy", "--timeout", "40s")
drained_names = [get_node_name(cluster, name) for name in cluster.get_names("m") if cluster.racks[name] == "r3"]
if "--no-drain" not in sys.argv:
    print_command(cluster, "node", "drain", *drained_names, "--wait", "--timeout", "60s")
print_command(cluster, "wait", "healthy", "--timeout", "10s")
print_command(cluster, "status")
cluster.kill_nodes(*(name for name in cluster.addresses if cluster.racks[name] == "r1"))
time.sleep(10)
response = client.send("PUT", "/bucket/after", b"body")
unreadable_keys = list_unreadable_keys(client, bodies)
finish(not unreadable_keys and response.status == 200,
       f"without rack r1, {len(unreadable_keys)} of {len(bodies)} objects are unreadable, and a PUT gets {response.status} {response.body[:300]}")
