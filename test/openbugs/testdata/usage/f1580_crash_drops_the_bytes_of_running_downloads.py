#!/usr/bin/env python3
"""Promise (docs/guide/customers.md#usage): a gateway's crash loses the traffic of "normally 5 seconds".

Trigger: the gateway is killed 15 s into a download, which a bandwidth limit slows down.
What happens: none of its bytes is billed.
Cause: a request is metered only when its handler returns.
The control closes the download before the crash.
"""
from usage_common import *

enter_sandbox("1g")
cluster = Cluster(metadata_count=1, storage_count=9, gateway_count=1).start()
client = create_customer_client(cluster, "acme")
require_status(client.send("PUT", "/bucket"), 200)
require_status(client.send("PUT", "/bucket/key", generate_body(0, 64 * MIB)), 200)
cluster.run_admin("customer", "set", "acme", "--bandwidth", "1MiB/s")
time.sleep(2)
target, headers = client.sign_request("GET", "/bucket/key")
connection = http.client.HTTPConnection(client.host, timeout=60)
connection.request("GET", target, headers=headers)
response = connection.getresponse()
received_bytes = len(response.read(15 * MIB))
if IS_CONTROL:
    response.close()
    connection.close()
time.sleep(REPORT_DELAY_SECONDS)
cluster.kill_nodes("g1")
billed_bytes = get_customer_usage(cluster, "acme")["egress_bytes"]
finish(billed_bytes >= received_bytes, f"{received_bytes} bytes were received 8 s before the crash, and egress_bytes is {billed_bytes}")
