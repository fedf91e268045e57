#!/usr/bin/env python3
"""Promise (docs/guide/encryption.md#add-or-rotate-the-master-key): after the line of a retired master key is deleted, the next
`deploy` "asks the cluster whether that key is retired, and removes it from the gateways' files".

Trigger: a gateway's host leaves the host list, the master key is rotated and the former one deleted, and the host is listed again.
What happens: every `deploy` fails with "the cluster has not retired: restore it from that file", which is false.
Cause: the fix of F1330 ignores the stale copy only while its host is unlisted. loadMasterKeys still requires the active key
to follow the retired one in that copy, which was not rewritten during the rotation.
The control keeps the host in the list throughout.
"""
from harness import *

enter_sandbox("1g")
cluster = Cluster(metadata_count=1, storage_count=9, gateway_count=2).start()
deployment_directory, host_list_path = cluster.directory / "deployment", cluster.directory / "hosts.txt"


def run_deploy(host_lines, check=True):
    host_list_path.write_text("\n".join(host_lines) + "\n")
    return cluster.run_admin("deploy", "--dir", deployment_directory, host_list_path, check=check)


cluster.kill_nodes("g2")
interim_lines = cluster.host_lines if IS_CONTROL else cluster.host_lines[:-1]
run_deploy(interim_lines)
cluster.run_admin("encryption", "add-master-key")
run_deploy(interim_lines)
wait_until(lambda: cluster.run_admin("encryption", "activate", "--skip-unreachable-gateways", check=False).returncode == 0)
master_key_path = deployment_directory / "master.key"
master_key_path.write_text(master_key_path.read_text().splitlines()[-1] + "\n")
run_deploy(interim_lines)
result = run_deploy(cluster.host_lines, check=False)
finish(result.returncode == 0, f"deploy exits with {result.returncode}: {result.stderr.strip().splitlines()[-1]}")
