#!/usr/bin/env python3
"""Promise: one mistake of an operator is within the tolerance, so a `deploy` with the original list undoes a mistaken one.

Trigger: hosts run with the disks a,b. One run lists only b, and the next a,b again. All hosts restart with its files.
What happens: the metadata roles stay on b, which has no replica, so no request succeeds. Only the mistaken run has a notice.
The control omits the mistaken run.
"""
from deploy_common import *

enter_sandbox("4g")
FIELDS = "roles=storage,metadata disks=@/a,@/b"
run_deploy(FIELDS)
client = start_cluster()
if not IS_CONTROL:
    run_deploy("roles=storage,metadata disks=@/b")
run_deploy(FIELDS)
restart_and_check_object(client)
