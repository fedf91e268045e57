#!/usr/bin/env python3
"""The steps of the site run; see docs/reference/scaling.md.

Run `deploy` once, and copy its directory and this one to every machine. All later steps but `report` may run on all
machines at once: each does its role's part, and returns within 9 minutes.
"""
import argparse
import json
import pathlib
import signal
import sys
import time

sys.dont_write_bytecode = True
import calibration
import collect
import network
import paired
import phases
import plot
import report
from machine import S3_PORT, SMALL_SIZES, Machine, Site, StepError, generate_deployment, wait_until

STEP_TIMEOUT = 500
INIT_TIMEOUT = 150
CLIENT_DURATION = "12h"
# Requests per second of each gateway. Eight gateways send 1,000 listings.
REQUEST_RATES = {"get": 140, "list": 125, "put": 10, "delete": 5}
TRANSFER_RATE = 15


def list_data_sets(machine):
    """Returns the flags of a gateway's data sets by name. All large ones have 144 GiB, and all small ones 27."""
    site, index = machine.site, machine.role_index
    gateway_count = len(site.list_machines("gateway"))
    common = ["--endpoints", f"http://127.0.0.1:{S3_PORT}", "--json"]
    return {
        "large": common + site.get_data_set_flags(f"large{index}", index + 1, "12MiB", 12_288, gateway_count),
        "small": common + site.get_data_set_flags(f"small{index}", index + 1, SMALL_SIZES, 80_000, gateway_count),
    }


def run_batches(machine, command):
    deadline = time.monotonic() + STEP_TIMEOUT - machine.site.window_seconds
    for (name, flags), concurrency in zip(list_data_sets(machine).items(), (12, 32)):
        output = machine.run_restripe("bench", command, *flags, "--concurrency", concurrency,
                                      timeout=round(deadline - time.monotonic()), result_name=f"{command}-{name}")
        result = json.loads(output)
        print(f"{command} {name}: {result['bytes'] / 2**30:.1f} GiB in {result['duration_seconds']:.0f} s, "
              f"{result['refusal_count']} refusals")


def start_machine(machine, _options):
    """Starts the nodes, and initializes the cluster before the storage nodes. Repeat it after a failure."""
    machine.start_worker("usage")
    if machine.role == "operator":
        initialize_cluster(machine)
        return
    if machine.role != "metadata":
        wait_until(lambda: machine.try_restripe("settings", "--timeout", "5s"), INIT_TIMEOUT, "init has finished", 2)
    if machine.role == "storage":
        machine.start_worker("transfer-server")
    machine.start_nodes()
    time.sleep(5)
    machine.check_processes(machine.list_nodes())
    machine.start_probe()


def initialize_cluster(machine):
    site, deadline = machine.site, time.monotonic() + STEP_TIMEOUT

    def get_timeout():
        return max(1, round(deadline - time.monotonic()))
    if not machine.read_records("steps"):
        machine.run_restripe("init", "--profile", "12+3", "--volume-size", site.volume_size,
                             "--repair-delay", "15m", "--pack-delay", phases.NO_PACKING, timeout=INIT_TIMEOUT)
    machine.append_record("steps", name="initialized", time=time.time())
    status = {}

    def are_all_nodes_up():
        status.clear()
        status.update(phases.fetch_status(machine))
        return status.get("incomplete_machines") == []
    try:
        wait_until(are_all_nodes_up, min(240, get_timeout()), "all nodes are up", 2)
    except StepError as error:
        raise StepError(f"{error}: {status.get('error') or status['incomplete_machines']}") from None
    machine.run_restripe("wait", "healthy", timeout=get_timeout())
    machine.run_restripe("settings", "--repair-delay", f"{phases.get_repair_delay(site)}s")
    machine.run_restripe("bench", "load", "--endpoints", site.join_endpoints(), "--buckets", site.bucket_count,
                         "--prefix", "first/", "--count", 1, timeout=get_timeout())
    machine.start_worker("status")
    print(f"all nodes are up, with {status['tablet_count']} tablets and {site.bucket_count} buckets")


def calibrate_machine(machine, _options):
    """Measures the processor, the disk and the network of the idle machines, which are the limits of the report."""
    end_time = time.monotonic() + machine.site.window_seconds / 3
    if machine.role != "operator":
        calibration.measure_machine(machine)
    # The next step may follow without a barrier.
    time.sleep(max(0, end_time - time.monotonic()))


def load_data(machine, _options):
    """Measures the idle network, and then loads the data."""
    site = machine.site
    start_time, idle_seconds = time.monotonic(), site.window_seconds / 3
    if machine.role == "gateway":
        network.measure_transfers(machine, "tcp-idle", REQUEST_RATES["get"] * site.rate_factor, idle_seconds)
    if machine.role in ("gateway", "operator"):
        # The margin lets the other gateways finish their measurements.
        time.sleep(max(0, start_time + 1.25 * idle_seconds - time.monotonic()))
    if machine.role == "gateway":
        run_batches(machine, "load")
    elif machine.role == "operator":
        machine.run_restripe("bench", "load", *phases.get_deleted_set_flags(site), timeout=400, result_name="load")


def get_client_command(machine, load_factor, duration):
    return [machine.binary, "bench", "run", *list_data_sets(machine)["small"], "--duration", duration,
            "--rate", load_factor * sum(REQUEST_RATES.values()) * machine.site.rate_factor, "--put-size", "512KiB",
            "--mix", ",".join(f"{operation}:{rate}" for operation, rate in REQUEST_RATES.items()),
            "--zipf", 0 if machine.role_index % 2 else 0.99, "--clean-up=false"]


def start_clients(machine, options):
    """Starts the clients, which run through all phases and between them."""
    site = machine.site
    if machine.role == "gateway":
        samples_path = machine.data_directory / "records" / f"requests-{time.time():.0f}.csv"
        command = get_client_command(machine, options.factor, CLIENT_DURATION)
        machine.start_process("run", [*command, "--samples", samples_path], machine.get_result_path("run"))
        machine.start_worker("transfers", "tcp", TRANSFER_RATE, "inf")
        time.sleep(site.window_seconds / 6)
        machine.check_processes(["run", "transfers"])
    elif machine.role == "operator":
        machine.start_process("check", [
            machine.binary, "bench", "check", "--endpoints", site.join_endpoints(), "--bucket", "check", "--json",
            "--duration", CLIENT_DURATION, "--concurrency", 1, "--interval", "200ms", "--keys", 16,
            "--max-size", "2MiB"], machine.get_result_path("check"))
        machine.append_record("steps", name="clients", time=time.time())
        time.sleep(site.window_seconds / 6)
        machine.check_processes(["check"])


def follow_phases(machine, options):
    """Runs phases in the background, and waits for them. Without names, it continues to wait."""
    if machine.role != "operator":
        return
    if unknown_names := set(options.names) - set(phases.ACTIONS):
        raise StepError(f"the phases {sorted(unknown_names)} are not among {list(phases.ACTIONS)}")
    log_path = machine.get_log_path("phases")
    if options.names:
        if machine.find_process("phases"):
            raise StepError("earlier phases are running: wait for them with `phase` alone")
        log_path.write_text("")
        machine.start_worker("phases", *options.names)
    try:
        wait_until(lambda: not machine.find_process("phases"), STEP_TIMEOUT, "the phases have ended", 0.2)
    finally:
        print(log_path.read_text(), end="")
    if records := [record for record in machine.read_records("phases")[-1:] if "error" in record]:
        raise StepError(f"phase {records[0]['label']} has failed")


def show_latencies(machine, options):
    """Prints a gateway's recent latencies, or the latest status."""
    if machine.role == "operator":
        print(json.dumps(machine.read_records("status")[-1:]))
    for operation, outcomes in collect.read_latencies(machine).items():
        entry = report.Latencies(outcomes, lambda second: second >= time.time() - options.seconds)
        if entry.count:
            print(f"{operation}: {entry.count}, {entry.refusal_count} refused, {entry.wrong_count} wrong, "
                  f"p50 {entry.get_percentile(50):.0f}, p99 {entry.get_percentile(99):.0f}, max {entry.max:.0f} ms")


def schedule_pause(machine, options):
    """Pauses the nodes of the rack that is to be lost, where the network cannot be partitioned."""
    if machine.rack == machine.site.lost_rack:
        machine.start_worker("pause", options.seconds)


def pause_nodes(machine, seconds):
    time.sleep(float(seconds))
    for node in machine.list_nodes():
        machine.signal_process(node, signal.SIGSTOP)


def finish_run(machine, _options):
    """Stops the clients, which check their histories and writes, and reads all data back."""
    if machine.role not in ("gateway", "operator"):
        return
    if not any(step["name"] == "finish" for step in machine.read_records("steps")):
        machine.append_record("steps", name="finish", time=time.time())
    client = "run" if machine.role == "gateway" else "check"
    machine.stop_process("transfers", 10)
    machine.signal_process(client, signal.SIGTERM)
    if machine.role == "gateway":
        run_batches(machine, "verify")
    else:
        deleted_flags = ["--deleted", phases.DELETED_SHARE] if machine.get_result_path("delete").exists() else []
        machine.run_restripe("bench", "verify", *phases.get_deleted_set_flags(machine.site), *deleted_flags,
                             timeout=400, result_name="verify")
    wait_until(lambda: not machine.find_process(client), 120, f"`bench {client}` has exited")
    # A command prints nothing on standard error unless it fails.
    if failure := machine.get_log_path(client).read_text():
        raise StepError(f"bench {client}: {failure[-500:]}")
    machine.append_record("steps", name="verified", time=time.time())


def raise_load(machine, options):
    """Follows finish, and runs the clients at each multiple of their rate. All machines keep the same schedule."""
    start_time, seconds = time.time(), machine.site.window_seconds / 4
    period = 1.4 * seconds
    for index, factor in enumerate(options.factors):
        name = f"load{index}-{factor:g}x"
        if machine.role == "gateway":
            machine.start_process(name, [
                *get_client_command(machine, factor, f"{seconds}s"), "--read-back=false", "--request-timeout", "5s",
                "--samples", machine.data_directory / "records" / f"{name}.csv"], machine.get_result_path(name))
        elif machine.role == "operator":
            level_start = start_time + index * period
            machine.append_record("load_levels", name=name, factor=factor, start_time=level_start + seconds / 5,
                                  end_time=level_start + seconds)
        time.sleep(max(0, start_time + (index + 1) * period - time.time()))
        machine.signal_process(name, signal.SIGTERM)


def collect_records(machine, options):
    """Writes the machine's part of the report, its logs and its profiles. It may be repeated."""
    print(f"{collect.collect_records(machine, options.output_directory) >> 10} KiB")


def stop_machine(machine, _options):
    """Kills all processes of the run."""
    for name in machine.list_processes():
        machine.signal_process(name, signal.SIGKILL)


WORKERS = {
    "usage": Machine.sample_usage, "status": phases.monitor_status, "phases": phases.run_phases, "pause": pause_nodes,
    "transfer-server": network.serve_transfers, "transfers": network.measure_transfers,
}


def run_worker(machine, options):
    """Is the background process of another step."""
    WORKERS[options.name](machine, *options.arguments)


def parse_options():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--deployment", type=resolve_path, required=True, help="directory that deploy writes")
    parser.add_argument("--index", type=int, help="index of this machine among the names of deploy")
    parser.add_argument("--data-directory", type=resolve_path, help="directory of this machine's nodes and records")
    steps = parser.add_subparsers(dest="step", required=True)

    def add_step(name, action):
        step = steps.add_parser(name, help=action.__doc__, description=action.__doc__)
        step.set_defaults(action=action)
        return step
    deploy = steps.add_parser("deploy", help="Writes the deployment.",
                              formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    deploy.add_argument("names", nargs="+", help="the operator's machine, gateways, metadata servers, storage machines")
    deploy.add_argument("--binary", required=True, help="the restripe binary, which is copied")
    deploy.add_argument("--gateways", type=int, default=8, help="number of gateways")
    deploy.add_argument("--metadata-servers", type=int, default=33, help="number of metadata servers")
    deploy.add_argument("--racks", type=int, default=33, help="number of racks")
    deploy.add_argument("--nodes-per-machine", type=int, default=30, help="nodes of a storage machine")
    deploy.add_argument("--link-mbit", type=int, default=1200, help="link that the nodes of a machine share")
    deploy.add_argument("--volume-size", default="128MiB", help="setting of the cluster")
    deploy.add_argument("--buckets", type=int, default=1000, help="buckets of the data sets")
    deploy.add_argument("--data-factor", type=float, help="multiple of 171 GiB, if not the storage machines / 132")
    deploy.add_argument("--rate-factor", type=float, default=1, help="multiple of 280 requests/s per gateway")
    deploy.add_argument("--window", type=float, default=60, help="seconds of a baseline, and twice the repair delay")
    add_step("start", start_machine)
    add_step("calibrate", calibrate_machine)
    add_step("load", load_data)
    add_step("clients", start_clients).add_argument("factor", nargs="?", type=float, default=1,
                                                    help="multiple of the rate")
    add_step("phase", follow_phases).add_argument("names", nargs="*", help=", ".join(phases.ACTIONS))
    add_step("paired", paired.run_paired_split).add_argument("seconds", type=float, help="duration, at most 480")
    add_step("show", show_latencies).add_argument("seconds", type=float, help="age of the oldest request")
    add_step("pause-rack", schedule_pause).add_argument("seconds", type=float, help="delay of the pause")
    add_step("finish", finish_run)
    add_step("overload", raise_load).add_argument("factors", nargs="+", type=float, help="multiples of the rate")
    add_step("collect", collect_records).add_argument("output_directory", type=resolve_path)
    add_step("stop", stop_machine)
    worker = add_step("worker", run_worker)
    worker.add_argument("name", choices=WORKERS)
    worker.add_argument("arguments", nargs="*")
    summary = steps.add_parser("report", help="Prints the figures, and exits with 1 if a target is missed.")
    summary.add_argument("directories", nargs="+", type=resolve_path, help="hold the outputs of collect, at any depth")
    summary.add_argument("--image", type=resolve_path, help="SVG file that receives a plot of the waves")
    options = parser.parse_args()
    if "action" in options and (options.index is None or options.data_directory is None):
        parser.error(f"{options.step} needs --index and --data-directory")
    return options


def resolve_path(text):
    return pathlib.Path(text).resolve()


def run_step(options):
    if options.step == "deploy":
        site = generate_deployment(options)
        indexes = [index for index, entry in enumerate(site.machines) if entry["rack"] == site.lost_rack]
        print(f"Indexes of rack {site.lost_rack}, which is to be lost:", *indexes)
    elif options.step == "report":
        results = report.Report(Site(options.deployment), options.directories)
        if options.image:
            options.image.write_text(plot.draw_waves(results))
        if not results.print_report():
            raise StepError("a target is missed")
    else:
        machine = Machine(Site(options.deployment), options.index, options.data_directory)
        try:
            options.action(machine, options)
        except StepError as error:
            if options.step in ("load", "clients", "finish"):
                machine.append_record("steps", name=options.step + " failed", time=time.time(), error=str(error))
            raise


if __name__ == "__main__":
    try:
        run_step(parse_options())
    except StepError as step_error:
        sys.exit(f"error: {step_error}")
