#!/usr/bin/env python3
"""Promise (docs/guide/backup.md#back-up): a backup runs online. It fails if it is paused for a minute, or if tablets are added.

Trigger: multipart uploads were begun before their keys moved, here by the conversion that follows an upgrade. Clients complete
them, about 100 per second, while a backup is written to a disk whose fsync takes 100 ms. That delay stands for any export that is
not instantaneous: a larger tablet needs proportionally fewer completions per second. No node fails. The control begins the
uploads after the conversion.

What happens: `metadata backup` exits with 1 and deletes its directory: "uploads with parts in tablets [...] were completed during
each of 20 exports: repeat the backup".

Cause: backup.exportCluster exports a stale home again. The new snapshot of that tablet has later commits in its outbox, whose homes
are then stale in turn. That ends only when the foreign uploads run out, and the loop gives up after maxExportRoundCount rounds.

Expected: every backup succeeds. Needs strace.
"""
import threading
from restore_common import *

enter_sandbox()
cluster = Cluster(metadata_count=6, storage_count=15, gateway_count=1, rack_count=5)
cluster.binary = os.environ["OLD_RESTRIPE_BINARY"]
cluster.start("--tablets", "24")
client, bucket_count = cluster.create_client(), 24
for index in range(bucket_count):
    require_status(client.send("PUT", f"/bucket-{index}"), 200)


def begin_upload(index):
    path = f"/bucket-{index % bucket_count}/key-{index}"
    upload_id = re.search(rb"<UploadId>(.*?)<", require_status(client.send("POST", path, query={"uploads": ""}), 200).body)[1].decode()
    etag = require_status(client.send("PUT", path, b"part", query={"uploadId": upload_id, "partNumber": 1}), 200).headers["etag"]
    return path, upload_id, etag


def is_converted():
    ranges = cluster.get_status()["ranges"]
    return ranges["range_count"] and not ranges["hashed_bucket_count"] and not ranges["transfers"]


def complete_uploads():
    while len(uploads) > 2:
        path, upload_id, etag = uploads.pop()
        body = f"<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>{etag}</ETag></Part></CompleteMultipartUpload>"
        client.send("POST", path, body.encode(), query={"uploadId": upload_id})
        time.sleep(0.01)


if not IS_CONTROL:
    uploads = map_concurrently(begin_upload, range(3000))
cluster.kill_nodes(*cluster.addresses, number=signal.SIGTERM)
cluster.binary = BINARY
cluster.start_nodes(*cluster.addresses)
wait_for_gateways(cluster)
cluster.run_admin("wait", "healthy")
wait_until(is_converted, 120)
if IS_CONTROL:
    uploads = map_concurrently(begin_upload, range(3000))

for _ in range(2):
    threading.Thread(target=complete_uploads, daemon=True).start()
backup_count = 0
while len(uploads) > 300:
    backup_count += 1
    result = subprocess.run(["strace", "-f", "--seccomp-bpf", "-o", "/dev/null", "-e", "trace=fsync", "-e", "inject=fsync:delay_exit=100000",
                             BINARY, "metadata", "backup", cluster.directory / f"backup-{backup_count}",
                             "--config", cluster.directory / "deployment/admin.yaml"], capture_output=True, text=True)
    if result.returncode:
        finish(False if result.stderr.startswith("restripe:") else None, f"backup {backup_count} failed: {result.stderr.strip()}")
finish(True, f"{backup_count} backups succeeded")
