#!/usr/bin/env python3
"""F1410: a healthy gateway refuses one PUT per bucket whose default encryption has changed while another could not reach it.

Trigger: the link between g1 and g2 is cut while the defaults change through g2. 20 s after its repair, g1 gets a PUT for each
bucket. --control changes the defaults after the repair.
Cause: evictBucketOnAllGateways calls each gateway once, and a cached bucket record never expires.
"""
from harness import *

DOCUMENT = (b"<ServerSideEncryptionConfiguration><Rule><ApplyServerSideEncryptionByDefault><SSEAlgorithm>AES256</SSEAlgorithm>"
            b"</ApplyServerSideEncryptionByDefault></Rule></ServerSideEncryptionConfiguration>")
enter_sandbox("2g")
cluster = Cluster(metadata_count=3, storage_count=9, gateway_count=2, rack_count=3).start("--tablets", "2")
first, second = cluster.create_client("g1"), cluster.create_client("g2")
buckets = [f"/bucket-{index}" for index in range(3)]


def change_defaults():
    for bucket in buckets:
        assert second.send("PUT", bucket, DOCUMENT, {"encryption": ""}).status == 200


for bucket in buckets:
    assert first.send("PUT", bucket).status == first.send("PUT", f"{bucket}/key", b"x").status == 200
cluster.cut_links(["g1"], ["g2"])
time.sleep(2)
if not IS_CONTROL:
    change_defaults()
cluster.restore_links()
cluster.run_admin("wait", "healthy")
time.sleep(20)
if IS_CONTROL:
    change_defaults()
statuses = [first.send("PUT", f"{bucket}/key", b"x").status for bucket in buckets]
finish(set(statuses) == {200}, f"statuses of the PUTs: {statuses}")
