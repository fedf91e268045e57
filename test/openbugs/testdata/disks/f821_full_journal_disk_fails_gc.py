#!/usr/bin/env python3
"""A full journal device makes `gc --wait` and `convert --wait` fail, although no deleted byte or old shard remains.

Promise: full disks lose nothing, and deletes work (guarantee 12); `gc --wait` fails if deleted bytes may remain, and
`convert --wait` exits with 0 once old parity is deleted (docs/reference/cli.md).
Trigger: another program fills the journal_disk of 3 hosts before their nodes have created both journal files. Small writes go on.
What happens: the journal file is created with 0 bytes. Every sweep of those nodes then fails with ENOSPC, so `gc --wait`
reports that deleted bytes may remain, and `convert --wait` that old shard files cannot be deleted. The control fills nothing.
Cause: journal.emptySegment (internal/storage/shardstore/checkpoint.go) must write a header for a segment with needsReset,
also if the file has never held a record, and Store.EraseJournal returns that error.
"""
from disks_common import *

HOSTS = ["h04", "h05", "h06"]

enter_sandbox()
cluster = HostCluster(has_journal_disk=True)
journal_disks = [LoopDisk(cluster.get_journal_disk(host), size="512M") for host in HOSTS]
client = cluster.start("--volume-size", "12MiB").create_client()
for disk in [] if IS_CONTROL else journal_disks:
    subprocess.run(["fallocate", "-l", "1G", disk.directory / "filler"], capture_output=True)
    for index in range(3):
        subprocess.run(["dd", "if=/dev/zero", f"of={disk.directory}/filler-{index}", "bs=4k", "conv=fsync"], capture_output=True)
bodies = put_objects(client, [20 * KIB] * 200 + [300 * KIB] * 100)
print({str(path.relative_to(cluster.directory)): path.stat().st_size for disk in journal_disks for path in disk.directory.glob("*/journal-*")})
results = [print_command(cluster, "gc", "--wait", "--timeout", "80s"),
           print_command(cluster, "convert", "--to", "12+3", "--cohort", "default", "--wait", "--timeout", "80s")]
if list_unreadable_paths(client, bodies):
    finish(False, "objects are unreadable")
finish(not any(result.returncode for result in results), f"gc and convert exited with {[result.returncode for result in results]}")
