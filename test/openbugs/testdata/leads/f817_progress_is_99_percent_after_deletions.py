#!/usr/bin/env python3
"""After deletions, a split that has most of its live data still to build reports 99%.

Promise: `convert status` shows the wave's progress (docs/guide/retuning.md).
Trigger: the window closes on a split that is about half done. The oldest 60% of the objects, whose rows are built first, are deleted and collected.
What happens: the progress jumps to 99% with no volume converted, and stays there while nearly all live data is built. The control deletes nothing.
Cause: ConversionReport.estimateProgress (internal/admin/waveadmin/conversion.go) divides the bytes sent for all rows by the minimum of the live rows.
"""
from leads_common import *

enter_sandbox()
cluster = Cluster(3, 15, 1, 5, deploy_flags=("--link-bandwidth", "200Mbit")).start("--profile", "12+3", "--garbage-delay", "1s")
client = cluster.create_client()
bodies = put_objects(client, generate_bodies("key", 50, 12 * MIB))
cluster.run_admin("convert", "--to", "6+3", "--all")
wait_until(lambda: (report := get_conversion_status(cluster))["measured"]["network_bytes"] > 0.35 * report["minimum"]["network_bytes"] > 0, 120)
cluster.run_admin("settings", "--conversion-window", format_closed_window())
time.sleep(5)
if not IS_CONTROL:
    for key in list(bodies)[:30]:
        client.send("DELETE", f"/bucket/{key}")
    cluster.run_admin("gc", "--wait", "--timeout", "30s", check=False)
time.sleep(5)
held = get_conversion_status(cluster)
cluster.run_admin("settings", "--conversion-window", "always")
final = wait_until(lambda: (report := get_conversion_status(cluster))["state"] == "finished" and report, 120)
remaining_bytes = final["measured"]["network_bytes"] - held["measured"]["network_bytes"]
actual_fraction = held["measured"]["network_bytes"] / final["measured"]["network_bytes"]
finish(held["progress_fraction"] < actual_fraction + 0.15,
       f"the progress was {held['progress_fraction']:.0%} when {actual_fraction:.0%} of the wave's bytes were sent, and {remaining_bytes // MIB} MiB remained")
