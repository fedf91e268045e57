#!/usr/bin/env python3
"""Promise: guarantees 13 and 14. With 12 metadata servers, at most 3 in a rack, a cold start without one rack needs no operator.

Trigger: 12 metadata servers in 4 racks. The file of m1 names rack r1 instead of r0 by mistake; no server has moved.
`wait healthy` succeeds. All nodes then lose power, and all nodes except those of rack r3 start again.
Requests get 503, whose message advises `declare-lost --risk-losing-writes`. With --correct-file first, it passes.
Control: the file of m1 is correct.
Cause: getRecoveryRack makes r1 a rack of 4 voters, all of whose disks may be old, so the recovery needs 10 replies.
"""
from harness import *

enter_sandbox("2g")
cluster = Cluster(0, 18, 1, 6)
for index in range(12):
    cluster.add_host(f"m{index + 1}", "metadata", f"r{index % 4}")
cluster.start("--volume-size", "64MiB", "--tablets", "1", "--profile", "6+3")
client, body = cluster.create_client(timeout=10), generate_body(1, MIB)
if {client.send("PUT", "/bucket").status, client.send("PUT", "/bucket/key", body).status} != {200}:
    finish(None, "the first PUTs have failed")
cluster.kill_nodes("m1", number=signal.SIGTERM)
if not IS_CONTROL:
    cluster.set_config("m1", rack="r1")
cluster.start_nodes("m1")
time.sleep(15)
cluster.run_admin("wait", "healthy", "--timeout", "30s")
print(cluster.run_admin("status").stdout[:1200])
cluster.kill_nodes(*cluster.addresses)
if "--correct-file" in sys.argv:
    cluster.set_config("m1", rack="r0")
absent_names = [name for name, rack in cluster.racks.items() if rack == "r3"]
cluster.start_nodes(*(name for name in cluster.addresses if name not in absent_names))
deadline = time.monotonic() + 30
while (response := client.send("GET", "/bucket/key")).status != 200 and time.monotonic() < deadline:
    time.sleep(1)
if response.status != 200:
    print(response.body[:500], cluster.run_admin("status", check=False).stderr[:600])
finish(response.status == 200, f"GET after a cold start without {absent_names}: {response.status}")
