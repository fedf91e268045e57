"""Helpers for a cluster in which the files of rack r0 name rack r1 by mistake."""
from leads_common import *


def start_cluster(rack_sizes, profile="12+3", *init_flags):
    """Returns a cluster with rack_sizes storage nodes in r0, r1, ..., and the bodies of its objects."""
    cluster = Cluster(0, 0, 0, extra_config=NO_READ_CACHE)
    for index in range(3):
        cluster.add_host(f"m{index + 1}", "metadata", f"metadata{index}")
    cluster.add_host("g1", "gateway", "gateways")
    for rack_index, rack_size in enumerate(rack_sizes):
        for index in range(rack_size):
            cluster.add_host(f"s{rack_index}{index}", "storage", f"r{rack_index}")
    cluster.start("--tablets", "1", "--profile", profile, "--chunk-size", "64KiB", "--volume-size", "1536KiB", "--garbage-delay", "1s", *init_flags)
    return cluster, put_objects(cluster.create_client(), generate_bodies("key", 32, 768 * KIB), 1)


def list_rack_nodes(cluster, rack):
    return [name for name in cluster.get_names("s") if cluster.racks[name] == rack and name in cluster.processes]


def restart_rack(cluster, rack, configured_rack):
    names = list_rack_nodes(cluster, rack)
    cluster.kill_nodes(*names, number=signal.SIGTERM)
    for name in names:
        cluster.set_config(name, rack=configured_rack)
    cluster.start_nodes(*names)
    time.sleep(2)
    wait_until(lambda: {get_node_states(cluster)[name] for name in names} == {"up"})


def count_vulnerable_objects(cluster, bodies):
    """Returns, for each physical rack, the number of objects with fewer than 12 distinct healthy chunks outside it."""
    object_counts = collections.Counter()
    with ThreadPoolExecutor(4) as pool:
        for [row] in pool.map(lambda key: locate_rows(cluster, key), bodies):
            chunks = [(chunk["role"], cluster.racks[get_host_name(cluster, chunk["node"])]) for chunk in row["chunks"] if chunk["health"] == "healthy"]
            object_counts.update(lost_rack for lost_rack in {rack for _, rack in chunks} if len({role for role, rack in chunks if rack != lost_rack}) < 12)
    return object_counts


def finish_with_rack_loss(cluster, bodies, rack):
    log_event("objects that would not survive the loss of a rack:", dict(count_vulnerable_objects(cluster, bodies)))
    cluster.kill_nodes(*list_rack_nodes(cluster, rack))
    time.sleep(3)
    unreadable_keys = list_unreadable_keys(cluster.create_client(timeout=4), bodies)
    finish(not unreadable_keys, f"{len(unreadable_keys)} of {len(bodies)} objects are unreadable without rack {rack}")
