#!/usr/bin/env python3
"""Promise: a repair does not wait for a slow disk that it can do without.

Trigger: each disk call of one node takes 800 ms, and another node is lost. Control: no call is delayed.
What happens: all data has its full tolerance long before the count of repairs is 0.
Cause: the retirement of each lost shard first audits all current ones, and the slow disk runs those audits in sequence.
"""
from placement_common import *

DISK_CALLS = "preadv,preadv2,pread64,pwritev,pwritev2,pwrite64,fsync,fdatasync,fallocate"
MAX_TAIL_SECONDS = 5

enter_sandbox("1g")
set_script_timeout(200)
cluster = Cluster(3, 18, 1, 9).start("--profile", "12+3", "--repair-delay", "3s", "--volume-size", "8MiB", "--chunk-size", "64KiB")
put_objects(cluster.create_client(), generate_bodies("key", 60, 3 * MIB))
if not IS_CONTROL:
    subprocess.Popen(["strace", "-f", "-qq", "-o", "/dev/null", "-e", f"trace={DISK_CALLS}", "-e", "signal=none",
                      "-e", f"inject={DISK_CALLS}:delay_enter=800ms", "-p", str(cluster.processes["s2"].pid)])
time.sleep(1)
cluster.kill_nodes("s1")
wait_until(lambda: get_node_states(cluster)["s1"] == "lost")
start_time = time.monotonic()
wait_until(lambda: list(cluster.get_status()["logical_bytes_by_fault_tolerance"]) == ["3"], 120)
protected_time = time.monotonic()
wait_until(lambda: cluster.get_status()["repair_volume_count"] == 0, 120)
tail_seconds = time.monotonic() - protected_time
finish(tail_seconds <= MAX_TAIL_SECONDS, f"full tolerance after {protected_time - start_time:.0f} s, and the last repair ended {tail_seconds:.0f} s later")
