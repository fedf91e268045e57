"""The deployment of a site run, and the files and processes of one of its machines."""
import contextlib
import json
import math
import os
import pathlib
import resource
import shutil
import signal
import subprocess
import sys
import time

S3_PORT, FIRST_NODE_PORT = 9000, 7100
SMALL_SIZES = "48KiB-256KiB:60,256KiB-1MiB:40"
# deploy writes this directory into the nodes' files. Each machine replaces it with one of its own.
PLACEHOLDER_DIRECTORY = "/site-run-disks"
# The data sets have their full size on this many storage machines.
REFERENCE_MACHINE_COUNT = 132
# A tablet is healthy again only if it can replace the voters of the lost rack.
VOTER_COUNT = 12
ACCESS_KEY, SECRET_KEY = "SITERUNACCESSKEY0000", "site-run-secret-key-for-test-data-only00"


class StepError(Exception):
    """A step of the run has failed."""


def wait_until(condition, timeout, description, interval=1):
    deadline = time.monotonic() + timeout
    while not (result := condition()):
        if time.monotonic() > deadline:
            raise StepError(f"timeout of {timeout} s while waiting until {description}")
        time.sleep(interval)
    return result


def generate_deployment(options):
    """Writes the directory that every machine needs."""
    directory = options.deployment
    roles = ["operator"] + ["gateway"] * options.gateways + ["metadata"] * options.metadata_servers
    roles += ["storage"] * (len(options.names) - len(roles))
    if roles.count("storage") < options.racks:
        raise StepError(f"{len(options.names)} names leave fewer storage machines than --racks {options.racks}")
    if options.metadata_servers - math.ceil(options.metadata_servers / options.racks) < VOTER_COUNT:
        raise StepError(f"--metadata-servers {options.metadata_servers} leaves fewer than {VOTER_COUNT} without a rack")
    if directory.exists():
        raise StepError(f"{directory} exists, and a new run needs new credentials")
    machines, lines = [], []
    for name, role in zip(options.names, roles):
        role_index = len(machines) - roles.index(role)
        rack = f"r{role_index % options.racks}" if role in ("metadata", "storage") else "clients"
        node_count = {"operator": 0, "storage": options.nodes_per_machine}.get(role, 1)
        machines.append({"name": name, "role": role, "role_index": role_index, "rack": rack, "node_count": node_count})
        if node_count:
            disks = ",".join(f"{PLACEHOLDER_DIRECTORY}/{index}" for index in range(node_count))
            lines.append(f"{name} rack={rack} roles={role} disks={disks}\n")
    directory.mkdir(parents=True)
    shutil.copy(options.binary, directory / "restripe")
    subprocess.run(["go", "build", "-o", directory / "probe", "./probe"], check=True, cwd=pathlib.Path(__file__).parent)
    (directory / "hosts.txt").write_text("".join(lines))
    subprocess.run([directory / "restripe", "deploy", "--dir", directory, "--s3-port", str(S3_PORT), "--link-bandwidth",
                    f"{options.link_mbit}Mbit", directory / "hosts.txt"], check=True, stdout=subprocess.DEVNULL)
    site = {key: getattr(options, key) for key in ("link_mbit", "rate_factor", "buckets", "volume_size", "window")}
    site["data_factor"] = options.data_factor or roles.count("storage") / REFERENCE_MACHINE_COUNT
    site["lost_rack"] = f"r{min(options.racks, options.metadata_servers) - 1}"
    site["machines"] = machines
    (directory / "site.json").write_text(json.dumps(site, indent=1))
    return Site(directory)


class Site:
    """The parameters that all machines share."""

    def __init__(self, directory):
        self.directory = directory
        values = json.loads((directory / "site.json").read_text())
        self.machines, self.lost_rack = values["machines"], values["lost_rack"]
        self.link_mbit, self.volume_size = values["link_mbit"], values["volume_size"]
        self.rate_factor, self.data_factor = values["rate_factor"], values["data_factor"]
        self.bucket_count, self.window_seconds = values["buckets"], values["window"]

    def list_machines(self, role):
        return [machine for machine in self.machines if machine["role"] == role]

    def join_endpoints(self):
        return ",".join(f"http://{machine['name']}:{S3_PORT}" for machine in self.list_machines("gateway"))

    def get_data_set_flags(self, name, seed, sizes, total_count, machine_count):
        """total_count is the number of objects of all machines at the full size."""
        count = math.ceil(total_count * self.data_factor / machine_count)
        return ["--buckets", self.bucket_count, "--prefix", f"{name}/", "--seed", seed, "--size", sizes,
                "--count", count]


class Machine:
    """All state is in data_directory, so each step may run in a new process."""

    def __init__(self, site, index, data_directory):
        if not 0 <= index < len(site.machines):
            raise StepError(f"--index {index} is not from 0 to {len(site.machines) - 1}")
        entry = site.machines[index]
        self.site, self.index, self.data_directory = site, index, data_directory
        self.name, self.role, self.rack = entry["name"], entry["role"], entry["rack"]
        self.role_index = entry["role_index"]
        self.binary = site.directory / "restripe"
        for name in ("config", "logs", "processes", "profiles", "records", "results"):
            (data_directory / name).mkdir(parents=True, exist_ok=True)
        os.environ.update(RESTRIPE_CONFIG=str(site.directory / "admin.yaml"), RESTRIPE_LOG_LEVEL="info",
                          RESTRIPE_ACCESS_KEY=ACCESS_KEY, RESTRIPE_SECRET_KEY=SECRET_KEY,
                          AWS_ACCESS_KEY_ID=ACCESS_KEY, AWS_SECRET_ACCESS_KEY=SECRET_KEY)
        hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
        resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
        with contextlib.suppress(ValueError, OSError):
            resource.setrlimit(resource.RLIMIT_NOFILE, (max(hard_limit, 1 << 20),) * 2)

    def run_restripe(self, *arguments, timeout=60, result_name=None):
        """Returns the standard output. result_name stores it, also after a failure, for the report."""
        arguments = [str(argument) for argument in arguments]
        try:
            process = subprocess.run([self.binary, *arguments], capture_output=True, timeout=timeout)
        except subprocess.TimeoutExpired:
            raise StepError(f"restripe {' '.join(arguments)}: timeout of {timeout} s") from None
        if result_name:
            self.get_result_path(result_name).write_bytes(process.stdout)
        if process.returncode != 0:
            raise StepError(f"restripe {' '.join(arguments)}: {process.stderr.decode(errors='replace').strip()[-500:]}")
        return process.stdout

    def try_restripe(self, *arguments, timeout=60):
        """Returns None after a failure."""
        with contextlib.suppress(StepError):
            return self.run_restripe(*arguments, timeout=timeout)
        return None

    def get_result_path(self, name):
        return self.data_directory / "results" / f"{name}.json"

    def get_log_path(self, name):
        return self.data_directory / "logs" / f"{name}.log"

    def append_record(self, kind, **values):
        with open(self.data_directory / "records" / f"{kind}.jsonl", "a") as file:
            file.write(json.dumps(values) + "\n")

    def read_records(self, kind):
        return [json.loads(line) for line in read_complete_lines(self.data_directory / "records" / f"{kind}.jsonl")]

    def start_process(self, name, arguments, output_path=None):
        """Starts a background process, unless one of that name is running."""
        if self.find_process(name):
            return
        with contextlib.ExitStack() as files:
            log = files.enter_context(open(self.get_log_path(name), "ab"))
            output = files.enter_context(open(output_path, "wb")) if output_path else log
            process = subprocess.Popen([str(argument) for argument in arguments], stdin=subprocess.DEVNULL,
                                       stdout=output, stderr=log, start_new_session=True)
        (self.data_directory / "processes" / name).write_text(f"{process.pid} {read_start_ticks(process.pid)}")

    def start_worker(self, name, *arguments):
        """Runs a function of run.WORKERS in the background."""
        self.start_process(name, [sys.executable, "-u", pathlib.Path(__file__).resolve().with_name("run.py"),
                                  "--deployment", self.site.directory, "--index", self.index,
                                  "--data-directory", self.data_directory, "worker", name, *arguments])

    def find_process(self, name):
        """Returns the ID of a running process of start_process, or None. The start time rules out a reused ID."""
        path = self.data_directory / "processes" / name
        if not path.exists():
            return None
        process_id, start_ticks = path.read_text().split()
        return int(process_id) if read_start_ticks(process_id) == start_ticks else None

    def list_processes(self):
        return sorted(path.name for path in (self.data_directory / "processes").iterdir())

    def signal_process(self, name, signal_number):
        if process_id := self.find_process(name):
            with contextlib.suppress(ProcessLookupError):
                os.killpg(process_id, signal_number)

    def stop_process(self, name, timeout):
        self.signal_process(name, signal.SIGTERM)
        wait_until(lambda: not self.find_process(name), timeout, f"process {name} has exited", 0.2)

    def list_nodes(self):
        return sorted(path.stem for path in (self.site.directory / "hosts" / self.name).glob("*.yaml"))

    def start_nodes(self):
        source_directory, directory = self.site.directory / "hosts" / self.name, self.data_directory / "config"
        for master_key_path in source_directory.glob("master.key"):
            shutil.copy(master_key_path, directory)
        for node in self.list_nodes():
            shutil.copy(source_directory / f"{node}.pem", directory)
            text = (source_directory / f"{node}.yaml").read_text()
            (directory / f"{node}.yaml").write_text(text.replace(PLACEHOLDER_DIRECTORY, f"{self.data_directory}/disks"))
            self.start_process(node, [self.binary, "server", "--config", directory / f"{node}.yaml"])

    def start_probe(self):
        """Samples the counters and goroutines of this machine's nodes."""
        addresses = [f"127.0.0.1:{FIRST_NODE_PORT + index}" for index in range(len(self.list_nodes()))]
        self.start_process("probe", [self.site.directory / "probe", "-credentials", self.site.directory / "admin.pem",
                                     *addresses], output_path=self.data_directory / "records" / "probe.jsonl")

    def check_processes(self, names):
        """Fails with the end of the log of the first of names that is not running."""
        for name in names:
            if not self.find_process(name):
                raise StepError(f"process {name} has exited: {self.get_log_path(name).read_text()[-500:]}")

    def sample_usage(self):
        """Records the machine's counters once a second."""
        while True:
            ticks = [int(field) for field in pathlib.Path("/proc/stat").read_text().split()[1:9]]
            memory = dict(line.split()[:2] for line in pathlib.Path("/proc/meminfo").read_text().splitlines())
            tcp_lines = [line.split() for line in pathlib.Path("/proc/net/snmp").read_text().splitlines()
                         if line.startswith("Tcp:")]
            tcp = dict(zip(*tcp_lines))
            self.append_record("usage", time=round(time.time(), 1), total_ticks=sum(ticks),
                               busy_ticks=sum(ticks) - ticks[3] - ticks[4] - ticks[7], stolen_ticks=ticks[7],
                               segment_count=int(tcp["InSegs"]) + int(tcp["OutSegs"]),
                               dial_count=int(tcp["ActiveOpens"]), retransmission_count=int(tcp["RetransSegs"]),
                               disk_busy_ms=read_disk_busy_ms(), cpu_wait_ms=read_pressure_ms("cpu"),
                               free_memory_mib=int(memory["MemAvailable:"]) >> 10,
                               free_disk_mib=shutil.disk_usage(self.data_directory).free >> 20)
            time.sleep(1)


def read_disk_busy_ms():
    """Returns the time with I/O in flight, of the device that has had the most."""
    return max((int(line.split()[12]) for line in pathlib.Path("/proc/diskstats").read_text().splitlines()), default=0)


def read_pressure_ms(resource_name):
    """Returns the time in which some task has waited for the resource, or 0 if the kernel does not count it."""
    try:
        return int(pathlib.Path("/proc/pressure", resource_name).read_text().split()[4].removeprefix("total=")) // 1000
    except OSError:
        return 0


def read_start_ticks(process_id):
    """Returns None if the process has exited."""
    try:
        fields = pathlib.Path(f"/proc/{process_id}/stat").read_text().rpartition(")")[2].split()
    except (FileNotFoundError, ProcessLookupError):
        return None
    return None if fields[0] == "Z" else fields[19]


def read_complete_lines(path):
    """Omits a last line that its writer has not finished. A missing file has no lines."""
    if path.exists():
        with open(path, errors="replace") as file:
            yield from (line[:-1] for line in file if line.endswith("\n"))
