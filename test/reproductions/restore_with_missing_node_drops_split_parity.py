#!/usr/bin/env python3
"""Promise (V7, B1; docs/backup.md): after a restore, "the parity of a split stays while the rack tolerance depends on it".

Set-up, as in F88: a backup at 12+3 in 5 racks, a split to 6+3, and the removal of one rack.
Trigger: one storage node is down while the backup is restored, and returns directly afterwards with its disk.
Expected: every object survives the loss of any one rack. --control leaves that node running.
"""
from restore_common import *

enter_sandbox()
cluster = Cluster(storage_count=20, rack_count=5, gateway_count=1, extra_config={"g": {"read_cache_size": 0}}).start("--profile", "12+3", "--repair-delay", "8s")
client, bodies = cluster.create_client(), {f"/bucket/key-{index}": generate_body(index, 3 * MIB) for index in range(24)}
require_status(client.send("PUT", "/bucket"), 200)
put_objects(client, bodies)
backup_directory = create_backup(cluster, "backup")
cluster.run_admin("convert", "--to", "6+3", "--all", "--wait")
*racks, removed_names = ([name for name in cluster.get_names("s") if cluster.racks[name] == f"r{index}"] for index in range(5))
cluster.run_admin("node", "drain", *get_node_names(cluster, *removed_names), "--wait")
cluster.run_admin("node", "remove", *get_node_names(cluster, *removed_names))
stopped_names = [] if IS_CONTROL else ["s1"]
cluster.kill_nodes(*removed_names, *stopped_names)
restore_backup(cluster, backup_directory, "--max-missing-nodes", 5)
cluster.start_nodes(*stopped_names)
print("wait healthy:", cluster.run_admin("wait", "healthy", "--timeout", "40s", check=False).returncode)
cluster.run_admin("metadata", "release-quarantine", "--delete-newer-data")
print("gc:", cluster.run_admin("gc", "--wait", "--no-pack", "--timeout", "20s", check=False).stderr)
print({key: value for key, value in cluster.get_status().items() if key in ("healthy", "warnings", "stored_bytes", "logical_bytes_rack_vulnerable")})
failure_counts = []
for names in racks:
    cluster.kill_nodes(*names)
    failure_counts.append(len(list_failed_reads(client, bodies)))
    cluster.start_nodes(*names)
    cluster.run_admin("wait", "healthy", "--timeout", "20s", check=False)
    if failure_counts[-1]:
        break
finish(not any(failure_counts), f"unreadable of {len(bodies)} objects without each rack: {failure_counts}")
