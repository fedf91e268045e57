#!/usr/bin/env python3
"""Measures the slowest PUT after the start of `gc`, of a split and of a merge. Needs root; see bench/README.md."""
import argparse
import csv
import datetime
import json
import os
import pathlib
import signal
import subprocess
import sys
import tempfile
import time

sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent / "lib"))
from harness import BINARY, Cluster, enter_sandbox, wait_until

COMMANDS = {
    "gc": ["gc", "--wait"],
    "split": ["convert", "--all", "--wait", "--to", "6+3"],
    "merge": ["convert", "--all", "--wait", "--to", "12+3"],
}
PHASE_FIELDS = ("queue_us", "metadata_us", "storage_us")
SLOW_PUT_MS = 200


def parse_options():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--metadata-count", type=int, default=12, help="metadata servers")
    parser.add_argument("--storage-count", type=int, default=45, help="storage nodes, in 15 racks")
    parser.add_argument("--tablets", type=int, default=24, help="object tablets; the load has 4 buckets for each")
    parser.add_argument("--rate", type=float, default=30, help="PUTs per second, in an open loop")
    parser.add_argument("--size", default="4KiB-512KiB", help="sizes of the PUTs, as in `bench run`")
    parser.add_argument("--commands", default="gc,split,merge", help=f"sequence of {', '.join(COMMANDS)}")
    parser.add_argument("--window-seconds", type=float, default=8, help="measured time before and after each start")
    parser.add_argument("--directory", default="/var/tmp", help="existing directory on the disk to measure")
    return parser.parse_args()


def build_load_command(cluster, options, *arguments):
    endpoints = ",".join(cluster.create_client(name).endpoint for name in cluster.get_names("g"))
    return [BINARY, "bench", *map(str, arguments), "--endpoints", endpoints, "--size", options.size,
            "--buckets", str(4 * options.tablets)]


def run_commands(cluster, options, samples_path):
    """Returns the label, start time and end time of each measured window."""
    load = subprocess.Popen(build_load_command(
        cluster, options, "run", "--mix", "put", "--rate", options.rate, "--duration", "1h", "--clean-up=false",
        "--samples", samples_path), stdout=subprocess.DEVNULL)
    windows = []
    for name in options.commands.split(","):
        # The first half lets the gateways replace their reservations.
        time.sleep(2 * options.window_seconds)
        start_time = time.time()
        cluster.run_admin(*COMMANDS[name])
        print(f"{name} took {time.time() - start_time:.1f} s")
        windows += [(f"before {name}", start_time - options.window_seconds, start_time),
                    (name, start_time, start_time + options.window_seconds)]
    time.sleep(options.window_seconds)
    load.send_signal(signal.SIGTERM)
    if load.wait():
        sys.exit(f"the load or its read-back exited with {load.returncode}")
    return windows


def read_access_logs(cluster):
    entries = [json.loads(line) for path in cluster.directory.glob("*.access.jsonl") for line in path.open()]
    for entry in entries:
        entry["time"] = datetime.datetime.fromisoformat(entry["time"].replace("Z", "+00:00")).timestamp()
    return [entry for entry in entries if entry["method"] == "PUT"]


def print_windows(windows, samples, entries):
    print(f"window        PUTs  failed  p50 ms  p90 ms  max ms  over {SLOW_PUT_MS}  slowest in the gateway: at s; queue, metadata, storage ms")
    for label, start_time, end_time in windows:
        selected = [sample for sample in samples if start_time <= float(sample["unix_time"]) < end_time]
        latencies = sorted(float(sample["latency_ms"]) for sample in selected)
        slowest = max((entry for entry in entries if start_time <= entry["time"] < end_time), key=lambda entry: entry["duration_us"])
        print(f"{label:12} {len(selected):5} {sum(sample['outcome'] != 'ok' for sample in selected):7}",
              *(f"{latencies[int(share * (len(latencies) - 1))]:7.0f}" for share in (0.5, 0.9, 1)),
              f"{sum(latency > SLOW_PUT_MS for latency in latencies):9}  {slowest['time'] - start_time:.2f};",
              ", ".join(f"{slowest.get(field, 0) / 1000:.0f}" for field in PHASE_FIELDS))


def main():
    options = parse_options()
    enter_sandbox()
    with tempfile.TemporaryDirectory(dir=options.directory) as directory:
        cluster = Cluster(options.metadata_count, options.storage_count, gateway_count=3, rack_count=15, name=f"{directory}/cluster")
        try:
            cluster.start("--tablets", options.tablets, "--profile", "12+3")
            os.environ.update(AWS_ACCESS_KEY_ID=cluster.keys["ACCESS"], AWS_SECRET_ACCESS_KEY=cluster.keys["SECRET"])
            subprocess.run(build_load_command(cluster, options, "load", "--count", 20 * options.tablets, "--concurrency", 4),
                           check=True, stdout=subprocess.DEVNULL)
            samples_path = pathlib.Path(directory) / "samples.csv"
            windows = run_commands(cluster, options, samples_path)
        finally:
            cluster.signal_nodes(signal.SIGTERM, *cluster.get_names("g"))
            wait_until(lambda: set(cluster.get_names("g")) <= set(cluster.list_crashed_nodes()))
            cluster.kill_nodes(*cluster.processes)
        print_windows(windows, list(csv.DictReader(samples_path.open())), read_access_logs(cluster))


main()
