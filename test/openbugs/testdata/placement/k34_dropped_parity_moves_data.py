#!/usr/bin/env python3
"""Promise: a conversion sends at most 1.05 times the minimum, plus 256 KiB per volume.

Trigger: 3+3 is converted to 4+1 on 6 racks, so data slots must change their rack. Control: 18 racks.
"""
from harness import *

enter_sandbox("2g")
cluster = Cluster(3, 18, 1, 18 if IS_CONTROL else 6)
cluster.start("--tablets", "1", "--profile", "3+3", "--chunk-size", "256KiB", "--volume-size", "6MiB")
client = cluster.create_client()
client.send("PUT", "/bucket")
if {client.send("PUT", f"/bucket/{index}", generate_body(index, 3 * MIB)).status for index in range(24)} != {200}:
    finish(None, "a PUT has failed")
volume_count = cluster.get_status()["volume_count"]
report = json.loads(cluster.run_admin("convert", "--to", "4+1", "--all", "--wait", "--json").stdout)
measured_bytes, minimum_bytes = report["measured"]["network_bytes"], report["minimum"]["network_bytes"]
finish(measured_bytes <= 1.05 * minimum_bytes + volume_count * 256 * KIB, f"the conversion sent {measured_bytes / minimum_bytes:.2f} times the minimum")
