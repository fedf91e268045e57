#!/usr/bin/env python3
"""Promise (docs/guide/credentials.md#roles-of-nodes): after a change of roles, "Once the node has loaded the new file, the
cluster revokes the certificate that it had before".

Trigger: `deploy` removes a host's gateway role and adds a storage host. The first host restarts with the file of the new host by
mistake, and then gets its own. Its former certificate stays valid, is in no list, and still runs a gateway.
Control: the host gets its own file at once.
Cause: since the fix of F1381, RevokeReplacedCertificate skips both changes, because one side of each has a foreign name. The
first change overwrites the only record of the former serial number.
"""
from leads_common import *

enter_sandbox("1g")
cluster = Cluster(3, 9, 1, 3)
cluster.add_host("x1", "storage,gateway", "r0")
cluster.start("--tablets", "1")


def get_credentials_path(name):
    return next(cluster.get_config_path(name).parent.glob("*.pem"))


cluster.kill_nodes("x1", number=signal.SIGTERM)
former_files = {path: path.read_bytes() for path in cluster.get_config_path("x1").parent.iterdir() if path.is_file()}
cluster.host_lines[-1] = cluster.host_lines[-1].replace("storage,gateway", "storage")
cluster.add_host("x2", "storage", "r1")
cluster.deploy()
current_credentials = get_credentials_path("x1").read_bytes()
if not IS_CONTROL:
    get_credentials_path("x1").write_bytes(get_credentials_path("x2").read_bytes())
cluster.start_nodes("x1")
time.sleep(4)
get_credentials_path("x1").write_bytes(current_credentials)
time.sleep(10)
if get_node_states(cluster)["x1"] != "up":
    finish(None, "node x1 is not up with its current certificate")
revoked_count = cluster.run_admin("credentials", "list").stdout.count("revoked")
cluster.kill_nodes("x1", number=signal.SIGTERM)
for path, content in former_files.items():
    path.write_bytes(content)
cluster.start_nodes("x1")
is_serving = poll_condition(lambda: cluster.create_client("x1", timeout=2).send("GET", "/").status == 200, 6)
finish(not is_serving, f"revoked certificates: {revoked_count}; a gateway with the former certificate serves requests: {is_serving}")
