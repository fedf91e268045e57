#!/usr/bin/env python3
"""Promise (docs/guide/customers.md#usage): only a gateway's crash loses requests.

Trigger: the metadata servers stop before the gateway, as they can if all nodes get SIGTERM at once.
What happens: the requests since the gateway's last report are not billed. Its log has a warning.
Cause: the unreported activity is only in memory, and the last report needs the root.
The control stops the gateway first.
"""
from usage_common import *

enter_sandbox("1g")
cluster = Cluster(metadata_count=1, storage_count=9, gateway_count=1).start()
client = create_customer_client(cluster, "acme")
require_status(client.send("PUT", "/bucket"), 200)
request_count = 1
# A periodic report may precede one stop, but hardly all of them.
for _ in range(3):
    for _ in range(10):
        require_status(client.send("HEAD", "/bucket"), 200)
        request_count += 1
    for name in ("g1", "m1") if IS_CONTROL else ("m1", "g1"):
        cluster.kill_nodes(name, number=signal.SIGTERM)
    cluster.start_nodes("m1", "g1")
    cluster.run_admin("wait", "healthy")
    wait_until(lambda: cluster.create_client().send("GET", "/").status == 200)
billed_count = get_customer_usage(cluster, "acme")["request_count"]
finish(billed_count >= request_count, f"{billed_count} of {request_count} requests are billed")
