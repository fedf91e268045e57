"""A cluster whose servers run with unedited copies of the files of `deploy`. Hosts 1-3 have the metadata role."""
from harness import *

METADATA_HOSTS = [f"127.0.14.{number}" for number in range(1, 4)]
STORAGE_HOSTS = [f"127.0.14.{number}" for number in range(4, 14)]
DEPLOYMENT_DIRECTORY = SCRATCH / "deployment"
processes = {}


def run_admin(*arguments, check=True):
    environment = {**os.environ, "RESTRIPE_CONFIG": str(DEPLOYMENT_DIRECTORY / "admin.yaml")}
    result = subprocess.run([BINARY, *map(str, arguments)], env=environment, capture_output=True, text=True, timeout=200)
    if check and result.returncode:
        raise RuntimeError(f"{arguments} exited with {result.returncode}: {result.stderr[-600:]}")
    return result


def run_deploy(fields, *flags):
    """fields belong to the lines of METADATA_HOSTS. @ stands for the host's mount directory."""
    lines = dict.fromkeys(METADATA_HOSTS, fields) | {host: "roles=storage disks=@/a" for host in STORAGE_HOSTS}
    lines[STORAGE_HOSTS[0]] = "roles=storage,gateway disks=@/a"
    (SCRATCH / "hosts.txt").write_text("".join(
        f"{host} rack=r{index} {line.replace('@', f'{SCRATCH}/disks/{host}')}\n" for index, (host, line) in enumerate(lines.items())))
    result = run_admin("deploy", "--dir", DEPLOYMENT_DIRECTORY, *flags, SCRATCH / "hosts.txt")
    print(f"deploy {fields} {' '.join(flags)} -> {describe_host(METADATA_HOSTS[0])}")
    print("".join(f"    {line[:170]}\n" for line in result.stderr.splitlines() if not line.startswith(("Keep a copy", "Warning"))), end="")


def read_key(path, key):
    return re.search(rf"(?m)^{key}:(.*(?:\n +- .*)*)", path.read_text())[1].strip()


def describe_host(host):
    return [(path.stem, os.path.basename(read_key(path, "directory")), read_key(path, "address"), re.findall(r"\w+", read_key(path, "roles")))
            for path in sorted((DEPLOYMENT_DIRECTORY / "hosts" / host).glob("*.yaml"))]


def stop_hosts(*hosts):
    stopping = [process for host in hosts for process in processes.pop(host, [])]
    for process in stopping:
        process.terminate()
    for process in stopping:
        process.wait()


def start_hosts(*hosts):
    for host in hosts:
        directory = SCRATCH / "etc" / host
        shutil.rmtree(directory, ignore_errors=True)
        shutil.copytree(DEPLOYMENT_DIRECTORY / "hosts" / host, directory)
        for path in directory.glob("*.yaml"):
            os.makedirs(read_key(path, "directory"), exist_ok=True)
            with open(SCRATCH / f"{path.stem}.log", "a") as log:
                processes.setdefault(host, []).append(subprocess.Popen([BINARY, "server", "--config", path], stdout=log, stderr=log))


def start_cluster():
    start_hosts(*METADATA_HOSTS, *STORAGE_HOSTS)
    keys = dict(re.findall(r"RESTRIPE_(\w+)_KEY=(\S+)", run_admin("init", "--tablets", "1").stdout))
    client = S3Client(f"http://{STORAGE_HOSTS[0]}:9000", keys["ACCESS"], keys["SECRET"], timeout=5)
    wait_until(lambda: client.send("PUT", "/bucket").status in (200, 409))
    wait_until(lambda: client.send("PUT", "/bucket/key", b"version 1").status == 200)
    wait_until(lambda: len(json.loads(run_admin("status", "--json", check=False).stdout)["nodes"]) == sum(map(len, processes.values())))
    return client


def read_object(client, timeout=20):
    """Returns the first response that is no server or connection error, or the last one within timeout."""
    deadline = time.monotonic() + timeout
    while ((response := client.send("GET", "/bucket/key")).status == 0 or response.status >= 500) and time.monotonic() < deadline:
        time.sleep(0.5)
    return response


def restart_and_check_object(client):
    """Restarts all hosts with the last run's files, and ends the script."""
    stop_hosts(*processes)
    start_hosts(*METADATA_HOSTS, *STORAGE_HOSTS)
    response = read_object(client)
    finish(response.body == b"version 1", f"GET after the restart: {response.status} {response.body[:120]}")
