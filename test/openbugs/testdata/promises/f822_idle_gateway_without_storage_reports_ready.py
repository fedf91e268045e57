#!/usr/bin/env python3
"""A gateway that is cut off from all storage nodes reports that it is ready until a client's request has failed.

Promise: `/-/ready` answers 503 while a gateway is cut off (install.md#put-a-load-balancer-in-front).

Trigger: the links between one gateway without requests and all storage nodes fail. It still reaches the metadata servers.

What happens: `/-/ready` answers 200 for the whole 40 s of polls, even when `status` lists the gateway as down. A load balancer
thus sends it the next requests, which get 503 after about 5 s. Only those make it report 503.

Cause: detectIsolation (internal/server/isolation.go) probes only the metadata servers, and checkReadiness (readiness.go) ignores
that its own map has the gateway down.

The control cuts the links to the metadata servers instead.
"""
from promises_common import *
import urllib.request

enter_sandbox()
cluster = Cluster(metadata_count=3, storage_count=9, gateway_count=2, rack_count=3).start()
client = cluster.create_client()
require_status(client.send("PUT", "/bucket"), 200)


def get_readiness_status():
    try:
        return urllib.request.urlopen(client.endpoint + "/-/ready", timeout=5).status
    except urllib.error.HTTPError as error:
        return error.code


cluster.cut_links(["g1"], cluster.get_names("m" if IS_CONTROL else "s"))
for _ in range(20):
    time.sleep(2)
    readiness_status = get_readiness_status()
[state] = [node["state"] for node in cluster.get_status()["nodes"] if node["name"] == cluster.addresses["g1"] + "-0"]
response = client.send("PUT", "/bucket/key", generate_body(0, MIB))
finish(readiness_status == 503 or response.status == 200, f"after 40 s: /-/ready {readiness_status}, state {state}, PUT {response.status}")
