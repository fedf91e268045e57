#!/usr/bin/env python3
"""Promise: one mistake of an operator is within the tolerance, so a `deploy` with the original list undoes a mistaken one.

Trigger: the file of disk b has an edited link_bandwidth. One run omits disk a, and the next lists it again.
What happens: the edit is gone, so the caps refer to 5 Gbit instead of 1 Gbit. Only the mistaken run names it.
The control omits the mistaken run.
"""
from deploy_common import *

enter_sandbox("64m")
FIELDS, HOST = "roles=storage,metadata disks=@/a,@/b", METADATA_HOSTS[0]
path = DEPLOYMENT_DIRECTORY / "hosts" / HOST / f"{HOST}-1.yaml"
run_deploy(FIELDS)
path.write_text(re.sub(r"(?m)^link_bandwidth: .*", "link_bandwidth: 1Gbit", path.read_text()))
if not IS_CONTROL:
    run_deploy("roles=storage,metadata disks=@/b")
run_deploy(FIELDS)
finish(read_key(path, "link_bandwidth") == "1Gbit", f"link_bandwidth is {read_key(path, 'link_bandwidth')}")
