#!/usr/bin/env python3
"""Promise (docs/reference/s3.md): a PutObject that began with the earlier default encryption is stored again with the new one.

Trigger: the upgrade from format level 4 is not finalized. During a PUT of 200 MiB, its key moves to another tablet and the
default encryption changes. The second write takes over 30 s on a link of 30 Mbit/s, and `gc` runs meanwhile.
What happens: the PUT gets 503.
Cause: the ticket that keeps the refused content expires, because metadata.RenewTicket needs level 5.
The control finalizes the upgrade. RELEASED_RESTRIPE_BINARY is the path of a release of level 4.
"""
from leads_common import *

released_binary = os.environ.get("RELEASED_RESTRIPE_BINARY") or finish(None, "no verdict: RELEASED_RESTRIPE_BINARY is not set")
enter_sandbox("2g")
cluster = Cluster(3, 9, 2, 3)
cluster.binary = released_binary
cluster.start("--tablets", "2")
cluster.kill_nodes(*cluster.addresses, number=signal.SIGTERM)
cluster.binary = BINARY
cluster.start_nodes(*cluster.addresses)
cluster.run_admin("wait", "healthy")
if IS_CONTROL:
    cluster.run_admin("upgrade", "finalize")
slow_client, other_client = cluster.create_client("g1"), cluster.create_client("g2")
wait_until(lambda: all(client.send("GET", "/").status == 200 for client in (slow_client, other_client)))
put_objects(slow_client, generate_bodies("a", 50, 0))

body = generate_body(1, 4 * MIB) * 50
target, signed_headers = slow_client.sign_request("PUT", "/bucket/z")
connection = http.client.HTTPConnection(slow_client.host, timeout=300)
connection.request("PUT", target, body[:-1], {**signed_headers, "content-length": str(len(body))})
cluster.run_admin("settings", "--range-split-objects", "20")
wait_until(lambda: (report := cluster.get_status().get("ranges")) and report["range_count"] > 1 and not report["transfers"])
cluster.run_admin("settings", "--range-split-objects", "0")
document = (b"<ServerSideEncryptionConfiguration><Rule><ApplyServerSideEncryptionByDefault><SSEAlgorithm>AES256</SSEAlgorithm>"
            b"</ApplyServerSideEncryptionByDefault></Rule></ServerSideEncryptionConfiguration>")
if (response := other_client.send("PUT", "/bucket", document, {"encryption": ""})).status != 200:
    finish(None, f"no verdict: PutBucketEncryption got {response.status} {response.body[:300]}")

commands = ["qdisc add dev lo root handle 1: htb", "class add dev lo parent 1: classid 1:1 htb rate 30mbit quantum 60000"]
commands += [f"filter add dev lo parent 1: protocol ip u32 match ip src {cluster.addresses['g1']}/32 "
             f"match ip dst {cluster.addresses[name]}/32 flowid 1:1" for name in cluster.get_names("s")]
subprocess.run(["tc", "-batch", "-"], input="\n".join(commands) + "\n", text=True, check=True)
connection.send(body[-1:])
time.sleep(42)
print_command(cluster, "gc", "--wait", "--timeout", "20s")
subprocess.run("tc qdisc del dev lo root".split(), check=True)
response = connection.getresponse()
log_event(response.status, response.read()[:400])
finish(response.status == 200 and other_client.send("GET", "/bucket/z").body == body, f"status of the PUT: {response.status}")
