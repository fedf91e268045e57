#!/usr/bin/env python3
"""With the journal on flash, a disk that returns after a change of its node's cohort adds a failure instead of withdrawing one.

Promise: docs/guide/retuning.md: "A failure is a node that is lost with a failed disk, returns empty, is removed while down, or
is silent for 7 days", and journal/bugs/f1384: a disk that returns withdraws its failure.
Trigger: a node's disk is replaced twice, the node is confirmed in another cohort, and the second disk is put back. The new cohort
counts a failure, and the old one keeps both. With --lose-identity, the second disk has lost identity.json instead, and its failure stays.
Control: the default journal.
Cause: FormerDisks (advice/record.go) belongs to one cohort's record, and a derived identity has no ShardDiskID.
"""
from placement_common import *

enter_sandbox("1g")
set_script_timeout(200)
LOSES_IDENTITY = "--lose-identity" in sys.argv
(SCRATCH / "journal").mkdir()
cluster = Cluster(3, 12, 1, extra_config={} if IS_CONTROL else {"s1": {"journal_directory": SCRATCH / "journal"}}).start()
put_objects(cluster.create_client(), generate_bodies("object", 4, 6 * MIB))
directory = cluster.get_node_directory("s1")


def exchange_disk(removed_name, inserted_name=None):
    """Inserts an empty disk, which start_nodes formats, unless inserted_name is set. Returns the failure count of each cohort."""
    cluster.kill_nodes("s1", number=signal.SIGTERM)
    directory.rename(SCRATCH / removed_name)
    (SCRATCH / inserted_name).rename(directory) if inserted_name else directory.mkdir()
    cluster.start_nodes("s1")
    time.sleep(5)
    cluster.run_admin("wait", "healthy")
    report = json.loads(cluster.run_admin("cohort", "list", "--json").stdout)
    return [cohort["own_failure_rate"]["failure_count"] for cohort in (report["cohorts"] if isinstance(report, dict) else report)]


failure_counts = [exchange_disk("first")]
if LOSES_IDENTITY:
    cluster.kill_nodes("s1", number=signal.SIGTERM)
    (directory / "identity.json").unlink()
    cluster.start_nodes("s1", formats_empty_disks=False)
    time.sleep(3)
failure_counts.append(exchange_disk("second"))
if not LOSES_IDENTITY:
    cluster.kill_nodes("s1", number=signal.SIGTERM)
    cluster.set_config("s1", cohort="other")
    cluster.start_nodes("s1")
    time.sleep(3)
    cluster.run_admin("node", "confirm", get_node_name(cluster, "s1"))
    time.sleep(3)
failure_counts.append(exchange_disk("third", "second"))
finish(sum(failure_counts[2]) <= 1, f"failures by cohort after two replacements and the return of the second disk: {failure_counts}")
