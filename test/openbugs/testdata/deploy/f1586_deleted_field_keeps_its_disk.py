#!/usr/bin/env python3
"""Promise: one mistake of an operator is within the tolerance, so a `deploy` with the original list undoes a mistaken one.

Trigger: a line gets `journal_disk`, or that of a host without the storage role gets `metadata_disk`. After one `deploy`,
the field is deleted again.
What happens: the next run keeps both directories without a notice, although no server has used them.
The control omits the mistaken run.
"""
from harness import *

enter_sandbox("64m")
deployment_directory, host_list_path = SCRATCH / "deployment", SCRATCH / "hosts.txt"


def run_deploy(metadata_field="", journal_field=""):
    host_list_path.write_text(f"127.0.14.1 roles=metadata {metadata_field}\n127.0.14.2 roles=storage {journal_field}\n")
    subprocess.run([BINARY, "deploy", "--dir", deployment_directory, host_list_path], capture_output=True, check=True)


run_deploy()
if not IS_CONTROL:
    run_deploy("metadata_disk=/mistaken", "journal_disk=/mistaken")
run_deploy()
file_count = sum("/mistaken" in path.read_text() for path in deployment_directory.glob("hosts/*/*.yaml"))
finish(file_count == 0, f"{file_count} files still name the directory of the deleted field")
