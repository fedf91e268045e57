"""The work of the operator's machine: the phases, their profiles, and the monitor of `restripe status`."""
import collections
import json
import threading
import time

from machine import StepError, wait_until

CONVERSION_CAP, REPAIR_CAP = 0.1, 0.3
STATUS_INTERVAL = 4
ACTION_TIMEOUT = 600
RACK_LOSS_TIMEOUT = 240
DELETED_SHARE = "50%"
# Baselines have no background packing. All other phases pack the clients' puts.
NO_PACKING, FREQUENT_PACKING = "24h", "1m"


def get_deleted_set_flags(site):
    """Returns the flags of the data set of which the phase gc deletes DELETED_SHARE."""
    return ["--endpoints", site.join_endpoints(), "--concurrency", 32, "--json",
            *site.get_data_set_flags("deleted", 1000, "4KiB-128KiB", 20_000, 1)]


def fetch_status(machine):
    """Returns a summary of one `restripe status`, which has the key "error" if that has failed."""
    start_time = time.time()
    try:
        output = machine.run_restripe("status", "--json", "--timeout", "30s")
    except StepError as error:
        return {"time": start_time, "seconds": time.time() - start_time, "error": str(error)}
    seconds, status = time.time() - start_time, json.loads(output)
    keys = ("health", "stale_tablet_count", "min_fault_tolerance", "logical_bytes", "volume_count", "packing",
            "repair_volume_count", "down_racks")
    wave = status.get("conversion") or {}
    up_counts = collections.Counter(node["name"].rpartition("-")[0] for node in status["nodes"]
                                    if node["state"] == "up")
    return {
        "time": start_time, "seconds": seconds, **{key: status[key] for key in keys},
        "unknown_count": len(status["unknowns"]), "unknowns": status["unknowns"][:2] + status["unknowns"][2:][-2:],
        "problems": (status["outages"] + status["problems"])[:3],
        "tablet_count": len(status["tablets"]),
        "root_leader": next((tablet["leader"] for tablet in status["tablets"] if tablet["id"] == 0), ""),
        "incomplete_machines": [entry["name"] for entry in machine.site.machines
                                if up_counts[entry["name"]] < entry["node_count"]],
        "wave": {key: wave.get(key) for key in ("wave_id", "state", "progress_fraction", "measured")},
    }


def monitor_status(machine):
    while True:
        status = fetch_status(machine)
        machine.append_record("status", **status)
        time.sleep(max(1, STATUS_INTERVAL - status["seconds"]))


def get_latest_status(machine):
    """Returns the monitor's latest answer, or an empty one."""
    return next((status for status in reversed(machine.read_records("status")) if "error" not in status), {})


class Phase:
    """One run of a phase. Its record has the times by which the report assigns all samples."""

    def __init__(self, machine, name):
        self.machine, self.site, self.name = machine, machine.site, name
        self.label = f"{len(machine.read_records('phases')) + 1:02}-{name}"
        self.record = {"label": self.label, "name": name}
        self.profilers = []

    def run_phase(self):
        self.record["start_time"] = time.time()
        try:
            pack_delay = NO_PACKING if self.name == "baseline" else FREQUENT_PACKING
            self.machine.run_restripe("settings", "--pack-delay", pack_delay)
            ACTIONS[self.name](self)
        except Exception as error:
            self.record["error"] = f"{type(error).__name__}: {error}"
            raise
        finally:
            self.record["end_time"] = time.time()
            self.machine.append_record("phases", **self.record)
            for profiler in self.profilers:
                profiler.join()

    def start_profiles(self, suffix=""):
        """Profiles the root's leader, and one other node of each role outside the rack that will be lost."""
        root_leader = get_latest_status(self.machine).get("root_leader")
        nodes = {"root": root_leader} if root_leader else {}
        for role in ("metadata", "gateway", "storage"):
            names = (f"{entry['name']}-0" for entry in self.site.list_machines(role)
                     if entry["rack"] != self.site.lost_rack)
            nodes[role] = next(name for name in names if name != root_leader)
        # A process has one CPU profile at a time.
        for profiler in self.profilers:
            profiler.join()
        self.profilers = [threading.Thread(target=self.save_profile, args=(node, f"{self.label}{suffix}-{role}"))
                          for role, node in nodes.items()]
        for profiler in self.profilers:
            profiler.start()

    def save_profile(self, node, name):
        duration = f"{self.site.window_seconds / 3}s"
        try:
            profile = self.machine.run_restripe("node", "profile", node, "--duration", duration)
            (self.machine.data_directory / "profiles" / f"{name}.pprof").write_bytes(profile)
        except StepError as error:
            print(f"profile {name} is missing: {error}")

    def measure_baseline(self):
        self.start_profiles()
        time.sleep(self.site.window_seconds)

    def measure_packing(self):
        """A tablet looks for work once a minute, so the profiles wait for the first moves."""
        def get_packed_bytes():
            return get_latest_status(self.machine)["packing"]["packed_bytes"]
        initial_bytes = get_packed_bytes()
        wait_until(lambda: get_packed_bytes() > initial_bytes, 240, "background packing has begun")
        self.record["action_start_time"] = time.time()
        self.measure_baseline()

    def collect_garbage(self):
        self.machine.run_restripe("bench", "delete", *get_deleted_set_flags(self.site), "--deleted", DELETED_SHARE,
                                  timeout=ACTION_TIMEOUT, result_name="delete")
        self.start_profiles()
        self.record["action_start_time"] = time.time()
        try:
            self.machine.run_restripe("gc", "--wait", timeout=ACTION_TIMEOUT)
        except StepError as error:
            # The later phases are worth measuring, and the report lists this failure.
            self.record["unfinished"] = str(error)

    def convert_volumes(self, profile):
        self.start_wave(profile)
        self.wait_for_wave()

    def convert_without_cap(self, profile):
        self.machine.run_restripe("settings", "--conversion-cap", "100%")
        try:
            self.convert_volumes(profile)
        finally:
            self.machine.run_restripe("settings", "--conversion-cap", f"{CONVERSION_CAP:.0%}")

    def start_wave(self, profile):
        self.record["plan"] = json.loads(self.machine.run_restripe("convert", "--all", "--to", profile, "--dry-run",
                                                                   "--json"))
        self.record["action_start_time"] = time.time()
        self.machine.run_restripe("convert", "--all", "--to", profile)
        self.start_profiles()

    def wait_for_wave(self):
        def has_ended():
            output = self.machine.try_restripe("convert", "status", "--json")
            if output:
                self.record["wave"] = json.loads(output)
            return output and self.record["wave"]["state"] not in ("running", "blocked")
        wait_until(has_ended, ACTION_TIMEOUT, "the wave has ended", interval=2)
        if self.record["wave"]["state"] != "finished":
            raise StepError(f"the wave is {self.record['wave']['state']}")

    def split_through_rack_loss(self):
        """The operator cuts the rack off meanwhile. The phase ends once the wave and the repair have."""
        self.start_wave("6+3")
        rack_machines = {entry["name"] for entry in self.site.machines if entry["rack"] == self.site.lost_rack}

        def find_detection():
            status = get_latest_status(self.machine)
            return rack_machines <= set(status["incomplete_machines"]) and status
        status = wait_until(find_detection, RACK_LOSS_TIMEOUT, f"rack {self.site.lost_rack} is down")
        self.record.update(detection_time=status["time"], progress_at_detection=status["wave"]["progress_fraction"])
        print(f"rack {self.site.lost_rack} is down, at {self.record['progress_at_detection']:.0%} of the wave")
        time.sleep(max(0, status["time"] + get_repair_delay(self.site) - STATUS_INTERVAL - time.time()))
        self.start_profiles("-repair")
        self.wait_for_wave()
        self.machine.run_restripe("wait", "healthy", "--timeout", f"{ACTION_TIMEOUT}s", timeout=ACTION_TIMEOUT + 30)


ACTIONS = {
    "baseline": Phase.measure_baseline,
    "packing": Phase.measure_packing,
    "gc": Phase.collect_garbage,
    "split": lambda phase: phase.convert_volumes("6+3"),
    "merge": lambda phase: phase.convert_volumes("12+3"),
    "uncapped-split": lambda phase: phase.convert_without_cap("6+3"),
    "uncapped-merge": lambda phase: phase.convert_without_cap("12+3"),
    "rack-loss": Phase.split_through_rack_loss,
}


def get_repair_delay(site):
    return site.window_seconds / 2


def run_phases(machine, *names):
    """Stops at the first phase that fails."""
    for name in names:
        phase = Phase(machine, name)
        print(f"{time.strftime('%T')} {phase.label} begins")
        phase.run_phase()
        seconds, status = phase.record["end_time"] - phase.record["start_time"], get_latest_status(machine)
        print(f"{phase.label} took {seconds:.0f} s; {status['health']}, {status['volume_count']} volumes, "
              f"{status['packing']['unpacked_bytes'] >> 20} MiB unpacked")
