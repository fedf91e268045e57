#!/usr/bin/env python3
"""With the journal on flash, a working disk that returns with its data adds a failure to its cohort instead of withdrawing one.

Promise: docs/guide/retuning.md: "A failure is a node that is lost with a failed disk, returns empty, is removed while down, or is silent for 7 days."
Trigger: a node with a journal_directory has had one replacement. Its working disk is then replaced by mistake, and put back.
What happens: the cohort counts 3 failures for 2 empty disks, of which one has been undone. The control has the default journal, and counts 1.
Cause: countReplacedDisks (advice/record.go, F802) counts every change of ShardDiskID, also that back to an earlier ID, and never withdraws one.
"""
from placement_common import *

enter_sandbox("1g")
set_script_timeout(200)
(SCRATCH / "journal").mkdir()
cluster = Cluster(3, 12, 1, extra_config={} if IS_CONTROL else {"s1": {"journal_directory": SCRATCH / "journal"}}).start()
put_objects(cluster.create_client(), generate_bodies("object", 4, 6 * MIB))
directory = cluster.get_node_directory("s1")


def exchange_disk(removed_name, inserted_name=None):
    """Inserts an empty disk, which start_nodes formats, unless inserted_name is set. Returns the cohort's failure count."""
    cluster.kill_nodes("s1", number=signal.SIGTERM)
    directory.rename(SCRATCH / removed_name)
    (SCRATCH / inserted_name).rename(directory) if inserted_name else directory.mkdir()
    cluster.start_nodes("s1")
    time.sleep(5)
    cluster.run_admin("wait", "healthy")
    report = json.loads(cluster.run_admin("cohort", "list", "--json").stdout)
    [cohort] = report["cohorts"] if isinstance(report, dict) else report
    return cohort["own_failure_rate"]["failure_count"]


failure_counts = [exchange_disk("first"), exchange_disk("second"), exchange_disk("third", "second")]
finish(failure_counts[2] <= failure_counts[1], f"failures after two replacements and the return of the second disk: {failure_counts}")
