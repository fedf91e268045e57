"""Steps that leave storage nodes with stored labels that are older than a confirmation in the backup."""
from restore_common import *

USES_OLD_DISK = "--old-disk" in sys.argv


def get_node_statuses(cluster, names):
    nodes = {node["name"]: node for node in cluster.get_status()["nodes"] if node["state"] != "replaced"}
    return [{field: nodes[name].get(field) for field in ("state", "reason", "rack", "cohort", "unconfirmed")} for name in get_node_names(cluster, *names)]


def confirm_labels_and_stop(cluster, names, **labels):
    """Changes and confirms the labels of the nodes, and leaves them stopped.

    They stop before the confirmation. With --old-disk they stop after it, and get the directories from before the change.
    With --control they stop after it, and keep their directories.
    """
    cluster.kill_nodes(*names, number=signal.SIGTERM)
    for name in names:
        subprocess.run(["cp", "-a", cluster.get_node_directory(name), cluster.directory / f"{name}.snapshot"], check=True)
        cluster.set_config(name, **labels)
    cluster.start_nodes(*names)
    wait_until(lambda: all(node["unconfirmed"] for node in get_node_statuses(cluster, names)))
    is_down_at_confirmation = not IS_CONTROL and not USES_OLD_DISK
    if is_down_at_confirmation:
        cluster.kill_nodes(*names)
        wait_until(lambda: all(node["state"] == "down" and node["reason"] != "rack conflict" for node in get_node_statuses(cluster, names)))
    result = cluster.run_admin("node", "confirm", *get_node_names(cluster, *names))
    print("node confirm exits with 0:", result.stdout, result.stderr)
    if not is_down_at_confirmation:
        time.sleep(2)
        cluster.kill_nodes(*names)
    if USES_OLD_DISK and not IS_CONTROL:
        for name in names:
            shutil.rmtree(cluster.get_node_directory(name))
            (cluster.directory / f"{name}.snapshot").rename(cluster.get_node_directory(name))
