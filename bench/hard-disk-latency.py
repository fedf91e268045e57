#!/usr/bin/env python3
"""Repeats the simulator's hard-disk-peak until each seed has enough reads, and prints their pooled quantiles."""

import argparse
import json
import math
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor

MAX_P99_MILLISECONDS = 50


def get_quantile(latencies, fraction):
    return sorted(latencies)[math.ceil(fraction * len(latencies)) - 1]


def measure_seed(arguments, seed):
    """Returns the latencies of the gets during the split and the rack's repair."""
    changes = [json.dumps({"Seed": seed, "Content": "uniform"}), *arguments.changes]
    latencies = []
    while len(latencies) < arguments.reads:
        report = json.loads(subprocess.check_output([arguments.simulator, "-json", "hard-disk-peak", *changes]))
        gets, puts = report["Work"]["Gets"], report["Work"]["Puts"]
        if not report["HasFinished"] or "FirstError" in gets or "FirstError" in puts:
            sys.exit(f"seed {seed}: the run has not finished, or a request has failed: {report}")
        latencies += gets["LatencyMilliseconds"]
    return latencies


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--simulator", default="bin/simulate")
    parser.add_argument("--reads", type=int, default=10_000, help="minimum read count per seed")
    parser.add_argument("--seeds", type=int, nargs="+", default=[1, 2, 3], help="each takes a core and 4 GiB")
    parser.add_argument("changes", nargs="*", help="JSON objects that change the scenario")
    arguments = parser.parse_args()
    with ThreadPoolExecutor() as executor:
        results = list(executor.map(lambda seed: measure_seed(arguments, seed), arguments.seeds))
    for seed, latencies in zip(arguments.seeds, results):
        quantiles = ", ".join(f"p{100 * fraction:g} {get_quantile(latencies, fraction):.1f}" for fraction in (0.5, 0.99, 1))
        print(f"seed {seed}: {len(latencies)} reads; {quantiles} ms")
    return any(get_quantile(latencies, 0.99) >= MAX_P99_MILLISECONDS for latencies in results)


if __name__ == "__main__":
    sys.exit(main())
