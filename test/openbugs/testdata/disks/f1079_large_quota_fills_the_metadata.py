#!/usr/bin/env python3
"""Promise (docs/guide/customers.md#quotas): a quota keeps one customer from using up the cluster's space.

Trigger: a customer with a quota of 1 TiB stores empty objects with long keys and large headers.
What happens: the metadata disk becomes low on space, and another customer's PUT gets 507.
Cause: a quota admits one record per 4 KiB, whatever the size of the records and of the metadata disks.
The control has a quota of 1 MiB.
"""
import concurrent.futures

from harness import *

enter_sandbox("2g")
cluster = Cluster(metadata_count=1, storage_count=9, gateway_count=1)
directory = cluster.get_node_directory("m1")
directory.mkdir(parents=True, exist_ok=True)
subprocess.run(["mount", "-t", "tmpfs", "-o", "size=256m", "tmpfs", directory], check=True)
cluster.start("--tablets", "1")
key = json.loads(cluster.run_admin("key", "create", "--customer", "large", "--json").stdout)
cluster.run_admin("customer", "set", "large", "--quota", "1MiB" if IS_CONTROL else "1TiB")
client, other_client = S3Client(f"http://{cluster.addresses['g1']}:9000", key["access_key"], key["secret_key"]), cluster.create_client()
if (client.send("PUT", "/large").status, other_client.send("PUT", "/other").status, other_client.send("PUT", "/other/first").status) != (200, 200, 200):
    finish(None, "the set-up has failed")


def put_object(_):
    headers = {name: os.urandom(950).hex() for name in ("x-amz-meta-a", "cache-control", "content-disposition")}
    return client.send("PUT", "/large/" + os.urandom(500).hex(), headers=headers).status


with concurrent.futures.ThreadPoolExecutor(8) as pool:
    for batch_count in range(1, 201):
        statuses = set(pool.map(put_object, range(250)))
        # A compaction can end the first shortages before this PUT.
        status = other_client.send("PUT", "/other/second").status
        if status != 200 or 403 in statuses:
            break
finish({200: True, 507: False}.get(status), f"after {250 * batch_count} PUTs, the last with {statuses}, another customer's gets {status}")
