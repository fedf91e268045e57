#!/usr/bin/env python3
"""With the journals on flash, a disk failure is removed from the cohort's record once the disk is replaced.

Promise: "The cluster counts its own disk-days and failures over 2 years. A failure is a node that is lost with a failed
disk, returns empty, ..." (docs/guide/retuning.md); the advice and --apply-advice rest on that count.
Trigger: hosts have a journal_disk, as docs/guide/nodes.md recommends for hard disks. Three data disks fail with EIO, are
lost and repaired, and are then replaced by the manual's procedure: stop, mount the new disk, `format`, start.
What happens: `cohort list` counts 3 failures until the replacement, and 0 after it. A cohort that is maintained thus shows
no failures however fast it ages, which is the advice's reason for 12+3. The control has the default journal, and keeps 3.
Cause: survey.deriveIdentity (internal/server/nodedisk/survey.go) takes the node ID from the superblock that is left on the
flash device, so Format gives the new disk the failed disk's ID. cohortRecord.updateOutages
(internal/control/coordinator/advice/record.go) takes a returning ID for a disk that has returned with its data.
"""
from disks_common import *

FAILED_NAMES = ["h04-1", "h05-1", "h06-1"]


def count_failures():
    report = json.loads(cluster.run_admin("cohort", "list", "--json").stdout)
    [cohort] = report["cohorts"] if isinstance(report, dict) else report
    return cohort["own_failure_rate"]["failure_count"]


enter_sandbox()
cluster = HostCluster(host_count=12, disk_count=2, has_journal_disk=not IS_CONTROL)
cluster.deploy()
disks = {name: LoopDisk(cluster.get_node_directory(name), size="4G") for name in FAILED_NAMES}
client = cluster.start("--repair-delay", "10s").create_client()
put_objects(client, [6 * MIB] * 8)

for disk in disks.values():
    disk.cut_power()
wait_until(lambda: count_failures() == len(FAILED_NAMES), 100)
cluster.run_admin("wait", "healthy")
print(f"before the replacement, the cohort counts {count_failures()} failures")

cluster.kill_nodes(*FAILED_NAMES, number=signal.SIGTERM)
for name, disk in disks.items():
    replace_disk(disk)
    if (result := cluster.format_node(name)).returncode:
        finish(None, f"format of {name} has failed: {result.stderr}")
cluster.start_nodes(*FAILED_NAMES)
wait_until(lambda: all(node["state"] == "up" for node in cluster.get_status()["nodes"]))
cluster.run_admin("wait", "healthy")
time.sleep(12)
finish(count_failures() == len(FAILED_NAMES), f"{len(FAILED_NAMES)} disks have failed and been replaced; the cohort counts {count_failures()} failures")
