#!/usr/bin/env python3
"""Promise (docs/guide/backup.md#restore): a restore surveys the shard files of every storage node that runs with its disk.

Trigger: another file fills the file system of a storage node, which stays up and serves its shards.
What happens: the restore counts that node as missing, so four such nodes make it ask for --max-missing-nodes.
Cause: each node must store the restore's epoch, in a new file.
The control does not fill the file system.
"""
from restore_common import *

enter_sandbox("2g")
cluster = Cluster(metadata_count=1, storage_count=9, gateway_count=1)
directory = cluster.get_node_directory("s9")
directory.mkdir(parents=True, exist_ok=True)
subprocess.run(["mount", "-t", "tmpfs", "-o", "size=300m", "tmpfs", directory], check=True)
cluster.start("--tablets", "1")
wait_until((directory / "protection.json").exists)
backup_directory = create_backup(cluster, "backup")
if not IS_CONTROL:
    subprocess.run(["dd", "if=/dev/zero", f"of={directory}/filler", "bs=4k"], capture_output=True)
empty_metadata_servers(cluster)
output = cluster.run_admin("metadata", "restore", backup_directory).stdout
missing_lines = [line for line in output.splitlines() if line.startswith("Missing storage nodes")]
finish(not missing_lines, f"the restore reports: {missing_lines}")
