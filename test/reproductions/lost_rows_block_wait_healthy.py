#!/usr/bin/env python3
"""Promise (docs/backup.md#restore): step 4 runs `wait healthy`, and only then lists the unreadable objects.

After the backup, one object is deleted and collected. Trigger: 4 nodes of its row are drained and removed.
Expected: `wait healthy` returns after the restore. --control removes 3 nodes.
"""
from restore_common import *

enter_sandbox()
cluster = Cluster(storage_count=24, gateway_count=1).start("--profile", "12+3", "--repair-delay", "5s")
client = cluster.create_client()
require_status(client.send("PUT", "/bucket"), 200)
put_objects(client, {"/bucket/key": generate_body(0, 12 * MIB)})
backup_directory, names = create_backup(cluster, "backup"), list_holder_names(cluster, "bucket", "key")[:3 if IS_CONTROL else 4]
require_status(client.send("DELETE", "/bucket/key"), 204)
cluster.run_admin("gc", "--wait")
cluster.run_admin("node", "drain", *get_node_names(cluster, *names), "--wait")
cluster.run_admin("node", "remove", *get_node_names(cluster, *names))
cluster.kill_nodes(*names)
print(restore_backup(cluster, backup_directory, "--max-missing-nodes", 4))
result = cluster.run_admin("wait", "healthy", "--timeout", "30s", check=False)
finish(result.returncode == 0, f"wait healthy exits with {result.returncode}: {result.stderr}")
