#!/usr/bin/env python3
"""Promise: a drain that lacks space is refused, and an accepted one finishes.

Trigger: 3 of 20 nodes of unequal capacity are drained, after just enough deletions for the check to pass.
The drain is so short that it fills the margins of its targets before the map has their free space.
The placement is random, so the script repeats that in new clusters. Control: half as much data.
"""
from harness import *

MAX_ATTEMPT_COUNT = 3 if IS_CONTROL else 20


def run_drain(attempt_index):
    """Returns the result of the accepted `node drain --wait`."""
    cluster = Cluster(3, 0, 1, name=f"cluster{attempt_index}")
    for index in range(20):
        cluster.add_host(f"s{index + 1}", "storage", f"r{index % 7}")
        cluster.extra_config[f"s{index + 1}"] = {"capacity": "28MiB" if index in (6, 14, 16, 19) else "20MiB"}
    cluster.start("--profile", "12+3", "--volume-size", "8MiB", "--chunk-size", "64KiB", "--tablets", "3", "--garbage-delay", "1s")
    client, body = cluster.create_client(), generate_body(1, 3 * MIB)
    client.send("PUT", "/bucket")
    paths = [f"/bucket/key-{index}" for index in range(45 if IS_CONTROL else 90)]
    if {client.send("PUT", path, body).status for path in paths} != {200}:
        finish(None, "a PUT has failed")
    random.shuffle(paths)
    names = [cluster.get_config_path(name).stem for name in ("s1", "s4", "s11")]
    while "is refused" in (result := cluster.run_admin("node", "drain", *names, "--wait", "--timeout", "90s", check=False)).stderr:
        for _ in range(2):
            client.send("DELETE", paths.pop())
        cluster.run_admin("gc", "--wait", "--no-pack")
        time.sleep(1.5)
    print(f"attempt {attempt_index}: {len(paths)} objects, exit code {result.returncode}")
    cluster.kill_nodes(*cluster.addresses)
    shutil.rmtree(cluster.directory)
    return result


enter_sandbox("2g")
for attempt_index in range(MAX_ATTEMPT_COUNT):
    if (result := run_drain(attempt_index)).returncode:
        finish(False if "the drain is blocked" in result.stderr else None, result.stderr.strip().splitlines()[-1])
finish(True, f"{MAX_ATTEMPT_COUNT} accepted drains have finished")
