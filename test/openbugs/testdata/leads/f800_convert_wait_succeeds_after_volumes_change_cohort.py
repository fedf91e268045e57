#!/usr/bin/env python3
"""`convert --wait` exits with 0 while most volumes are unconverted, if they have moved to a cohort that had finished earlier.

Promise: `convert --wait` returns "when every selected volume is converted and its old parity is deleted".
Trigger: `convert --to 6+3 --all --wait` with the cohorts old and new, of which new has no volume left and so finishes first. `node confirm` then moves
the nodes of the running split from old to new. The control omits the confirmation.
What happens: old has no volume now, new still counts as finished, and the command exits with 0 at once.
Cause: Tracker.recordProgress (internal/control/coordinator/wave/tracker.go) only adds to Progress.FinishedCohorts, and Client.WaitForConversion
(internal/admin/waveadmin/conversion.go) trusts that list although CohortBacklogs has volumes of that cohort.
"""
from leads_common import *

enter_sandbox()
cluster = Cluster(3, 0, 1, 5, deploy_flags=("--link-bandwidth", "100Mbit"))
for index in range(15):
    cluster.add_host(f"s{index + 1}", "storage", f"r{index % 5}", "old")
moved_names = cluster.get_names("s")
cluster.start("--profile", "12+3", "--conversion-cap", "5%")
put_objects(cluster.create_client(), generate_bodies("key", 20, 12 * MIB))
for name, cohort in ("s16", "old"), ("s17", "new"):
    cluster.add_host(name, "storage", "r5", cohort)
cluster.deploy()
cluster.kill_nodes(*moved_names, number=signal.SIGTERM)
for name in moved_names:
    cluster.set_config(name, cohort="new")
cluster.start_nodes(*cluster.get_names("s"))
wait_until(lambda: list(get_node_states(cluster).values()) == ["up"] * len(cluster.addresses))
cluster.run_admin("wait", "healthy")

command = start_command(cluster, "convert", "--to", "6+3", "--all", "--wait")
time.sleep(4)
if not IS_CONTROL:
    cluster.run_admin("node", "confirm", *(get_node_name(cluster, name) for name in moved_names))
print(command.communicate(timeout=180)[0][-700:])
unconverted_bytes = cluster.get_status()["logical_bytes_by_profile"].get("12+3", 0)
finish(command.returncode != 0 or unconverted_bytes == 0,
       f"`convert --wait` exited with {command.returncode}, and {unconverted_bytes // MIB} of 240 MiB are still at 12+3")
