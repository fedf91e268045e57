#!/usr/bin/env python3
"""Promise: docs/guide/nodes.md: the storage nodes of a machine count as one host (F1183, L10).

Trigger: two machines with 9 storage nodes each, on separate addresses, without `host`, 6+3. All machines reboot. 4 nodes per
machine start with the metadata servers; the addresses of the others drop packets for 10 s (START_DELAY; 4 s passes).
The failure domain rises from node to host, and all data is split to 3+3. Control: the same start with unchanged boot IDs.
Cause (from the code): the late nodes are still recorded as up, with the previous boot IDs, so two machines count as four hosts
in RaiseFailureDomain. HasUncertainHosts requires exactly one running machine.
"""
from machines_common import *

enter_sandbox("2g")
cluster = MachineCluster(lambda name: "control" if name[0] != "s" else "ab"[int(name[1:]) > 9], metadata_count=3, gateway_count=1, rack_count=1)
cluster.start("--volume-size", "64MiB", "--tablets", "2")
client = cluster.create_client(timeout=15)
if {client.send("PUT", path, body).status for path, body in [("/bucket", b""), ("/bucket/key", generate_body(1, 30 * MIB))]} != {200}:
    finish(None, "the first PUTs have failed")


def describe_state():
    domain = re.search(r"failure-domain +(\w+)", cluster.run_admin("settings").stdout)[1]
    return domain, re.findall(r"in profile (\S+):", cluster.run_admin("status").stdout)


before = describe_state()
cluster.kill_nodes(*cluster.addresses)
if not IS_CONTROL:
    for machine in "control", "a", "b":
        (cluster.directory / f"{machine}.boot_id").unlink()
early_names = cluster.list_nodes_of("control") + cluster.list_nodes_of("a")[:4] + cluster.list_nodes_of("b")[:4]
cluster.cut_links([name for name in cluster.addresses if name not in early_names])
cluster.start_nodes(*early_names)
time.sleep(float(os.environ.get("START_DELAY", 10)))
cluster.restore_links()
cluster.start_nodes(*(name for name in cluster.addresses if name not in early_names))
time.sleep(20)
after = describe_state()
finish(after == before if before[1] == ["6+3"] else None, f"failure domain and profiles: {before} before, {after} after")
