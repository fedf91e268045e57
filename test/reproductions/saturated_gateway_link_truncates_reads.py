#!/usr/bin/env python3
"""A1, A8, B4: a gateway refuses no request while the nodes are reachable; under overload, requests wait.

Trigger: default settings, no faults. The gateway's link to the nodes has 50 Mbit/s (LINK_MEGABITS) and a 40 ms queue.
120 clients (CLIENT_COUNT) each GET one 8 MiB object at the same time. The control sends the same GETs 4 at a time.
Expected: every GET returns its object. The script ends at the first failure, which only some runs have.
"""
from concurrent.futures import ThreadPoolExecutor, as_completed
from harness import *

LINK_MEGABITS, CLIENT_COUNT = int(os.environ.get("LINK_MEGABITS", 50)), int(os.environ.get("CLIENT_COUNT", 120))
enter_sandbox("2g")
subprocess.run("ip link set lo mtu 9000", shell=True, check=True)
cluster = Cluster(gateway_count=1, extra_config={"g": {"link_bandwidth": f"{LINK_MEGABITS}Mbit"}}).start()
client, body = cluster.create_client(timeout=300), generate_body(1, 8 * MIB)
paths = [f"/bucket/key-{index % 40}" for index in range(CLIENT_COUNT)]
if {client.send("PUT", "/bucket").status, *(client.send("PUT", path, body).status for path in set(paths))} != {200}:
    finish(None, "PUT failed")
subprocess.run(["tc", "-batch", "-"], text=True, check=True, input=f"""qdisc add dev lo root handle 1: htb
class add dev lo parent 1: classid 1:1 htb rate {LINK_MEGABITS}mbit quantum 60000
qdisc add dev lo parent 1:1 bfifo limit {LINK_MEGABITS * 5000}
filter add dev lo parent 1: protocol ip u32 match ip dst {cluster.addresses["g1"]}/32 match ip src 127.0.{cluster.subnet}.0/24 flowid 1:1
""")
start_time = time.monotonic()
executor = ThreadPoolExecutor(4 if IS_CONTROL else CLIENT_COUNT)
for future in as_completed(executor.submit(client.send, "GET", path) for path in paths):
    if (response := future.result()).body != body:
        print(*cluster.read_log("g1").splitlines()[-2:], sep="\n")
        finish(False, f"a GET failed after {time.monotonic() - start_time:.0f} s with {response.status} {response.body[:240]}; "
                      f"nodes: {dict(collections.Counter(node['state'] for node in cluster.get_status()['nodes']))}")
finish(True, f"{len(paths)} GETs succeeded in {time.monotonic() - start_time:.0f} s")
