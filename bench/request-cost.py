#!/usr/bin/env python3
"""Measures what a PUT, GET and DELETE cost the servers of a local cluster, by object size. See bench/README.md."""

import argparse
import contextlib
import json
import os
import pathlib
import shutil
import signal
import subprocess
import sys
import tempfile
import time

OPERATIONS = ("put", "get", "pack", "delete", "latency")
# A PUT of this size costs about twice as much as an empty one.
FIXED_COST_KIB = 512
MAX_STAGED_KIB = 1024
LATENCY_RATE = 1500


def parse_options():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--server", required=True, help="restripe binary of the nodes")
    parser.add_argument("--client", help="restripe binary of the load, if it is not --server")
    parser.add_argument("--sizes-kib", default="4,128,512,1024,4096,16384,65536", help="object sizes")
    parser.add_argument("--operations", default="put,get,delete", help=f"some of {','.join(OPERATIONS)}")
    parser.add_argument("--load-mib", type=int, default=2048, help="size of a load, counting 512 KiB more per object")
    parser.add_argument("--concurrency", type=int, default=32, help="requests in flight")
    parser.add_argument("--buckets", type=int, default=1, help="number of buckets; a new one is on one tablet")
    parser.add_argument("--directory", default=tempfile.gettempdir(), help="existing directory on the disk to measure")
    parser.add_argument("--profile-directory", help="receives a perf record of the nodes for each row")
    parser.add_argument("--tls", action="store_true", help="serve S3 over HTTPS")
    parser.add_argument("--encrypt", action="store_true", help="make SSE-S3 the default of the cluster")
    parser.add_argument("--sign-payload", action="store_true", help="sign the content of uploads with SHA-256")
    parser.add_argument("--in-namespace", action="store_true", help=argparse.SUPPRESS)
    return parser.parse_args()


def run_command(*arguments):
    return subprocess.run(list(map(str, arguments)), check=True, stdout=subprocess.PIPE, text=True).stdout


def read_fields(path):
    return dict(line.split(":", 1) for line in path.read_text().splitlines())


def read_counters(pids):
    """Returns the totals of the processes, and the packets of the network namespace, which include the client's."""
    counters = dict(seconds=time.monotonic(), cpu_seconds=0, switch_count=0, written_bytes=0)
    for pid in pids:
        process = pathlib.Path(f"/proc/{pid}")
        counters["written_bytes"] += int(read_fields(process / "io")["write_bytes"])
        for thread in (process / "task").iterdir():
            run_nanoseconds, _, switch_count = map(int, (thread / "schedstat").read_text().split())
            counters["cpu_seconds"] += run_nanoseconds / 1e9
            counters["switch_count"] += switch_count
    loopback = next(line for line in pathlib.Path("/proc/net/dev").read_text().splitlines() if "lo:" in line)
    counters["packet_count"] = int(loopback.split(":")[1].split()[1])
    return counters


class Cluster:
    def __init__(self, options, directory):
        self.options = options
        self.manifest_path = directory / "cluster.json"
        manifest = json.loads(self.manifest_path.read_text())
        self.admin_config = manifest["admin_config"]
        self.pids = [node["pid"] for node in manifest["nodes"]]

    def run_admin(self, *arguments):
        run_command(self.options.server, *arguments, "--config", self.admin_config)

    def run_bench(self, *arguments):
        client = self.options.client or self.options.server
        concurrency = [] if "--rate" in arguments else ["--concurrency", self.options.concurrency]
        return run_command(client, "bench", *arguments, "--cluster", self.manifest_path, *concurrency,
                           "--buckets", self.options.buckets)

    @contextlib.contextmanager
    def record_profile(self, name):
        if not self.options.profile_directory:
            yield
            return
        output_path = pathlib.Path(self.options.profile_directory) / f"{name}.perf"
        command = ["perf", "record", "-q", "-e", "cpu-clock", "-F", "999", "-g", "-o", output_path]
        recorder = subprocess.Popen([*command, "-p", ",".join(map(str, self.pids))])
        # perf attaches to each thread in turn.
        time.sleep(1)
        try:
            yield
        finally:
            recorder.send_signal(signal.SIGINT)
            recorder.wait()

    @contextlib.contextmanager
    def measure_row(self, operation, size_kib, count):
        with self.record_profile(f"{operation}-{size_kib}"):
            start = read_counters(self.pids)
            yield
            cost = {name: (value - start[name]) / count for name, value in read_counters(self.pids).items()}
        print(f"{operation:6} {size_kib:6} {1 / cost['seconds']:6.0f} {cost['cpu_seconds'] * 1000:7.2f} "
              f"{cost['switch_count']:6.0f} {cost['packet_count']:6.0f} {cost['written_bytes'] / 1024:7.0f}",
              flush=True)

    def measure_size(self, size_kib, operations):
        count = max(self.options.concurrency, self.options.load_mib * 1024 // (size_kib + FIXED_COST_KIB))
        warm_up_set, data_set = (["--prefix", f"{name}-{size_kib}/", "--size", f"{size_kib}KiB", "--count", count]
                                 for name in ("warm-up", "data"))
        signing = ["--sign-payload"] if self.options.sign_payload else []
        # The first load of a size also pays for connections, buffers and the growth of the journals.
        self.run_bench("load", *warm_up_set)
        with self.measure_row("put", size_kib, count):
            self.run_bench("load", *data_set, *signing)
        if "get" in operations:
            self.run_bench("verify", *data_set)
            with self.measure_row("get", size_kib, 3 * count):
                self.run_bench("run", *data_set, "--mix", "get", "--zipf", 0, "--requests", 3 * count)
        if "pack" in operations and size_kib <= MAX_STAGED_KIB:
            with self.measure_row("pack", size_kib, 2 * count):
                self.run_admin("gc", "--wait")
        with self.measure_row("delete", size_kib, 2 * count) if "delete" in operations else contextlib.nullcontext():
            for deleted_set in (warm_up_set, data_set):
                self.run_bench("delete", *deleted_set, "--deleted", "100%")
        with self.measure_row("gc", size_kib, 2 * count) if "delete" in operations else contextlib.nullcontext():
            self.run_admin("gc", "--wait")

    def measure_latency(self):
        data_set = ["--size", "4KiB-64KiB:700,64KiB-1MiB:290,2MiB-16MiB:10", "--count", 2000]
        self.run_bench("load", *data_set)
        report = self.run_bench("run", *data_set, "--json", "--mix", "get:80,put:14,delete:6", "--rate", LATENCY_RATE,
                                "--duration", "8s")
        for measurement in json.loads(report)["measurements"]:
            print(f"{measurement['operation']:6} {measurement['size_class']:12} "
                  f"p50 {measurement['p50_ms']} ms, p99 {measurement['p99_ms']} ms")

    def warm_up(self):
        """Opens the connections and the volumes of both kinds."""
        self.run_admin("wait", "healthy")
        if self.options.encrypt:
            self.run_admin("encryption", "default", "AES256")
        self.run_bench("run", "--mix", "put", "--size", "4KiB:20,1MiB:4,4MiB:1", "--requests", 600)


def main():
    options = parse_options()
    operations = options.operations.split(",")
    if unknown := set(operations) - set(OPERATIONS):
        sys.exit(f"--operations has the unknown names {sorted(unknown)}: expected some of {OPERATIONS}")
    if not options.in_namespace:
        os.execvp("unshare", ["unshare", "--net", sys.executable, *sys.argv, "--in-namespace"])
    run_command("ip", "link", "set", "lo", "up")
    directory = pathlib.Path(tempfile.mkdtemp(prefix="restripe-cost.", dir=options.directory))
    try:
        run_command(options.server, "dev", "up", "--dir", directory, "--detach", "--profile", "12+3",
                    "--conversion-cap", "100%", *(["--tls"] if options.tls else []))
        cluster = Cluster(options, directory)
        cluster.warm_up()
        print(f"{'':6} {'KiB':>6} {'op/s':>6} {'CPU ms':>7} {'wakes':>6} {'packets':>6} {'KiB out':>7}")
        for size_kib in options.sizes_kib.split(","):
            cluster.measure_size(int(size_kib), operations)
        if "latency" in operations:
            cluster.measure_latency()
    finally:
        subprocess.run([options.server, "dev", "down", "--dir", directory], check=False, stdout=subprocess.DEVNULL)
        shutil.rmtree(directory)


if __name__ == "__main__":
    main()
