#!/usr/bin/env python3
"""Measures the traffic of a host with 30 disks at its network interface. Needs root; see bench/README.md.

One disk of that host holds data. It takes part in a split through faults, and is then drained.
"""
import pathlib
import signal
import subprocess
import sys
import threading
import time

sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent / "lib"))
from harness import BINARY, Cluster, enter_sandbox, finish, wait_until

DISK_COUNT = 30
LINK_BYTES_PER_SECOND = 50e6
HOST_ADDRESS = "192.0.2.2"


def run_command(command):
    subprocess.run(command, shell=True, check=True)


class LinkSampler(threading.Thread):
    """Reads the kernel's counters of the outer end of the host's link until stop_and_report."""

    def __init__(self):
        super().__init__(daemon=True)
        self.samples, self.is_stopped = [], False
        self.start()

    def run(self):
        while not self.is_stopped:
            before = time.monotonic()
            lines = pathlib.Path("/proc/net/dev").read_text().splitlines()
            [fields] = [line.split() for line in lines if "outer:" in line]
            self.samples.append((before, time.monotonic(), int(fields[1]), int(fields[9])))
            time.sleep(0.01)

    def stop_and_report(self, title, cap_fraction):
        """Returns the highest share of the cap over 1 to 2 seconds, and that from 10 to 90% of the sent bytes."""
        self.is_stopped = True
        self.join()
        cap, peak_share = cap_fraction * LINK_BYTES_PER_SECOND, 0
        for index, first in enumerate(self.samples):
            for last in self.samples[index:index + 200]:
                if 1 <= last[1] - first[0] <= 2:
                    byte_count = max(last[2] - first[2], last[3] - first[3])
                    peak_share = max(peak_share, byte_count / (last[1] - first[0]) / cap)
        initial_bytes, total_bytes = self.samples[0][2], self.samples[-1][2] - self.samples[0][2]
        start, end = (next(sample for sample in self.samples if sample[2] - initial_bytes >= fraction * total_bytes)
                      for fraction in (0.1, 0.9))
        steady_share = (end[2] - start[2]) / (end[1] - start[0]) / cap
        print(f"{title}: sent {total_bytes / 1e6:.0f} MB in {self.samples[-1][1] - self.samples[0][0]:.1f} s; "
              f"of the host's cap, {steady_share:.1%} in the steady part and {peak_share:.1%} at the peak")
        return peak_share, steady_share


def start_host(cluster):
    """Adds the host in a network namespace of its own, and returns its processes by node name."""
    run_command(f"mount -t tmpfs tmpfs /run && ip netns add host"
                f" && ip link add outer type veth peer name inner netns host"
                f" && ip address add 192.0.2.1/24 dev outer && ip link set outer up && ip -n host link set lo up"
                f" && ip -n host address add {HOST_ADDRESS}/24 dev inner && ip -n host link set inner up")
    directories = [cluster.directory / f"disk{index}" for index in range(DISK_COUNT)]
    cluster.host_lines.append(f"{HOST_ADDRESS} roles=storage rack=large disks={','.join(map(str, directories))}")
    cluster.deploy()
    processes = {}
    for path in sorted((cluster.directory / "deployment/hosts" / HOST_ADDRESS).glob("*.yaml")):
        with open(cluster.directory / f"{path.stem}.log", "a") as log:
            command = ["ip", "netns", "exec", "host", BINARY, "server", "--config", path]
            processes[path.stem] = subprocess.Popen(command, stdout=log, stderr=log)
    return processes


def create_cluster():
    """The other hosts have fast links, so the large one is the bottleneck."""
    cluster = Cluster(metadata_count=3, storage_count=15, gateway_count=1, rack_count=15,
                      deploy_flags=("--link-bandwidth", "400Mbit"),
                      extra_config={prefix: {"link_bandwidth": "10Gbit"} for prefix in "msg"})
    for index, name in enumerate(cluster.addresses):
        address = f"192.0.2.{10 + index}"
        run_command(f"ip address add {address}/32 dev lo")
        cluster.host_lines[index] = cluster.host_lines[index].replace(cluster.addresses[name], address)
        cluster.addresses[name] = address
    return cluster


def inject_faults(cluster, processes):
    time.sleep(4)
    run_command("ip link set outer down")
    time.sleep(3)
    run_command("ip link set outer up")
    time.sleep(4)
    for name in cluster.get_names("m"):
        cluster.pause_nodes(name)
        time.sleep(2)
        cluster.resume_nodes(name)
    # One of the idle disks is almost certainly the broker.
    for number, duration in (signal.SIGSTOP, 3), (signal.SIGCONT, 0):
        for process in list(processes.values())[1:]:
            process.send_signal(number)
        time.sleep(duration)


def main():
    enter_sandbox(scratch_size="4g")
    cluster = create_cluster()
    processes = start_host(cluster)
    cluster.start("--profile", "12+3", "--volume-size", "96MiB", "--tablets", "1")
    wait_until(lambda: len(cluster.get_status()["nodes"]) == len(cluster.addresses) + DISK_COUNT)
    busy_name, *idle_names = processes
    cluster.run_admin("node", "drain", *idle_names)
    client, body = cluster.create_client(), bytes(range(1, 193)) * (64 << 10)
    for path, content in [("/bucket", b""), *((f"/bucket/{index}", body) for index in range(140))]:
        assert client.send("PUT", path, content).status == 200
    cluster.run_admin("wait", "healthy")

    sampler, faults = LinkSampler(), threading.Thread(target=inject_faults, args=(cluster, processes))
    faults.start()
    cluster.run_admin("convert", "--to", "6+3", "--all", "--wait")
    faults.join()
    split_peak, _ = sampler.stop_and_report("split through a partition, paused leaders and paused disks", 0.1)
    cluster.run_admin("wait", "healthy")
    time.sleep(10)

    sampler = LinkSampler()
    cluster.run_admin("node", "drain", busy_name, "--wait")
    drain_peak, drain_share = sampler.stop_and_report("drain of one disk", 0.3)
    finish(max(split_peak, drain_peak) <= 1 and drain_share >= 0.8, "the cap must hold, and the drain reach 80% of it")


main()
