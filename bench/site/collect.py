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
STEP_MESSAGE = "volume step done"
# Of each message.
MAX_LINES_PER_MINUTE = 20
MAX_UNPARSED_LINE_COUNT = 200
RECORD_KINDS = ("usage", "status", "phases", "steps", "probe", "calibration", "load_levels", "periods")
MAX_LINE_LENGTH = 400
MAX_LOG_LINE_COUNT = 6000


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
    """Returns the changes of leader, the volume steps, the counts of warnings and errors, and some of the lines."""
    volume_steps, minute_counts = [], collections.Counter()
    leader_events, problem_counts, lines = [], collections.Counter(), []
    for path in sorted((machine.data_directory / "logs").iterdir()):
        for line in read_complete_lines(path):
            match = LOG_LINE_PATTERN.match(line)
            level, message = (match[2], match[3].strip('"')) if match else ("", path.stem)
            # A line without a level is the output of a worker, or a panic.
            minute = match[1][:16] if match else ""
            minute_counts[message, minute] += 1
            if minute_counts[message, minute] <= (MAX_LINES_PER_MINUTE if match else MAX_UNPARSED_LINE_COUNT):
                lines.append(f"{path.stem}: {line[:MAX_LINE_LENGTH]}\n")
            if level in ("WARN", "ERROR"):
                problem_counts[re.sub(r"\d+", "N", message)[:120]] += 1
            if message in LEADER_MESSAGES:
                fields = dict(re.findall(r" (tablet|cause)=(\S+)", line))
                leader_events.append({"time": parse_time(match[1]), "kind": LEADER_MESSAGES[message], **fields})
            if message == STEP_MESSAGE:
                fields = dict(re.findall(r" (tablet|volume|action|class)=(\S+)", line))
                volume_steps.append({"time": parse_time(match[1]), **fields})
    return leader_events, volume_steps, problem_counts, lines[:MAX_LOG_LINE_COUNT]


def parse_time(text):
    return datetime.datetime.fromisoformat(text.replace("Z", "+00:00")).timestamp()


def read_result(path):
    """Returns None for the output of a command that is running, or has failed before its report."""
    try:
        return json.loads(path.read_text())
    except ValueError:
        return None


def collect_records(machine, output_directory):
    """May be repeated at any time. Returns the size of output_directory."""
    output_directory.mkdir(parents=True, exist_ok=True)
    leader_events, volume_steps, problem_counts, lines = scan_logs(machine)
    latencies = read_latencies(machine)
    traffic_start = min((second for seconds in latencies.get("get", {}).values() for second in seconds), default=0)
    document = {
        "name": machine.name, "latencies": latencies, "leader_events": leader_events, "volume_steps": volume_steps,
        "problem_counts": problem_counts, "slow_requests": read_slow_requests(machine, traffic_start),
        "exited_nodes": [node for node in machine.list_nodes() if not machine.find_process(node)],
        "results": {path.stem: read_result(path) for path in (machine.data_directory / "results").iterdir()},
        **{kind: machine.read_records(kind) for kind in RECORD_KINDS},
    }
    encoded = json.dumps(document, separators=(",", ":")).encode()
    (output_directory / f"{machine.name}.json.xz").write_bytes(lzma.compress(encoded, preset=3))
    (output_directory / f"{machine.name}.log.xz").write_bytes(lzma.compress("".join(lines).encode(), preset=3))
    for path in (machine.data_directory / "profiles").iterdir():
        shutil.copy(path, output_directory)
    return sum(path.stat().st_size for path in output_directory.iterdir())
