#!/usr/bin/env python3
"""Draining one node during a split discards the split's progress on other nodes, so the wave exceeds its bound without any fault.

Promise: each of a conversion's network, disk read and disk write bytes is at most 1.05 times the minimum, plus 256 KiB per volume, with relocations
reported apart (guarantee 16). Outside the window, "builds stop and keep their progress".
Trigger: the conversion window closes on a split that is over half done. One of 20 nodes, which holds parity, is drained. The window opens again.
What happens: each volume with a parity slot on that node starts its split from the beginning. The control omits the drain.
Cause: replaceLostTargets (internal/control/planner/operation.go) moves a suspended conversion's target only if its node is lost. After a drain,
resumeConversion finds another node in one slot, and drops all of the suspended shards.
"""
from leads_common import *

enter_sandbox()
cluster = Cluster(3, 20, 1, 5, deploy_flags=("--link-bandwidth", "200Mbit")).start("--profile", "12+3", "--volume-size", "192MiB")
bodies = put_objects(cluster.create_client(), generate_bodies("key", 60, 12 * MIB))
parity_counts = collections.Counter(chunk["node"] for key in bodies for chunk in locate_rows(cluster, key)[0]["chunks"][12:])
volume_count = cluster.get_status()["volume_count"]
cluster.run_admin("convert", "--to", "6+3", "--all")
wait_until(lambda: (report := get_conversion_status(cluster))["measured"]["network_bytes"] > 0.5 * report["minimum"]["network_bytes"] > 0, 120)
cluster.run_admin("settings", "--conversion-window", format_closed_window())
time.sleep(5)
if not IS_CONTROL:
    cluster.run_admin("node", "drain", parity_counts.most_common(1)[0][0], "--wait")
cluster.run_admin("settings", "--conversion-window", "always")
report = wait_until(lambda: (report := get_conversion_status(cluster))["state"] == "finished" and report, 120)
measured, minimum = report["measured"], report["minimum"]
finish(all(measured[key] <= 1.05 * minimum[key] + volume_count * 256 * KIB for key in minimum),
       "measured/minimum: " + ", ".join(f"{key} {measured[key] / minimum[key]:.2f}" for key in minimum))
