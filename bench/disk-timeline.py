#!/usr/bin/env python3
"""Shows when the disk works in an uncapped split and in the repair of one node, and compares that with fio.

It runs as root, with 18 nodes on one disk in a network namespace of their own, and samples the kernel's counters of
that disk. The page cache is cold, and the data set is verified at the end.
"""

import argparse
import collections
import json
import os
import pathlib
import signal
import subprocess
import sys
import tempfile
import threading
import time

MIB = 1 << 20
OBJECT_MIB = 16
SAMPLE_SECONDS = 0.005
# queue_seconds sums the time of all requests, so its rate is the mean number of requests in flight.
Sample = collections.namedtuple("Sample", "seconds read_bytes written_bytes queue_seconds cpu_seconds")


def run_command(*command, **options):
    return subprocess.run([str(part) for part in command], check=True, stdout=subprocess.PIPE, text=True, **options).stdout


def read_sample(directory):
    device = os.stat(directory).st_dev
    disk = [int(field) for field in open(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}/stat").read().split()]
    user, nice, system, _, _, irq, softirq = map(int, open("/proc/stat").readline().split()[1:8])
    cpu_seconds = (user + nice + system + irq + softirq) / os.sysconf("SC_CLK_TCK")
    return Sample(time.monotonic(), disk[2] * 512, disk[6] * 512, disk[10] / 1000, cpu_seconds)


def record_samples(directory, action):
    """Returns the counters while action runs, relative to its start."""
    samples, finished = [read_sample(directory)], threading.Event()

    def append_samples():
        while not finished.wait(SAMPLE_SECONDS):
            samples.append(read_sample(directory))

    sampler = threading.Thread(target=append_samples)
    sampler.start()
    try:
        action()
    finally:
        finished.set()
        sampler.join()
    samples.append(read_sample(directory))
    return [Sample(*(value - first for value, first in zip(sample, samples[0]))) for sample in samples]


def count_bytes(sample):
    return sample.read_bytes + sample.written_bytes


def print_timeline(name, samples, limit_seconds):
    last = samples[-1]
    marks = {percent: next(s for s in samples if 100 * count_bytes(s) >= percent * count_bytes(last)) for percent in (1, 10, 50, 90, 99)}
    steady = Sample(*(end - start for start, end in zip(marks[10], marks[90])))
    print(f"{name}: {last.seconds:.2f} s, {limit_seconds / last.seconds:.0%} of fio, {last.cpu_seconds:.1f} CPU s;",
          *(f"{percent}%@{sample.seconds:.2f}" for percent, sample in marks.items()),
          f"; 10-90%: {count_bytes(steady) / steady.seconds / MIB:.0f} MiB/s,",
          f"{steady.queue_seconds / steady.seconds:.0f} in flight, {steady.cpu_seconds / steady.seconds:.1f} cores")


def measure_fio(directory, read_mib, written_mib):
    """Returns the least time of three settings in which fio reads and writes that much at once, with huge pages."""
    durations = []
    for block_size, depth, job_count in ("1M", 8, 16), ("4M", 4, 4), ("2M", 16, 8):
        with tempfile.TemporaryDirectory(dir=directory) as fio_directory:
            options = ["fio", f"--directory={fio_directory}", "--group_reporting", "--output-format=json", "--ioengine=libaio",
                       "--direct=1", f"--bs={block_size}", f"--iodepth={depth}", f"--numjobs={job_count}", "--end_fsync=1"]
            environment = {**os.environ, "GLIBC_TUNABLES": "glibc.malloc.hugetlb=1"}
            data = ["--name=data", f"--size={read_mib // job_count}M"]
            run_command(*options, *data, "--rw=write", env=environment)
            report = run_command(*options, *data, "--rw=read", "--name=parity", "--rw=write", f"--size={written_mib // job_count}M", env=environment)
            totals = json.loads(report)["jobs"][0]
            durations.append(max(totals["read"]["runtime"], totals["write"]["runtime"]) / 1000)
    return min(durations)


class Cluster:
    def __init__(self, binary, directory, size_mib):
        self.binary, self.directory = binary, directory
        run_command(binary, "dev", "up", "--dir", directory, "--detach", "--profile", "6+3", "--conversion-cap", "100%",
                    "--repair-cap", "100%", "--repair-delay", "3s")
        self.manifest = json.loads((directory / "cluster.json").read_text())
        os.environ.update(RESTRIPE_CONFIG=self.manifest["admin_config"], AWS_ACCESS_KEY_ID=self.manifest["access_key"],
                          AWS_SECRET_ACCESS_KEY=self.manifest["secret_key"], AWS_REGION="us-east-1")
        self.data_set = ["--endpoints", ",".join(self.manifest["s3_endpoints"]), "--bucket", "bench", "--concurrency", 32,
                         "--prefix", "data/", "--size", f"{OBJECT_MIB}MiB", "--count", size_mib // OBJECT_MIB]
        run_command(binary, "wait", "healthy")

    def run_bench(self, verb):
        run_command(self.binary, "bench", verb, *self.data_set)

    def convert_volumes(self, profile):
        run_command(self.binary, "convert", "--all", "--wait", "--to", profile, stderr=subprocess.DEVNULL)

    def wait_for_status(self, condition):
        while not condition(json.loads(run_command(self.binary, "status", "--json"))):
            time.sleep(0.01)

    def evict_page_cache(self):
        run_command("sync", "--file-system", self.directory)
        for path in self.directory.glob("*/shards/*"):
            try:
                with open(path, "rb") as file:
                    os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
            except (FileNotFoundError, IsADirectoryError):
                pass

    def kill_fullest_node(self):
        """Returns the MiB of its shards once it counts as lost."""
        def count_mib(node):
            return int(run_command("du", "-sm", node["shard_directory"]).split()[0])

        node = max((node for node in self.manifest["nodes"] if "gateway" not in node["roles"]), key=count_mib)
        lost_mib = count_mib(node)
        os.kill(node["pid"], signal.SIGKILL)
        self.wait_for_status(lambda status: any(n["name"] == node["name"] and n["state"] == "lost" for n in status["nodes"]))
        return lost_mib


def measure_cluster(arguments, directory):
    run_command("ip", "link", "set", "lo", "up")
    split_limit = measure_fio(directory, arguments.size_mib // 2, arguments.size_mib // 4)
    # A repair reads 12 bytes for each one that it writes.
    repair_limit_per_mib = measure_fio(directory, 12 * 256, 256) / 256
    cluster = Cluster(arguments.server, directory / "cluster", arguments.size_mib)
    cluster.run_bench("load")
    for _ in range(arguments.splits):
        cluster.convert_volumes("12+3")
        cluster.evict_page_cache()
        print_timeline("split", record_samples(directory, lambda: cluster.convert_volumes("6+3")), split_limit)
    cluster.convert_volumes("12+3")
    cluster.evict_page_cache()
    lost_mib = cluster.kill_fullest_node()
    samples = record_samples(directory, lambda: cluster.wait_for_status(lambda status: status["min_fault_tolerance"] == 3))
    print_timeline(f"repair of {lost_mib} MiB", samples, lost_mib * repair_limit_per_mib)
    cluster.run_bench("verify")
    print(f"fio: split {split_limit:.2f} s, repair {lost_mib * repair_limit_per_mib:.2f} s")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--server", type=os.path.abspath, required=True, help="the restripe binary")
    parser.add_argument("--size-mib", type=int, default=8192)
    parser.add_argument("--splits", type=int, default=3, help="number of splits; only the first has to open connections")
    parser.add_argument("--directory", default="/var/tmp", help="existing directory on the disk to measure")
    parser.add_argument("--inside-namespace", action="store_true", help=argparse.SUPPRESS)
    arguments = parser.parse_args()
    if arguments.inside_namespace:
        return measure_cluster(arguments, pathlib.Path(arguments.directory))
    with tempfile.TemporaryDirectory(dir=arguments.directory, prefix="restripe-timeline.") as directory:
        # The nodes end with the process namespace.
        return subprocess.call(["unshare", "--net", "--pid", "--fork", "--kill-child", "--mount-proc", sys.executable, "-u",
                                *sys.argv, "--inside-namespace", "--directory", directory])


if __name__ == "__main__":
    sys.exit(main())
