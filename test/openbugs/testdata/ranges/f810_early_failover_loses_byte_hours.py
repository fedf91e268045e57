#!/usr/bin/env python3
"""A failover of the root before the first checkpoint of the byte-hours loses all that have accrued, and the gap.

Promise (customers.md): no interval of `byte_hours` is lost, and after a failover the gap is charged.
Trigger: the root's leader is killed within a minute after the first bucket, or after the upgrade. With 100,000 buckets,
the first round of checkpoints takes 50 minutes.
What happens: `usage` has reported byte-hours, and then starts again from 0.
Cause: internal/cluster/usage/accrual.go, addInterval, charges nothing for a shard whose stored checkpoint is 0, and nothing
stores a checkpoint at the first measurement.
Control: another metadata server is killed.
"""
from ranges_common import *

enter_sandbox()
cluster = start_small_cluster()
client = create_client(cluster)


def get_byte_hours():
    result = cluster.run_admin("usage", "--json", check=False)
    return None if result.returncode else [json.loads(result.stdout)["customers"][0]["byte_hours"]]


require_status(client.send("PUT", "/bucket"), 200)
require_status(client.send("PUT", "/bucket/key", generate_body(0, 4 * MIB)), 200)
time.sleep(30)
[before] = wait_until(get_byte_hours)
leader = cluster.get_status()["tablets"][0]["leader"]
cluster.kill_nodes(next(name for name in cluster.get_names("m") if (f"{cluster.addresses[name]}-0" == leader) != IS_CONTROL))
time.sleep(8)
[after] = wait_until(get_byte_hours)
finish(after >= before if before else None, f"byte_hours was {before:.0f}, and 8 s after the kill it is {after:.0f}")
