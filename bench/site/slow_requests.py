"""Attributes the slowest reads to the gateway, the tablets or the storage nodes, from the access logs."""
import collections
import datetime
import json
import math
import statistics

from machine import read_complete_lines

MIN_DURATION_US = 15_000
MAX_REQUEST_COUNT = 100_000
# Larger reads belong to the read-back and to `bench check`.
MAX_READ_BYTES = 1 << 20
PHASE_FIELDS = ("queue_us", "metadata_us", "storage_us", "client_us")
FIELDS = ("method", "duration_us", *PHASE_FIELDS, "sent_bytes", "slowest_node", "slowest_call", "slowest_call_us")
HEADER = ["Phase", "Reads", "Mean ms", "Queue, metadata, storage, client", "Mean KiB", "Most frequent slowest machines"]


def read_slow_requests(machine, start_time):
    """Returns the slowest requests that a gateway has logged from start_time to the step finish."""
    requests = []
    end_time = min((step["time"] for step in machine.read_records("steps") if step["name"] == "finish"),
                   default=math.inf)
    for path in machine.data_directory.rglob("access*.jsonl") if machine.role == "gateway" else []:
        for entry in map(json.loads, read_complete_lines(path)):
            if entry["duration_us"] < MIN_DURATION_US or entry.get("sent_bytes", 0) > MAX_READ_BYTES:
                continue
            unix_time = datetime.datetime.fromisoformat(entry["time"].replace("Z", "+00:00")).timestamp()
            if start_time <= unix_time < end_time:
                requests.append({"time": round(unix_time, 3), "has_key": "/" in entry["path"].strip("/"),
                                 **{field: entry.get(field, 0) for field in FIELDS}})
    return sorted(requests, key=lambda request: request["duration_us"])[-MAX_REQUEST_COUNT:]


def describe_slowest_reads(label, requests, read_count):
    """Returns the row of HEADER for the slowest 1% of read_count reads."""
    reads = [request for request in requests if request["method"] == "GET" and request["has_key"]]
    reads = sorted(reads, key=lambda read: -read["duration_us"])[:math.ceil(read_count / 100)]

    def get_mean(field):
        return statistics.mean([read[field] for read in reads] or [math.nan])
    machine_counts = collections.Counter(str(read["slowest_node"]).rpartition(":")[0] for read in reads)
    return [label, len(reads), f"{get_mean('duration_us') / 1000:.0f}",
            ", ".join(f"{get_mean(field) / 1000:.0f}" for field in PHASE_FIELDS),
            f"{get_mean('sent_bytes') / 1024:.0f}",
            ", ".join(f"{name} {count}" for name, count in machine_counts.most_common(4))]
