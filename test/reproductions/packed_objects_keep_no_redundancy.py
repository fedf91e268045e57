#!/usr/bin/env python3
"""Promise (D4; docs/architecture.md#undecodable-blocks): readable objects in undecodable blocks "are rewritten or moved at once".

Trigger: the first checksum page of a packed data shard is corrupt, and a rack is lost and repaired. 75 s later one more node stops.
Expected: every object is readable. A restore first leaves a quarantine, unless --no-restore is passed. The control omits the corruption.
"""
from restore_common import create_backup, restore_backup
from waves_common import *

enter_sandbox("3g")
cluster = Cluster(gateway_count=1, extra_config=NO_READ_CACHE).start("--profile", "12+3", "--repair-delay", "5s", "--tablets", "1")
client = cluster.create_client()
bodies = {f"key-{index}": generate_body(index, 200 * KIB) for index in range(60)}
put_objects(client, bodies)
cluster.run_admin("gc", "--wait")
if "--no-restore" not in sys.argv:
    restore_backup(cluster, create_backup(cluster, "backup"))
    cluster.run_admin("wait", "healthy")
volume = locate_rows(cluster, "key-0")[0]["chunks"][0]["shard"].rsplit("-", 2)[0]
paths = sorted(cluster.directory.glob(f"data/s*/shards/{volume}-*.v1"), key=lambda path: path.name.rsplit("-", 1)[1])
racks = {path: cluster.racks[path.parent.parent.name] for path in paths}
[(lost_rack, _)] = collections.Counter(racks.values()).most_common(1)
corrupt_path, stopped_path, *_ = [path for path in paths if racks[path] != lost_rack]
if not IS_CONTROL:
    with open(corrupt_path, "r+b") as file:
        file.write(b"\x55" * BLOCK_SIZE)
rack_names = [name for name in cluster.get_names("s") if cluster.racks[name] == lost_rack]
cluster.kill_nodes(*rack_names)
wait_until(lambda: get_node_states(cluster, rack_names) == {"lost"})
print(cluster.run_admin("wait", "healthy", "--timeout", "20s", check=False).stdout)
started_at = time.monotonic()
with contextlib.suppress(TimeoutError):
    wait_until(lambda: not locate_rows(cluster, "key-0")[0]["chunks"][0]["shard"].startswith(volume) or IS_CONTROL, 75)
print(f"waited {time.monotonic() - started_at:.0f} s for the move")
if list_unreadable_keys(client, bodies):
    finish(None, "objects are unreadable before the stop")
cluster.kill_nodes(stopped_path.parent.parent.name)
unreadable_keys = list_unreadable_keys(client, bodies)
finish(not unreadable_keys, f"{len(unreadable_keys)} of {len(bodies)} objects are unreadable after the stop of one node, expected 0")
