"""Condenses the records of one machine into a few files for the report."""
import collections
import datetime
import json
import lzma
import re
import shutil

from machine import read_complete_lines
from slow_requests import read_slow_requests

LOG_LINE_PATTERN = re.compile(r'time=(\S+) level=(\w+) msg=("(?:[^"\\]|\\.)*"|\S+)')
LEADER_MESSAGES = {"became the leader of a tablet": "election", "handing over the leadership of a tablet": "handover"}
MAX_LINES_PER_MESSAGE = 40
MAX_LINE_LENGTH = 400
MAX_LOG_LINE_COUNT = 3000


def read_latencies(machine):
    """Returns lists of sorted latencies in units of 0.1 ms, by operation, outcome and Unix second of the arrival."""
    latencies = collections.defaultdict(lambda: collections.defaultdict(lambda: collections.defaultdict(list)))
    for path in (machine.data_directory / "records").glob("*.csv"):
        for line in read_complete_lines(path):
            unix_time, operation, _, milliseconds, outcome = line.split(",")
            if unix_time != "unix_time":
                latencies[operation][outcome][int(float(unix_time))].append(round(10 * float(milliseconds)))
    for outcomes in latencies.values():
        for seconds in outcomes.values():
            for values in seconds.values():
                values.sort()
    return latencies


def scan_logs(machine):
    """Returns the changes of leader, the count of each warning and error, and the first lines of each message."""
    leader_events, problem_counts, message_counts, lines = [], collections.Counter(), collections.Counter(), []
    for path in sorted((machine.data_directory / "logs").iterdir()):
        for line in read_complete_lines(path):
            match = LOG_LINE_PATTERN.match(line)
            level, message = (match[2], match[3].strip('"')) if match else ("", path.stem)
            message_counts[message] += 1
            # A line without a level is the output of a worker, or a panic.
            if message_counts[message] <= MAX_LINES_PER_MESSAGE * (1 if match else 5):
                lines.append(f"{path.stem}: {line[:MAX_LINE_LENGTH]}\n")
            if level in ("WARN", "ERROR"):
                problem_counts[re.sub(r"\d+", "N", message)[:120]] += 1
            if message in LEADER_MESSAGES:
                fields = dict(re.findall(r" (tablet|cause)=(\S+)", line))
                event_time = datetime.datetime.fromisoformat(match[1].replace("Z", "+00:00")).timestamp()
                leader_events.append({"time": event_time, "kind": LEADER_MESSAGES[message], **fields})
    return leader_events, problem_counts, lines[:MAX_LOG_LINE_COUNT]


def read_result(path):
    """Returns None for the output of a command that is running, or has failed before its report."""
    try:
        return json.loads(path.read_text())
    except ValueError:
        return None


def collect_records(machine, output_directory):
    """May be repeated at any time. Returns the size of output_directory."""
    output_directory.mkdir(parents=True, exist_ok=True)
    leader_events, problem_counts, lines = scan_logs(machine)
    latencies = read_latencies(machine)
    traffic_start = min((second for seconds in latencies.get("get", {}).values() for second in seconds), default=0)
    document = {
        "name": machine.name, "latencies": latencies, "leader_events": leader_events,
        "problem_counts": problem_counts, "slow_requests": read_slow_requests(machine, traffic_start),
        "exited_nodes": [node for node in machine.list_nodes() if not machine.find_process(node)],
        "results": {path.stem: read_result(path) for path in (machine.data_directory / "results").iterdir()},
        **{kind: machine.read_records(kind) for kind in ("usage", "status", "phases", "steps")},
    }
    encoded = json.dumps(document, separators=(",", ":")).encode()
    (output_directory / f"{machine.name}.json.xz").write_bytes(lzma.compress(encoded, preset=3))
    (output_directory / f"{machine.name}.log.xz").write_bytes(lzma.compress("".join(lines).encode(), preset=3))
    for path in (machine.data_directory / "profiles").iterdir():
        shutil.copy(path, output_directory)
    return sum(path.stat().st_size for path in output_directory.iterdir())
