#!/usr/bin/env python3
"""Promise: `gc --wait` ends, and causes no series of elections (F1156). Needs about 8 GiB of memory.

Trigger: 12 metadata servers and 330 storage nodes share one core during a collection. Control: they keep all cores.
"""
import concurrent.futures
from harness import *

enter_sandbox("6g")
cluster = Cluster(metadata_count=12, storage_count=330, gateway_count=1, rack_count=33)
cluster.start("--tablets", 8, "--profile", "12+3", "--volume-size", "12MiB", "--garbage-delay", "1s")
client, body = cluster.create_client(), generate_body(1, 384 * KIB)
client.send("PUT", "/data")
with concurrent.futures.ThreadPoolExecutor(16) as pool:
    if set(pool.map(lambda index: client.send("PUT", f"/data/{index}", body[index:]).status, range(1500))) != {200}:
        finish(None, "a PUT has failed")
if not IS_CONTROL:
    for process in cluster.processes.values():
        subprocess.run(["taskset", "--all-tasks", "--cpu-list", "--pid", str(min(os.sched_getaffinity(0))), str(process.pid)], capture_output=True)


def count_elections():
    return sum(cluster.read_log(name).count("became the leader") for name in cluster.get_names("m"))


previous_count, start_time = count_elections(), time.monotonic()
try:
    has_ended = cluster.run_admin("gc", "--wait", check=False, timeout=100).returncode == 0
except subprocess.TimeoutExpired:
    has_ended = False
finish(has_ended, f"gc has {'' if has_ended else 'not '}ended after {time.monotonic() - start_time:.0f} s and {count_elections() - previous_count} changes of leaders")
