#!/usr/bin/env python3
"""A repeated `deploy` silently deletes `trusted_proxies` that an operator has added to a gateway's file.

Promise: `deploy` "keeps your edits in `deployment/hosts` until the list or a flag changes the same key, names
each". `trusted_proxies` is not among the keys that only the list sets.
Trigger: add `trusted_proxies: [10.0.0.1]` and `capacity: 10TiB` to a file, and deploy again with the same list.
What happens: `capacity` is kept and named. `trusted_proxies` is deleted without a notice, so after the next restart
the access log has the load balancer's address for every client.
Cause: internal/admin/deploy/overrides.go, decodeKeyValues, keeps only scalar values.
The script passes if each edited key is kept, or named in the output.
"""
from reports_common import *

enter_sandbox()
directory, host_list = SCRATCH / "deployment", "host1 rack=r1 roles=storage,metadata,gateway\n"
if run_deploy(directory, host_list).returncode:
    finish(None, "the first deploy failed")
[path] = directory.glob("hosts/host1/*.yaml")
edits = {"capacity": "10TiB"} | ({} if IS_CONTROL else {"trusted_proxies": "[10.0.0.1]"})
path.write_text(path.read_text() + "".join(f"{key}: {value}\n" for key, value in edits.items()))

result = run_deploy(directory, host_list)
dropped_keys = [key for key in edits if key not in path.read_text() + result.stdout + result.stderr]
finish(not dropped_keys, f"deploy exited with {result.returncode}; keys dropped without a notice: {dropped_keys}")
