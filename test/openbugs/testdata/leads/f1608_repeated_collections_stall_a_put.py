#!/usr/bin/env python3
"""Promise (guarantee 13): a healthy gateway serves every request within the tolerance.

Trigger: `gc` runs every 2 s during a PUT of 36 MiB, whose gateway has a link of 40 Mbit/s to the storage nodes.
What happens: the gateway sends the same rows again and again, and the PUT does not end.
Cause: each collection seals the open volumes, and a row that is in flight to a sealed volume is written again. The concurrent
rows of the PUT share the link, so each takes longer than the interval between two collections.
The control runs no `gc`.
"""
from leads_common import *

enter_sandbox("2g")
cluster = Cluster(3, 9, 1, 3).start("--tablets", "1")
client = cluster.create_client("g1", timeout=120)
client.send("PUT", "/bucket")
body = generate_body(1, 4 * MIB) * 9
# With small packets and a short queue, the link does not delay the gateway's probes for seconds.
subprocess.run("ip link set lo mtu 1500 gso_max_size 1500".split(), check=True)
commands = ["qdisc add dev lo root handle 1: htb", "class add dev lo parent 1: classid 1:1 htb rate 40mbit quantum 60000",
            "qdisc add dev lo parent 1:1 pfifo limit 300"]
commands += [f"filter add dev lo parent 1: protocol ip u32 match ip src {cluster.addresses['g1']}/32 "
             f"match ip dst {cluster.addresses[name]}/32 flowid 1:1" for name in cluster.get_names("s")]
subprocess.run(["tc", "-batch", "-"], input="\n".join(commands) + "\n", text=True, check=True)


def get_sent_bytes():
    return int(re.search(r"Sent (\d+)", subprocess.check_output("tc -s class show dev lo".split(), text=True))[1])


result = ThreadPoolExecutor(1).submit(client.send, "PUT", "/bucket/key", body)
# The code 6+3 stores 1.5 times the body.
while not result.done() and get_sent_bytes() < 4 * len(body):
    time.sleep(2)
    if not IS_CONTROL:
        cluster.run_admin("gc")
status = result.result().status if result.done() else None
finish(status == 200, f"{get_sent_bytes()} bytes sent for a body of {len(body)}; status of the PUT: {status}")
