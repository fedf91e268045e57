"""Where the time of each phase goes: its limit, its tail, and what the machines wait for."""
import bisect
import collections
import math
import re
import statistics

from collect import parse_time
from markdown import format_shares, format_values, print_table
from phases import CONVERSION_CAP, REPAIR_CAP

# A storage machine has finished once it has moved this share of its bytes. The rest are polls and keep-alives.
FINISHED_SHARE = 0.995
MAX_SAMPLE_INTERVAL = 2.5
# The first pattern that matches a goroutine of a storage machine gives the state of that machine.
STORAGE_STATES = {
    "own cap": r"paceBurst|reserveBurst|waitForDebt",
    "handshake pacing": r"waitForDial",
    "disk": r"Scheduler\)\.runRequest",
    "peer": r"[rR]unBatch|buildRow|requestCredit",
}
IDLE_STATE = "no job"
# The goroutines of a metadata server that work on one volume or row, and the first pattern that says on what.
WORKER_PATTERN = r"\.runWorker|\.moveRow|\.admitMove"
WORKER_STATES = {
    "control budget": r"ControlBudget\)\.WaitForTurn",
    "step pacing": r"(fanOutPacer|buildRamp)\)\.waitForTurn",
    "metadata commit": r"tablet\.(awaitResult|Update|View)|ConfirmRead",
    "builders": r"runJobs|callBuilder",
    "other calls": r"",
}
# The work of the other phases is conversion.
TRAFFIC_CLASSES = {"gc": ["packing"], "rack-loss": ["conversion", "repair"]}


def get_quantile(values, fraction):
    values = sorted(values)
    return values[max(0, math.ceil(fraction * len(values)) - 1)] if values else math.nan


def get_mean(values):
    return statistics.mean(list(values) or [math.nan])


def get_network_counter(traffic_class, direction):
    return f'restripe_node_network_bytes_total{{class="{traffic_class}",direction="{direction}"}}'


def get_disk_counter(traffic_class, direction):
    return f'restripe_node_disk_bytes_total{{class="{traffic_class}",direction="{direction}"}}'


class MachineSeries:
    """The samples of one machine."""

    def __init__(self, document):
        self.name, self.volume_steps = document["name"], document["volume_steps"]
        self.calibration = document["calibration"][-1]
        self.usage, self.samples = document["usage"], document["probe"]
        self.sample_times = [sample["time"] for sample in self.samples]
        self.stacks = [stack for sample in self.samples for stack in sample.get("new_stacks", [])]

    def get_total(self, name, unix_time):
        """Interpolates a counter of the nodes."""
        index = min(max(bisect.bisect(self.sample_times, unix_time), 1), len(self.samples) - 1)
        earlier, later = self.samples[index - 1:index + 1]
        weight = min(1, max(0, (unix_time - earlier["time"]) / (later["time"] - earlier["time"])))
        return (1 - weight) * earlier["counters"].get(name, 0) + weight * later["counters"].get(name, 0)

    def get_increase(self, name, start, end):
        return self.get_total(name, end) - self.get_total(name, start)

    def get_usage_ratio(self, field, divisor_field, start, end):
        samples = [sample for sample in self.usage if start - 1 <= sample["time"] <= end + 1]
        if len(samples) < 2:
            return math.nan
        return (samples[-1][field] - samples[0][field]) / (samples[-1][divisor_field] - samples[0][divisor_field])

    def get_cpu_share(self, start, end):
        return self.get_usage_ratio("busy_ticks", "total_ticks", start, end)

    def get_steal_share(self, start, end):
        return self.get_usage_ratio("stolen_ticks", "total_ticks", start, end)

    def get_disk_share(self, start, end):
        return self.get_usage_ratio("disk_busy_ms", "time", start, end) / 1000

    def select_samples(self, start, end):
        return self.samples[bisect.bisect(self.sample_times, start):bisect.bisect(self.sample_times, end)]

    def get_pace(self, start, end):
        """Returns the mean share of their caps that the nodes' schedulers have allowed."""
        return get_mean(sample["counters"].get("restripe_node_background_share", 0) / sample["node_count"]
                        for sample in self.select_samples(start, end) if sample["node_count"])

    def match_stacks(self, pattern):
        return {str(index) for index, stack in enumerate(self.stacks) if re.search(pattern, stack)}

    def count_storage_states(self, start, end):
        indexes = {state: self.match_stacks(pattern) for state, pattern in STORAGE_STATES.items()}
        return collections.Counter(
            next((state for state in indexes if not indexes[state].isdisjoint(sample["goroutines"])), IDLE_STATE)
            for sample in self.select_samples(start, end))

    def count_worker_states(self, start, end):
        """Divides each sample among the states of its workers."""
        states = {index: next(state for state, pattern in WORKER_STATES.items()
                              if re.search(pattern, self.stacks[int(index)]))
                  for index in self.match_stacks(WORKER_PATTERN)}
        counts = collections.Counter()
        for sample in self.select_samples(start, end):
            workers = {index: count for index, count in sample["goroutines"].items() if index in states}
            counts[IDLE_STATE] += not workers
            for index, count in workers.items():
                counts[states[index]] += count / sum(workers.values())
        return counts


class Work:
    """The background work of one traffic class in one phase."""

    def __init__(self, breakdown, phase, traffic_class):
        self.storage, self.metadata = breakdown.storage, breakdown.metadata
        self.traffic_class, self.is_merge = traffic_class, phase["name"].endswith("merge")
        self.label = phase["label"] + (f", {traffic_class}" if phase["name"] == "rack-loss" else "")
        self.start, self.end = phase["action_start_time"], phase["end_time"]
        if phase["name"] == "rack-loss":
            self.storage, self.metadata = ([machine for machine in machines if machine.name not in breakdown.lost_names]
                                           for machines in (self.storage, self.metadata))
        if traffic_class == "repair":
            times = [step["time"] for machine in self.metadata for step in self.list_steps(machine)]
            self.start, self.end = min(times, default=self.start), max(times, default=self.end)
        elif traffic_class == "conversion":
            self.start, self.end = (parse_time(phase["wave"][key]) for key in ("started_at", "ended_at"))
        self.is_capped = not phase["name"].startswith("uncapped")
        self.link_rate = breakdown.site.link_mbit * 1e6 / 8
        self.cap_rate = self.link_rate * (REPAIR_CAP if traffic_class == "repair" else CONVERSION_CAP)
        self.network_counters = [get_network_counter(traffic_class, direction) for direction in ("sent", "received")]
        self.storage_ends = {machine: self.find_storage_end(machine) for machine in self.storage}
        self.metadata_ends = {machine: self.find_metadata_end(machine) for machine in self.metadata}

    def list_steps(self, machine):
        """The retirements of a merge have the class control."""
        return [step for step in machine.volume_steps if self.start <= step["time"] <= self.end
                and (step["class"] == self.traffic_class or self.is_merge and step["action"] == "retire")]

    def count_bytes(self, machine, end=None):
        """A merge sends no shard bytes, and its part on a storage machine is the samples that a retirement reads."""
        names = [get_disk_counter(self.traffic_class, "read")] if self.is_merge else self.network_counters
        return sum(self.get_increase(machine, name, end) for name in names)

    def find_storage_end(self, machine):
        threshold = FINISHED_SHARE * self.count_bytes(machine)
        times = [self.start + step / 2 for step in range(1, math.ceil(2 * (self.end - self.start)))] + [self.end]
        return next(time for time in times if self.count_bytes(machine, time) >= threshold)

    def find_metadata_end(self, machine):
        if self.traffic_class != "packing":
            return max((step["time"] for step in self.list_steps(machine)), default=self.start)
        indexes = machine.match_stacks(r"\.runRequestedPasses")
        return max((sample["time"] for sample in machine.select_samples(self.start, self.end)
                    if not indexes.isdisjoint(sample["goroutines"])), default=self.start)

    def get_increase(self, machine, name, end=None):
        """Begins a sample early, because the interpolation puts some of the first bytes before the start."""
        return machine.get_increase(name, self.start - MAX_SAMPLE_INTERVAL, end or self.end)

    def get_link_bytes(self, machine):
        """Returns the bytes of the busier direction."""
        return max(self.get_increase(machine, name) for name in self.network_counters)

    def get_cpu_limit(self, machines, baseline):
        """Returns the time in which the cores that the clients leave could do the work at its measured cost."""
        idle_share = 1 - get_mean(machine.get_cpu_share(*baseline) for machine in machines)
        busy_share = get_mean(machine.get_cpu_share(self.start, self.end) for machine in machines)
        return max(0, busy_share + idle_share - 1) * (self.end - self.start) / idle_share

    def describe_limits(self, baseline):
        sent_bytes = get_mean(self.get_increase(machine, self.network_counters[0]) for machine in self.storage)
        written_bytes = get_mean(self.get_increase(machine, get_disk_counter(self.traffic_class, "written"))
                                 for machine in self.storage)
        network_rate = min(self.link_rate, get_mean(machine.calibration["network_rate"] for machine in self.storage))
        hardware_limits = [sent_bytes / network_rate,
                           written_bytes / get_mean(machine.calibration["disk_rate"] for machine in self.storage),
                           self.get_cpu_limit(self.storage, baseline), self.get_cpu_limit(self.metadata, baseline)]
        cap_limits = [sent_bytes / self.cap_rate, max(map(self.get_link_bytes, self.storage)) / self.cap_rate]
        has_cap = self.is_capped and not self.is_merge
        seconds, limit = self.end - self.start, max(hardware_limits + cap_limits[:1] * has_cap)
        return [self.label, f"{seconds:.0f}", f"{sent_bytes / 1e6:.0f}", format_values(cap_limits) if has_cap else "",
                ", ".join(f"{value:.1f}" for value in hardware_limits), f"{seconds / max(limit, 0.1):.1f}"]

    def describe_ends(self):
        return [self.label, *(format_values(get_quantile(ends.values(), fraction) - self.start
                                            for fraction in (0.5, 0.9, 1))
                              for ends in (self.storage_ends, self.metadata_ends)), f"{self.end - self.start:.0f}"]

    def describe_resources(self, machines, end):
        return [f"{get_mean(get_share(machine, self.start, end) for machine in machines):.0%}" for get_share in (
            MachineSeries.get_cpu_share, MachineSeries.get_steal_share, MachineSeries.get_disk_share)]

    def describe_storage(self):
        end = get_quantile(self.storage_ends.values(), 0.9)
        sent_bytes = get_mean(self.get_increase(machine, self.network_counters[0], end) for machine in self.storage)
        states = sum((machine.count_storage_states(self.start, end) for machine in self.storage), collections.Counter())
        return [self.label, *self.describe_resources(self.storage, end),
                f"{sent_bytes / (end - self.start) / (self.cap_rate if self.is_capped else self.link_rate):.0%}",
                f"{get_mean(machine.get_pace(self.start, end) for machine in self.storage):.0%}",
                *format_shares(states, [*STORAGE_STATES, IDLE_STATE])]

    def describe_metadata(self):
        end = get_quantile(self.metadata_ends.values(), 0.9)
        states = sum((machine.count_worker_states(self.start, end) for machine in self.metadata), collections.Counter())
        return [self.label, *self.describe_resources(self.metadata, end),
                *format_shares(states, [*WORKER_STATES, IDLE_STATE])]

    def describe_last_machines(self, role):
        """Compares the last tenth with the median machine, and gives their states after half of all had finished."""
        is_storage = role == "storage"
        ends = self.storage_ends if is_storage else self.metadata_ends
        last = sorted(ends, key=ends.get)[-math.ceil(len(ends) / 10):]
        tail_start = get_quantile(ends.values(), 0.5)

        def compare_machines(get_value):
            median = statistics.median(map(get_value, ends))
            return f"{get_mean(map(get_value, last)) / median:.2f}" if median else ""
        count_states = MachineSeries.count_storage_states if is_storage else MachineSeries.count_worker_states
        states = sum((count_states(machine, tail_start, ends[machine]) for machine in last), collections.Counter())
        return [self.label, role,
                compare_machines(self.count_bytes if is_storage else lambda machine: len(self.list_steps(machine))),
                compare_machines(lambda machine: machine.calibration["cpu_speed"]),
                f"{get_mean(machine.get_steal_share(self.start, self.end) for machine in last):.0%}",
                ", ".join(f"{state} {count / states.total():.0%}" for state, count in states.most_common(3))]


class Breakdown:
    """Prints the tables of all phases with background work. Machines without records are left out."""

    def __init__(self, site, documents, phases):
        self.site = site
        self.storage, self.metadata, self.gateways = (
            [MachineSeries(documents[entry["name"]]) for entry in site.list_machines(role)
             if entry["name"] in documents]
            for role in ("storage", "metadata", "gateway"))
        self.lost_names = {entry["name"] for entry in site.machines if entry["rack"] == site.lost_rack}
        self.baseline = next((phase["start_time"], phase["end_time"]) for phase in phases
                             if phase["name"] == "baseline")
        self.works = [Work(self, phase, traffic_class) for phase in phases
                      if phase["name"] not in ("baseline", "packing") and "error" not in phase
                      for traffic_class in TRAFFIC_CLASSES.get(phase["name"], ["conversion"])]

    def print_hardware(self):
        def describe_values(machines, field, unit):
            values = [machine.calibration[field] / unit for machine in machines]
            return format_values(get_quantile(values, fraction) for fraction in (0, 0.5, 1))
        print_table("The idle machines: the slowest, the median and the fastest", ["Measurement", "Values"], [
            ["Bare TCP between all storage machines at once, MB/s", describe_values(self.storage, "network_rate", 1e6)],
            ["Synced writes of a storage machine, MB/s", describe_values(self.storage, "disk_rate", 1e6)],
            ["Loop iterations per second, storage machine", describe_values(self.storage, "cpu_speed", 1)],
            ["The same, metadata server", describe_values(self.metadata, "cpu_speed", 1)],
            ["The same, gateway", describe_values(self.gateways, "cpu_speed", 1)]])

    def print_tables(self):
        self.print_hardware()
        print_table("Durations and their limits, in seconds",
                    ["Phase", "Took", "MB sent per machine", "At the cap: mean, busiest machine",
                     "Hardware: network, disk, storage CPU, metadata CPU", "Took / limit"],
                    [work.describe_limits(self.baseline) for work in self.works])
        print_table("Seconds until half, 90% and all of the machines had finished",
                    ["Phase", "Storage machines", "Metadata servers", "End of the phase"],
                    [work.describe_ends() for work in self.works])
        resources = ["Phase", "CPU busy", "Stolen", "Disk busy"]
        print_table("Storage machines until 90% had finished",
                    [*resources, "Sending, of the cap or the link", "Allowed by the pacer",
                     *(f"Waiting: {state}" for state in (*STORAGE_STATES, IDLE_STATE))],
                    [work.describe_storage() for work in self.works])
        print_table("Metadata servers until 90% had finished",
                    [*resources, *(f"Waiting: {state}" for state in (*WORKER_STATES, IDLE_STATE))],
                    [work.describe_metadata() for work in self.works])
        print_table("The last tenth of the machines",
                    ["Phase", "Role", "Work / median", "CPU speed / median", "Stolen", "Waiting for, in the tail"],
                    [work.describe_last_machines(role) for work in self.works for role in ("storage", "metadata")])
