"""Compares a split with pauses of the same split, so that the drift of the machines affects both equally."""
import collections
import concurrent.futures
import contextlib
import json
import math
import random
import statistics
import time

import network
from breakdown import get_mean
from markdown import print_table
from phases import CONVERSION_CAP, NO_PACKING

# In the mode "bursts" the wave is paused, and bare TCP moves the same bytes.
MODES = ("wave", "pause", "bursts")
PERIOD_SECONDS = 15
# The start of a period has the collection of jobs or the slow start, and is not measured.
TRANSITION_SECONDS = 5
MIN_MEASURED_SECONDS = 4
BURST_BYTE_COUNT, STEADY_CAP_SHARE = 232 << 10, 0.85
SLOW_READ_MS = 50


def generate_periods(seconds):
    """Yields the mode and end time of each period, at its start. All machines derive them from their clocks."""
    first_index = math.ceil(time.time() / PERIOD_SECONDS)
    for index in range(first_index, first_index + int(seconds // PERIOD_SECONDS)):
        time.sleep(max(0, index * PERIOD_SECONDS - time.time()))
        modes = random.Random(index // len(MODES)).sample(MODES, len(MODES))
        yield modes[index % len(MODES)], (index + 1) * PERIOD_SECONDS


def alternate_wave(machine, seconds):
    """Starts a split without packing, and cancels what remains of it at the end."""
    run_time = time.time()
    machine.run_restripe("settings", "--pack-delay", NO_PACKING)
    machine.run_restripe("convert", "--all", "--to", "6+3")
    for mode, end_time in generate_periods(seconds):
        machine.run_restripe("convert", "resume" if mode == "wave" else "pause")
        start_time = max(math.ceil(time.time()), end_time - PERIOD_SECONDS + TRANSITION_SECONDS)
        time.sleep(max(0, end_time - 1 - time.time()))
        if json.loads(machine.run_restripe("convert", "status", "--json"))["progress_fraction"] > 0.9:
            break
        if run_time + PERIOD_SECONDS <= start_time <= end_time - MIN_MEASURED_SECONDS:
            machine.append_record("periods", run_time=run_time, mode=mode, start_time=start_time, end_time=end_time)
    machine.run_restripe("convert", "resume")
    machine.try_restripe("convert", "cancel")


def receive_bursts(machine, seconds):
    site = machine.site
    host_names = [entry["name"] for entry in site.list_machines("storage")
                  if entry["name"] != machine.name and entry["rack"] != site.lost_rack]
    client = network.TransferClient(host_names, None)
    interval = BURST_BYTE_COUNT / (STEADY_CAP_SHARE * CONVERSION_CAP * site.link_mbit * 1e6 / 8)

    def receive_burst():
        with contextlib.suppress(OSError):
            client.transfer_bytes(random.choice(host_names), BURST_BYTE_COUNT)
    with concurrent.futures.ThreadPoolExecutor(16) as pool:
        for mode, end_time in generate_periods(seconds):
            burst_time = time.time() + random.uniform(0, interval)
            while mode == "bursts" and (burst_time := burst_time + interval) < end_time:
                time.sleep(max(0, burst_time - time.time()))
                pool.submit(receive_burst)


def run_paired_split(machine, options):
    """Runs a split, pauses of it, and pauses with as many bytes of bare TCP, in periods of random order."""
    if machine.role == "operator":
        alternate_wave(machine, options.seconds)
    elif machine.role == "storage" and machine.rack != machine.site.lost_rack:
        receive_bursts(machine, options.seconds)


def compare_periods(ranges, pause_ranges, get_latencies):
    """Returns the median, over all gateways and ranges, of GET p99 divided by that of the nearest of pause_ranges."""
    def list_percentiles(start, end):
        return [entry.get_percentile(99) for entry in get_latencies("get", range(start, end).__contains__)]
    ratios = []
    for start, end in ranges if pause_ranges else []:
        nearest = min(pause_ranges, key=lambda pause: abs(pause[1] - end))
        ratios += [p99 / pause_p99 for p99, pause_p99 in zip(list_percentiles(start, end), list_percentiles(*nearest))]
    return statistics.median([ratio for ratio in ratios if not math.isnan(ratio)] or [math.nan])


def print_periods(periods, breakdown, get_latencies):
    """get_latencies(operation, is_selected) returns the Latencies of each gateway. Returns the ratio of each run."""
    groups, rows, ratios = collections.defaultdict(list), [], {}
    run_times = sorted({period["run_time"] for period in periods})
    for period in periods:
        run_number = run_times.index(period["run_time"]) + 1
        groups[run_number, period["mode"]].append((period["start_time"], period["end_time"]))
    for (run_number, mode), ranges in sorted(groups.items()):
        seconds = {second for start, end in ranges for second in range(start, end)}
        row = [run_number, mode, len(ranges)]
        for operation in ("get", "list", "tcp"):
            entries = get_latencies(operation, seconds.__contains__)
            p50, p99 = (statistics.median(entry.get_percentile(percentile) for entry in entries)
                        for percentile in (50, 99))
            slow_share = statistics.median(
                1 - sum(value <= SLOW_READ_MS for value in entry.successes) / max(1, entry.count) for entry in entries)
            row.append(f"{p50:.0f}, {p99:.0f}, {slow_share:.1%}")
        for machines in (breakdown.gateways, breakdown.metadata, breakdown.storage):
            shares = (get_mean(machine.get_usage_ratio(field, "total_ticks", start + 1, end - 1)
                               for machine in machines for start, end in ranges)
                      for field in ("busy_ticks", "stolen_ticks"))
            row.append(", ".join(f"{share:.0%}" for share in shares))
        ratio = compare_periods(ranges, groups.get((run_number, "pause"), []), get_latencies)
        rows.append([*row, f"{ratio:.2f}"])
        if mode == "wave":
            ratios[run_number] = ratio
    print_table(f"Paired periods: p50, p99 and share over {SLOW_READ_MS} ms of the median gateway; busy, stolen CPU",
                ["Run", "Mode", "Periods", "GET", "LIST", "Bare TCP", "Gateways", "Metadata", "Storage",
                 "GET p99 / nearest pause"], rows)
    return ratios
