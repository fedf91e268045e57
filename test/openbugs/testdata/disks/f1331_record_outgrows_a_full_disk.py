#!/usr/bin/env python3
"""Promise (docs/guide/credentials.md#revoke-a-certificate): a revocation returns once the nodes refuse the certificate.

Trigger: another file fills the file system of a storage node, whose protection.json has no spare bytes, as the former release
writes it. Revocations then grow that file beyond 4 KiB.
What happens: `credentials revoke` times out, although that node refuses the certificate too.
Cause: the command waits until every node that is up has stored the record, and the record needs another block.
The control does not fill the file system.
"""
from harness import *

enter_sandbox("2g")
cluster = Cluster(metadata_count=1, storage_count=9, gateway_count=1)
directory = cluster.get_node_directory("s9")
directory.mkdir(parents=True, exist_ok=True)
subprocess.run(["mount", "-t", "tmpfs", "-o", "size=300m", "tmpfs", directory], check=True)
cluster.start()
wait_until((directory / "protection.json").exists)
cluster.kill_nodes("s9", number=signal.SIGTERM)
(directory / "protection.json.tmp").unlink(missing_ok=True)
(directory / "protection.json").write_text((directory / "protection.json").read_text().rstrip(" "))
if not IS_CONTROL:
    subprocess.run(["dd", "if=/dev/zero", f"of={directory}/filler", "bs=4k"], capture_output=True)
cluster.start_nodes("s9")
cluster.run_admin("wait", "healthy", "--timeout", "5s", check=False)
for index in range(120):
    result = cluster.run_admin("credentials", "revoke", f"{2**158 + index:x}", "--timeout", "20s", check=False)
    if result.returncode:
        finish(False if "has yet to store" in result.stderr else None, f"revocation {index + 1} fails: {result.stderr.strip()}")
finish(True, "all revocations have succeeded")
