#!/usr/bin/env python3
"""Compares the duration of a capped split with the least that the caps allow. Needs root; see bench/README.md."""
import argparse
import json
import pathlib
import subprocess
import sys
import tempfile
import time

sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent / "lib"))
from harness import BINARY, enter_sandbox

CAP_SHARE = 0.1


def parse_options():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--nodes", type=int, default=18, help="nodes, in 6 racks")
    parser.add_argument("--large-mib", type=int, default=4096, help="size of the objects of 16 MiB")
    parser.add_argument("--small-mib", type=int, default=720, help="size of the objects of 64 to 512 KiB, which are packed")
    parser.add_argument("--volume-mib", type=int, default=1024, help="size of a volume")
    parser.add_argument("--link-mbit", type=int, default=1000, help="link of each node, of which the split may use 10%%")
    parser.add_argument("--directory", default="/var/tmp", help="existing directory on the disk to measure")
    return parser.parse_args()


def run_restripe(*arguments):
    return subprocess.run([BINARY, *map(str, arguments)], check=True, stdout=subprocess.PIPE, text=True).stdout


def measure_split(options, manifest_path):
    admin_flags = ["--config", json.loads(manifest_path.read_text())["admin_config"]]
    data_sets = [["--cluster", manifest_path, "--prefix", f"{size}/", "--size", size, "--total", f"{total_mib}MiB"]
                 for size, total_mib in (("16MiB", options.large_mib), ("64KiB-512KiB", options.small_mib)) if total_mib]
    for data_set in data_sets:
        run_restripe("bench", "load", *data_set)
    run_restripe("gc", "--wait", *admin_flags)
    split = ["convert", "--all", "--to", "6+3", *admin_flags]
    preview = json.loads(run_restripe(*split, "--dry-run", "--json"))
    start_time = time.monotonic()
    run_restripe(*split, "--wait")
    seconds = time.monotonic() - start_time
    status = json.loads(run_restripe("convert", "status", "--json", *admin_flags))
    for data_set in data_sets:
        run_restripe("bench", "verify", *data_set)
    limit = status["measured"]["network_bytes"] * 8 / (options.nodes * options.link_mbit * 1e6 * CAP_SHARE)
    bound = preview["min_duration_seconds"]
    print(f"{options.nodes} nodes, {options.large_mib} + {options.small_mib} MiB: {seconds:.1f} s, "
          f"{seconds / limit:.2f} times the {limit:.1f} s of all caps, {seconds / bound:.2f} times the {bound:.1f} s of this placement")


def main():
    options = parse_options()
    enter_sandbox()
    with tempfile.TemporaryDirectory(dir=options.directory) as directory:
        try:
            run_restripe("dev", "up", "--dir", directory, "--detach", "--profile", "12+3", "--nodes", options.nodes,
                         "--volume-size", f"{options.volume_mib}MiB", "--link-bandwidth", f"{options.link_mbit}Mbit")
            measure_split(options, pathlib.Path(directory) / "cluster.json")
        finally:
            run_restripe("dev", "down", "--dir", directory)


main()
