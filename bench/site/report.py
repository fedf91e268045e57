"""Prints the figures of a site run as Markdown, and compares them with their targets."""
import collections
import json
import lzma
import math
import statistics

import paired
import slow_requests
from breakdown import Breakdown, get_mean
from markdown import format_values, print_table
from phases import CONVERSION_CAP

CLIENT_OPERATIONS = ("get", "list", "put", "delete")
MAX_REQUEST_MS, MAX_READ_P99_MS, MAX_BASELINE_RATIO = 2000, 50, 1.25
MAX_HANDOVERS_PER_TABLET, MAX_STATUS_SECONDS = 2, 2
MIN_CAP_SHARE, MAX_BYTE_RATIO = 0.9, 1.05
# The time of the clients outside all phases, and the time before their start and after their end.
BETWEEN_PHASES, OUTSIDE_TRAFFIC = "between phases", "start, load, read-back"


class Latencies:
    """Sorted milliseconds. A refusal or a wrong answer ranks above every latency."""

    def __init__(self, outcomes, is_selected):
        def select_values(outcome):
            return [value / 10 for second, values in outcomes.get(outcome, {}).items() if is_selected(int(second))
                    for value in values]
        self.successes = sorted(select_values("ok"))
        self.refusal_count, self.wrong_count = len(select_values("refused")), len(select_values("wrong"))
        self.count = len(self.successes) + self.refusal_count + self.wrong_count
        self.max = self.successes[-1] if self.successes else 0

    def get_percentile(self, percentile):
        if not self.count:
            return math.nan
        index = math.ceil(self.count * percentile / 100) - 1
        return self.successes[index] if index < len(self.successes) else math.inf


def get_median(values):
    """A missing value counts as the worst."""
    return statistics.median(math.inf if math.isnan(value) else value for value in values)


def format_percentiles(latencies_by_gateway):
    return format_values(get_median(entry.get_percentile(percentile) for entry in latencies_by_gateway)
                         for percentile in (50, 99))


class Report:
    def __init__(self, site, directories):
        self.site, self.verdicts = site, []
        paths = sorted((path for directory in directories for path in directory.rglob("*.json.xz")),
                       key=lambda path: path.stat().st_mtime)
        self.documents = {document["name"]: document
                          for document in (json.loads(lzma.decompress(path.read_bytes())) for path in paths)}
        self.operator = self.get_document(site.list_machines("operator")[0])
        self.gateways = [self.get_document(entry) for entry in site.list_machines("gateway")]
        self.phases = self.operator["phases"]
        self.labels = [phase["label"] for phase in self.phases] + [BETWEEN_PHASES]
        step_times = {step["name"]: step["time"] for step in self.operator["steps"]}
        self.traffic_start, self.traffic_end = step_times.get("clients", math.inf), step_times.get("finish", math.inf)
        self.overload_start = min((level["start_time"] - site.window_seconds / 6
                                   for level in self.operator["load_levels"]), default=math.inf)

    def get_document(self, entry):
        """A machine without a document has no records, which fails the targets that need them."""
        empty = {"name": entry["name"], "latencies": {}, "results": {}, "problem_counts": {}}
        return self.documents.get(entry["name"], collections.defaultdict(list, empty))

    def find_label(self, unix_time):
        for phase in self.phases:
            if round(phase.get("action_start_time", phase["start_time"])) <= unix_time < round(phase["end_time"]):
                return phase["label"]
        return BETWEEN_PHASES if self.traffic_start <= unix_time < self.traffic_end else OUTSIDE_TRAFFIC

    def get_latencies(self, gateway, operation, label):
        """The gateways start and stop their clients a little before or after the operator's machine."""
        labels = {label, OUTSIDE_TRAFFIC} if label == BETWEEN_PHASES else {label}
        return Latencies(gateway["latencies"].get(operation, {}),
                         lambda second: second < self.overload_start and self.find_label(second) in labels)

    def add_verdict(self, target, measured, is_met):
        self.verdicts.append((target, measured, "met" if is_met else "**missed**"))

    def print_latencies(self):
        summary_rows, gateway_rows, medians, slowest = [], [], {}, 0
        for label in self.labels:
            latencies = {operation: [self.get_latencies(gateway, operation, label) for gateway in self.gateways]
                         for operation in (*CLIENT_OPERATIONS, "tcp")}
            p99 = {operation: [entry.get_percentile(99) for entry in entries]
                   for operation, entries in latencies.items()}
            medians[label] = get_median(p99["get"])
            for index, gateway in enumerate(self.gateways):
                requests = [latencies[operation][index] for operation in CLIENT_OPERATIONS]
                slowest = max(slowest, *(entry.max for entry in requests))
                gateway_rows.append([
                    label, gateway["name"], format_values(entry.count for entry in requests),
                    sum(entry.refusal_count for entry in requests), sum(entry.wrong_count for entry in requests),
                    format_values(entry.max for entry in requests), f"{requests[0].get_percentile(50):.1f}",
                    *(f"{values[index]:.1f}" for values in p99.values())])
            summary_rows.append([label, format_values(p99["get"]),
                                 *(format_percentiles(entries) for entries in latencies.values())])
        idle = [Latencies(gateway["latencies"].get("tcp-idle", {}), lambda _: True) for gateway in self.gateways]
        print_table("p50 and p99 in ms, of the median gateway",
                    ["Phase", "GET p99 by gateway", "GET", "LIST", "PUT", "DELETE", "Bare TCP"],
                    summary_rows)
        print("\nGateways 1, 3, 5 and so on have Zipf keys, and the others uniform ones. On the idle cluster,"
              f" bare TCP has a p50 of {format_values(entry.get_percentile(50) for entry in idle)} ms,"
              f" and a p99 of {format_values(entry.get_percentile(99) for entry in idle)} ms.")
        print_table("Gateways", ["Phase", "Gateway", "GET, LIST, PUT, DELETE", "Refused", "Wrong", "Slowest, ms",
                                 "GET p50", "GET p99", "LIST p99", "PUT p99",
                                 "DELETE p99", "Bare TCP p99"], gateway_rows)
        self.add_latency_verdicts(medians, slowest)

    def print_paired_periods(self, breakdown):
        def get_latencies(operation, is_selected):
            return [Latencies(gateway["latencies"].get(operation, {}), is_selected) for gateway in self.gateways]
        for run_number, ratio in paired.print_periods(self.operator["periods"], breakdown, get_latencies).items():
            self.add_verdict(f"Paired run {run_number}: read p99 within {MAX_BASELINE_RATIO} times that of the pauses",
                             f"{ratio:.2f}", ratio <= MAX_BASELINE_RATIO)

    def print_load_levels(self, breakdown):
        rows = []
        for level in self.operator["load_levels"]:
            start, end = math.ceil(level["start_time"]), math.floor(level["end_time"])
            latencies = {operation: [Latencies(gateway["latencies"].get(operation, {}),
                                               lambda second: start <= second < end) for gateway in self.gateways]
                         for operation in CLIENT_OPERATIONS}
            entries = [entry for entries in latencies.values() for entry in entries]
            rows.append([level["name"], f"{sum(len(entry.successes) for entry in entries) / (end - start):.0f}",
                         sum(entry.refusal_count for entry in entries), sum(entry.wrong_count for entry in entries),
                         format_values(entry.get_percentile(99) for entry in latencies["get"]),
                         *(format_percentiles(latencies[operation]) for operation in ("get", "list", "put")),
                         *(f"{get_mean(shares):.0%}, {max(shares):.0%}" for shares in (
                             [machine.get_cpu_share(start, end) + machine.get_steal_share(start, end)
                              for machine in machines]
                             for machines in (breakdown.gateways, breakdown.metadata, breakdown.storage)))])
        print_table("Rising load: p50 and p99 in ms, and busy or stolen CPU of the mean and the busiest machine",
                    ["Level", "Answered per second", "Refused", "Wrong", "GET p99 by gateway", "GET", "LIST", "PUT",
                     "Gateway CPU", "Metadata CPU", "Storage CPU"], rows)

    def add_latency_verdicts(self, medians, slowest):
        check = self.operator["results"].get("check") or {}
        slowest = max([slowest] + [request["latency_ms"] for request in check.get("slowest_requests") or []])
        self.add_verdict(f"No request is slower than {MAX_REQUEST_MS} ms", f"{slowest:.0f} ms",
                         0 < slowest <= MAX_REQUEST_MS)
        baseline = None
        for phase in self.phases:
            median = medians[phase["label"]]
            if phase["name"] == "baseline":
                baseline = median
            ratio = median / baseline if baseline else math.inf
            self.add_verdict(
                f"{phase['label']}: read p99 under {MAX_READ_P99_MS} ms and {MAX_BASELINE_RATIO} times the baseline",
                f"{median:.1f} ms, {ratio:.2f}", median < MAX_READ_P99_MS and ratio <= MAX_BASELINE_RATIO)

    def print_slowest_reads(self):
        requests = collections.defaultdict(list)
        for gateway in self.gateways:
            for request in gateway.get("slow_requests", []):
                requests[self.find_label(int(request["time"]))].append(request)
        rows = []
        for label in self.labels:
            read_count = sum(self.get_latencies(gateway, "get", label).count for gateway in self.gateways)
            rows.append(slow_requests.describe_slowest_reads(label, requests[label], read_count))
        print_table("The slowest 1% of the reads, within the gateways", slow_requests.HEADER, rows)

    def print_results(self):
        """Each expected result is the JSON report of one `restripe bench` command."""
        expected = [(self.operator, name) for name in ("load", "check", "verify")]
        expected += [(self.operator, "delete")] if "delete" in self.operator["results"] else []
        expected += [(gateway, name) for gateway in self.gateways
                     for name in ("load-large", "load-small", "run", "verify-large", "verify-small")]
        rows, failures, totals = [], [], collections.Counter()
        for document, name in expected:
            result = document["results"].get(name)
            if not result:
                failures.append(f"{document['name']} has no result of {name}")
                continue
            verified_count = sum(result.get(key, 0) for key in ("object_count", "read_back_count", "final_read_count"))
            rows.append([document["name"], name, f"{result['duration_seconds']:.0f}", verified_count,
                         result["refusal_count"], result["wrong_answer_count"]])
            totals.update(refused=result["refusal_count"], wrong=result["wrong_answer_count"],
                          read=0 if name.startswith(("load", "delete")) else verified_count)
            failures += [f"{document['name']}, {name}: {text}" for text in result["wrong_answers"][:3]]
            failures += [f"{document['name']}, {name}: {period['count']} refused from {period['start_time']}: "
                         f"{period['first_error']}" for period in result["refusal_periods"][:3]]
        print_table("Commands", ["Machine", "Command", "Seconds", "Objects", "Refused", "Wrong"], rows)
        # A command also fails without a wrong answer, if it cannot read a key or decide a history.
        for document in (self.operator, *self.gateways):
            failures += [f"{document['name']}: {step['error']}" for step in document["steps"] if "error" in step]
        failures += [f"{phase['label']}: {phase['error']}" for phase in self.phases if "error" in phase]
        failures += [f"{phase['label']}: {phase['unfinished']}" for phase in self.phases if "unfinished" in phase]
        print("".join(f"\n- {failure[:400]}" for failure in failures))
        self.add_verdict("No request is refused or wrong, histories are linearizable, and every step succeeds",
                         f"{totals['refused']} refused, {totals['wrong']} wrong, {len(failures)} failures",
                         not failures)
        answers = [status for status in self.operator["status"] if "error" not in status]
        # The last status before the read-back, and those during it.
        final = answers[max(0, sum(status["time"] < self.traffic_end for status in answers) - 1):]
        is_rack_down = final and all(set(self.list_lost_machines()) <= set(status["incomplete_machines"])
                                     for status in final)
        is_verified = all(any(step["name"] == "verified" for step in document["steps"])
                          for document in (self.operator, *self.gateways))
        self.add_verdict("Everything reads back without the rack",
                         f"{totals['read']} objects, rack {'down' if is_rack_down else 'not down'}",
                         is_verified and is_rack_down)

    def list_lost_machines(self):
        return [entry["name"] for entry in self.site.machines if entry["rack"] == self.site.lost_rack]

    def print_waves(self):
        cap = CONVERSION_CAP * self.site.link_mbit * 1e6 / 8 * len(self.site.list_machines("storage"))
        rows = []
        for phase in (phase for phase in self.phases if "wave" in phase):
            wave, label = phase["wave"], phase["label"]
            ratios = [wave["measured"][key] / wave["minimum"][key] if wave["minimum"][key] else math.nan
                      for key in ("network_bytes", "disk_read_bytes", "disk_write_bytes")]
            share = wave["measured"]["network_bytes"] / wave["duration_seconds"] / cap
            steady_rate, tail_seconds = self.analyze_progress(phase)
            detection = phase.get("progress_at_detection")
            rows.append([label, f"{wave['logical_bytes'] / 2**30:.1f}", f"{wave['duration_seconds']:.0f}",
                         f"{tail_seconds:.0f}", f"{wave['measured']['network_bytes'] / 1e9:.2f}",
                         f"{share:.0%}", f"{steady_rate / cap:.0%}",
                         ", ".join(f"{ratio:.3f}" for ratio in ratios), f"{wave['repair']['network_bytes'] / 1e9:.2f}",
                         "" if detection is None else f"{detection:.0%}"])
            if phase["name"] == "split":
                self.add_verdict(f"{label}: {MIN_CAP_SHARE:.0%} of the cap", f"{share:.0%}", share >= MIN_CAP_SHARE)
            if not phase["name"].endswith("merge"):
                self.add_verdict(f"{label}: bytes sent and read within {MAX_BYTE_RATIO} of the minimum",
                                 f"{ratios[0]:.3f}, {ratios[1]:.3f}",
                                 all(ratio <= MAX_BYTE_RATIO for ratio in ratios[:2]))
            if detection is not None:
                self.add_verdict(f"{label}: the rack is lost in the wave", f"at {detection:.0%}", 0 < detection < 1)
        print_table(f"Waves, with a cap of {cap / 1e6:.0f} MB/s",
                    ["Phase", "Logical GiB", "Seconds", "Of those after 99%", "Sent GB", "Share of the cap",
                     "From 10 to 90%", "Sent, read, written / minimum", "Repair GB", "Rack down at"], rows)

    def analyze_progress(self, phase):
        """Returns the bytes per second while 10 to 90% of them were sent, and the seconds after 99% of the progress."""
        wave = phase["wave"]
        statuses = [status for status in self.operator["status"]
                    if status.get("wave", {}).get("wave_id") == wave["wave_id"]
                    and status["wave"]["state"] != "finished"]
        total_bytes = max(1, wave["measured"]["network_bytes"])
        steady = [(status["time"], status["wave"]["measured"]["network_bytes"]) for status in statuses
                  if 0.1 <= status["wave"]["measured"]["network_bytes"] / total_bytes <= 0.9]
        rate = (steady[-1][1] - steady[0][1]) / (steady[-1][0] - steady[0][0]) if len(steady) > 1 else math.nan
        tail_times = [status["time"] for status in statuses if status["wave"]["progress_fraction"] >= 0.99]
        return rate, max(0, phase["action_start_time"] + wave["duration_seconds"] - min(tail_times, default=math.inf))

    def list_leader_changes(self):
        """Returns the time, tablet and cause of each election but the first of its tablet."""
        events = sorted(({**event, "machine": entry} for entry in self.site.list_machines("metadata")
                         for event in self.get_document(entry)["leader_events"]), key=lambda event: event["time"])
        loss_time = min((phase["start_time"] for phase in self.phases if phase["name"] == "rack-loss"),
                        default=math.inf)
        handovers, leaders, changes = collections.defaultdict(list), {}, []
        for event in (event for event in events if event["kind"] == "handover"):
            handovers[event["tablet"]].append(event)
        for event in (event for event in events if event["kind"] == "election"):
            tablet = event["tablet"]
            if tablet in leaders:
                # The clocks of two machines may order a handover after the election that it has caused.
                handover = next((other for other in handovers[tablet] if -1 < event["time"] - other["time"] < 3), None)
                is_lost = leaders[tablet]["rack"] == self.site.lost_rack and event["time"] > loss_time
                unplanned_cause = "lost rack" if is_lost else "election"
                changes.append((event["time"], tablet, handover["cause"] if handover else unplanned_cause))
            leaders[tablet] = event["machine"]
        return changes, len(leaders)

    def print_control_plane(self):
        changes, tablet_count = self.list_leader_changes()
        rows, measured = [], []
        for label in (*self.labels, OUTSIDE_TRAFFIC):
            causes = collections.Counter(cause for time, _, cause in changes if self.find_label(time) == label)
            statuses = [status for status in self.operator["status"] if self.find_label(status["time"]) == label]
            measured += statuses
            seconds = [status["seconds"] for status in statuses] or [math.nan]
            answers = [status for status in statuses if "error" not in status]
            packed = [status["packing"]["packed_bytes"] + status["packing"]["compacted_bytes"]
                      for status in answers] or [0]
            rows.append([label, ", ".join(f"{count} {cause}" for cause, count in causes.most_common()) or 0,
                         len(statuses), f"{statistics.median(seconds):.2f}, {max(seconds):.2f}",
                         sum(map(is_incomplete, statuses)),
                         max((status["stale_tablet_count"] for status in answers), default=""),
                         min((status["min_fault_tolerance"] for status in answers), default=""),
                         max((status["volume_count"] for status in answers), default=""),
                         f"{(packed[-1] - packed[0]) / 2**30:.1f}" if label[0].isdigit() else ""])
        print_table("Control plane", ["Phase", "Changes of leader", "Calls of status", "Median, max seconds",
                                      "Incomplete", "Most stale tablets", "Least tolerance", "Most volumes",
                                      "Moved GiB"], rows)
        counts = collections.Counter(tablet for _, tablet, cause in changes if cause != "lost rack")
        mean = sum(counts.values()) / max(1, tablet_count)
        has_all_logs = all(entry["name"] in self.documents for entry in self.site.list_machines("metadata"))
        self.add_verdict(f"Fewer than {MAX_HANDOVERS_PER_TABLET} changes of leader per tablet, without the lost rack",
                         f"mean {mean:.2f}, max {max(counts.values(), default=0)}, {tablet_count} tablets",
                         has_all_logs and tablet_count and mean < MAX_HANDOVERS_PER_TABLET)
        slowest = max((status["seconds"] for status in measured), default=math.inf)
        incomplete_count = sum(map(is_incomplete, measured))
        self.add_verdict(f"status is complete within {MAX_STATUS_SECONDS} s",
                         f"{incomplete_count} of {len(measured)} incomplete, slowest {slowest:.2f} s",
                         not incomplete_count and slowest <= MAX_STATUS_SECONDS)

    def print_packets(self):
        roles, fields = ("gateway", "metadata", "storage"), ("time", "segment_count", "dial_count")
        totals = collections.defaultdict(collections.Counter)
        for entry in self.site.machines:
            samples = self.get_document(entry)["usage"]
            for previous, sample in zip(samples, samples[1:]):
                totals[self.find_label(sample["time"]), entry["role"]].update(
                    {field: sample.get(field, 0) - previous.get(field, 0) for field in fields})

        def format_rates(total):
            return format_values(total[field] / max(1, total["time"]) for field in fields[1:])
        print_table("TCP segments and dials per second, of the mean machine", ["Phase", *roles],
                    [[label, *(format_rates(totals[label, role]) for role in roles)] for label in self.labels])

    def print_machines(self):
        roles = ("gateway", "metadata", "storage")
        shares = collections.defaultdict(lambda: collections.defaultdict(lambda: [0, 0]))
        for entry in self.site.machines:
            samples = self.get_document(entry)["usage"]
            for previous, sample in zip(samples, samples[1:]):
                ticks = shares[self.find_label(sample["time"]), entry["role"]][entry["name"]]
                ticks[0] += sample["busy_ticks"] - previous["busy_ticks"]
                ticks[1] += sample["total_ticks"] - previous["total_ticks"]

        def format_cpu_shares(label, role):
            values = [100 * busy / max(1, total) for busy, total in shares[label, role].values()] or [math.nan]
            return f"{statistics.mean(values):.0f}%, {max(values):.0f}%"
        print_table("CPU of the mean and the busiest machine", ["Phase", *roles],
                    [[label, *(format_cpu_shares(label, role) for role in roles)] for label in self.labels])
        documents = self.documents.values()
        samples = [sample for document in documents for sample in document["usage"]]
        print(f"\nLeast free memory: {min((sample['free_memory_mib'] for sample in samples), default=0)} MiB."
              f" Least free disk space: {min((sample['free_disk_mib'] for sample in samples), default=0)} MiB.")
        missing = [entry["name"] for entry in self.site.machines if entry["name"] not in self.documents]
        exited = [node for document in documents for node in document["exited_nodes"]]
        self.add_verdict("Every machine has records, and no node has exited",
                         " ".join((missing + exited)[:20]) or "yes", not missing and not exited)
        counts = sum((collections.Counter(document["problem_counts"]) for document in documents), collections.Counter())
        print_table("Warnings and errors in the logs", ["Message", "Count"], counts.most_common(25))

    def print_report(self):
        """Returns whether all targets are met."""
        node_count = sum(entry["node_count"] for entry in self.site.list_machines("storage"))
        print(f"# Site run: {node_count} storage nodes, {len(self.site.machines)} machines")
        breakdown = Breakdown(self.site, self.documents, self.phases)
        breakdown.print_tables()
        self.print_latencies()
        self.print_paired_periods(breakdown)
        self.print_load_levels(breakdown)
        self.print_slowest_reads()
        self.print_waves()
        self.print_control_plane()
        self.print_results()
        self.print_packets()
        self.print_machines()
        print_table("Targets", ["Target", "Measured", "Result"], self.verdicts)
        return all(verdict == "met" for _, _, verdict in self.verdicts)


def is_incomplete(status):
    return "error" in status or status["stale_tablet_count"] > 0 or status["unknown_count"] > 0
