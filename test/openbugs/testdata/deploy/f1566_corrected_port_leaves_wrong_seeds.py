#!/usr/bin/env python3
"""Promise: one mistake of an operator is within the tolerance, so a `deploy` with the original flags undoes a mistaken one.

Trigger: hosts have two disks. One run has `--port 7101`, and the next `--port 7100`.
What happens: the seeds keep port 7101, on which storage nodes listen, so every command fails.
The control omits the mistaken run.
"""
from deploy_common import *

enter_sandbox("4g")
FIELDS = "roles=storage,metadata disks=@/a,@/b"
run_deploy(FIELDS)
start_cluster()
if not IS_CONTROL:
    run_deploy(FIELDS, "--port", "7101")
run_deploy(FIELDS, "--port", "7100")
result = run_admin("status", "--json", "--timeout", "10s", check=False)
finish('"nodes"' in result.stdout, f"status exited with {result.returncode}: {result.stderr.strip()[-200:]}")
