#!/usr/bin/env python3
"""Promise: one mistake of an operator is within the tolerance, so a `deploy` with the original list undoes a mistaken one.

Trigger: the lines of the metadata hosts get `metadata_disk` for one run. All hosts restart with the files of the next.
What happens: the metadata roles stay on that empty disk, so no request succeeds. Only the mistaken run has a notice.
The control omits the mistaken run.
"""
from deploy_common import *

enter_sandbox("4g")
FIELDS = "roles=storage,metadata disks=@/a"
run_deploy(FIELDS)
client = start_cluster()
if not IS_CONTROL:
    run_deploy(FIELDS + " metadata_disk=@/ssd")
run_deploy(FIELDS)
restart_and_check_object(client)
