"""Black-box harness: real restripe processes, an S3 client without retries, and faults. Standard library only.

A script calls enter_sandbox() first. It then has its own loopback network, mounts and process tree,
so its ports collide with nobody's, and its processes and files end with it.

RESTRIPE_BINARY names the binary under test. Exit codes: 0 the promise holds, 1 it is broken, 2 no verdict.
"""
import collections, contextlib, datetime, hashlib, hmac, http.client, json, os, pathlib, random, re
import shutil, signal, subprocess, sys, time, traceback, urllib.parse

BINARY = os.path.abspath(os.environ.get("RESTRIPE_BINARY") or shutil.which("restripe") or "restripe")
SCRATCH = pathlib.Path("/mnt")  # A private tmpfs inside the sandbox.
KIB, MIB = 1 << 10, 1 << 20
Response = collections.namedtuple("Response", "status body headers")


def enter_sandbox(scratch_size="8g"):
    if os.environ.get("RESTRIPE_SANDBOX") != "1":
        os.environ.update(RESTRIPE_SANDBOX="1", AWS_EC2_METADATA_DISABLED="true", AWS_DEFAULT_REGION="us-east-1")
        os.environ.setdefault("GOMAXPROCS", "2")
        # The shell is process 1, and reaps detached nodes.
        os.execvp("unshare", ["unshare", "--net", "--mount", "--pid", "--fork", "--kill-child", "--mount-proc",
                              "bash", "-c", '"$@"; exit $?', "sandbox", sys.executable, "-u", *sys.argv])
    sys.excepthook = lambda *error: (traceback.print_exception(*error), finish(None, f"no verdict: {error[1]!r}"[:300]))
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={scratch_size}", "tmpfs", SCRATCH], check=True)


def finish(is_kept, summary):
    """is_kept is None if there is no verdict."""
    print(f"VERDICT: {summary}", flush=True)
    os._exit(2 if is_kept is None else 0 if is_kept else 1)


def wait_until(condition, timeout=60):
    deadline = time.monotonic() + timeout
    while not (result := condition()):
        if time.monotonic() > deadline:
            raise TimeoutError(f"condition is false after {timeout} s")
        time.sleep(0.2)
    return result


def generate_body(seed, size):
    return random.Random(seed).randbytes(size)


class S3Client:
    def __init__(self, endpoint, access_key, secret_key, timeout=40):
        self.endpoint, self.access_key, self.secret_key, self.timeout = endpoint, access_key, secret_key, timeout
        self.host = urllib.parse.urlparse(endpoint).netloc

    def sign_request(self, method, path, query=None, headers=None):
        """Returns the request target and its headers. Header names must be in lower case."""
        timestamp = datetime.datetime.now(datetime.timezone.utc).strftime("%Y%m%dT%H%M%SZ")
        signed = dict(sorted({"host": self.host, "x-amz-content-sha256": "UNSIGNED-PAYLOAD", "x-amz-date": timestamp, **(headers or {})}.items()))
        path, query = urllib.parse.quote(path), urllib.parse.urlencode(sorted((query or {}).items()), quote_via=urllib.parse.quote)
        request = "\n".join([method, path, query, *(f"{k}:{v}" for k, v in signed.items()), "", ";".join(signed), signed["x-amz-content-sha256"]])
        scope, digest = f"{timestamp[:8]}/us-east-1/s3/aws4_request", f"AWS4{self.secret_key}".encode()
        for part in [*scope.split("/"), f"AWS4-HMAC-SHA256\n{timestamp}\n{scope}\n{hashlib.sha256(request.encode()).hexdigest()}"]:
            digest = hmac.digest(digest, part.encode(), "sha256")
        authorization = f"AWS4-HMAC-SHA256 Credential={self.access_key}/{scope}, SignedHeaders={';'.join(signed)}, Signature={digest.hex()}"
        return path + ("?" + query if query else ""), {**signed, "authorization": authorization}

    def send(self, method, path, body=b"", query=None, headers=None):
        """Status 0 is a connection error, a timeout or a truncated body."""
        target, signed_headers = self.sign_request(method, path, query, headers)
        try:
            with contextlib.closing(http.client.HTTPConnection(self.host, timeout=self.timeout)) as connection:
                with contextlib.suppress(BrokenPipeError, ConnectionResetError):  # The server may answer before the body ends.
                    connection.request(method, target, body, signed_headers)
                response = connection.getresponse()
                return Response(response.status, response.read(), {k.lower(): v for k, v in response.getheaders()})
        except (OSError, http.client.HTTPException) as error:
            return Response(0, repr(error).encode(), {})


class Cluster:
    """A deployment by `restripe deploy`, with one loopback address per host: m1.., s1.. and g1.., in racks r0.. ."""

    def __init__(self, metadata_count=8, storage_count=18, gateway_count=2, rack_count=6, deploy_flags=(), extra_config=None, name="cluster", subnet=14):
        """extra_config maps a name's first letter, or a name, to keys of its server file."""
        self.directory, self.binary, self.processes = SCRATCH / name, BINARY, {}
        self.subnet, self.deploy_flags, self.extra_config = subnet, deploy_flags, extra_config or {}
        self.addresses, self.racks, self.host_lines = {}, {}, []
        self.directory.mkdir()
        for prefix, role, count in ("m", "metadata", metadata_count), ("s", "storage", storage_count), ("g", "gateway", gateway_count):
            for index in range(count):
                self.add_host(f"{prefix}{index + 1}", role, f"r{index % rack_count}")

    def add_host(self, name, roles, rack, cohort="default"):
        """Call deploy afterwards if the cluster is running."""
        self.addresses[name], self.racks[name] = f"127.0.{self.subnet}.{len(self.addresses) + 1}", rack
        self.host_lines.append(f"{self.addresses[name]} roles={roles} rack={rack} cohort={cohort}")

    def get_names(self, prefix):
        return [name for name in self.addresses if name.startswith(prefix)]

    def get_node_directory(self, name):
        return self.directory / "data" / name

    def get_config_path(self, name):
        [path] = (self.directory / "deployment/hosts" / self.addresses[name]).glob("*.yaml")
        return path

    def set_config(self, node, **values):
        text = self.get_config_path(node).read_text()
        for key, value in values.items():
            text = re.sub(rf"(?m)^{key}: .*\n", "", text) + f"{key}: {value}\n"
        self.get_config_path(node).write_text(text)

    def deploy(self):
        (self.directory / "hosts.txt").write_text("\n".join(self.host_lines) + "\n")
        self.run_admin("deploy", "--dir", self.directory / "deployment", *self.deploy_flags, self.directory / "hosts.txt")
        for name, address in self.addresses.items():
            self.get_node_directory(name).mkdir(parents=True, exist_ok=True)
            self.set_config(name, directory=self.get_node_directory(name), listen_address=f"{address}:7100", source_address=address)
            if "s3_address" in self.get_config_path(name).read_text():
                self.set_config(name, s3_address=f"{address}:9000", access_log_file=self.directory / f"{name}.access.jsonl", access_log_size="64MiB")
            self.set_config(name, **{**self.extra_config.get(name[0], {}), **self.extra_config.get(name, {})})

    def start(self, *init_flags):
        self.deploy()
        self.start_nodes(*self.addresses)
        self.keys = dict(re.findall(r"RESTRIPE_(\w+)_KEY=(\S+)", self.run_admin("init", *init_flags).stdout))
        self.run_admin("wait", "healthy")
        wait_until(lambda: all(self.create_client(name).send("GET", "/").status == 200 for name in self.get_names("g")))
        wait_until(lambda: len(self.get_status()["nodes"]) >= len(self.addresses))
        return self

    def run_admin(self, *arguments, check=True, timeout=600):
        environment = {**os.environ, "RESTRIPE_CONFIG": str(self.directory / "deployment/admin.yaml")}
        result = subprocess.run([self.binary, *map(str, arguments)], env=environment, capture_output=True, text=True, timeout=timeout)
        if check and result.returncode:
            raise RuntimeError(f"{arguments} exited with {result.returncode}: {result.stderr[-400:]}")
        return result

    def get_status(self):
        return json.loads(self.run_admin("status", "--json").stdout)

    def create_client(self, gateway="g1", **options):
        return S3Client(f"http://{self.addresses[gateway]}:9000", self.keys["ACCESS"], self.keys["SECRET"], **options)

    def read_log(self, name):
        return (self.directory / f"{name}.log").read_text()

    def start_nodes(self, *names):
        for name in names:
            with open(self.directory / f"{name}.log", "a") as log:
                self.processes[name] = subprocess.Popen([self.binary, "server", "--config", self.get_config_path(name)], stdout=log, stderr=log, start_new_session=True)

    def signal_nodes(self, number, *names):
        for name in names:
            self.processes[name].send_signal(number)

    def kill_nodes(self, *names, number=signal.SIGKILL):
        self.signal_nodes(number, *names)
        for name in names:
            self.processes.pop(name).wait()

    def pause_nodes(self, *names):
        self.signal_nodes(signal.SIGSTOP, *names)

    def resume_nodes(self, *names):
        self.signal_nodes(signal.SIGCONT, *names)

    def list_crashed_nodes(self):
        return [name for name, process in self.processes.items() if process.poll() is not None]

    def cut_links(self, first_names, second_names=None, is_symmetric=True):
        """Drops packets from first_names to second_names, by default all other nodes. Clients reach both sides. Needs nftables."""
        second_names = second_names or [name for name in self.addresses if name not in first_names]
        first, second = ("{" + ",".join(self.addresses[name] for name in names) + "}" for names in (first_names, second_names))
        rules = ["add table ip faults", "add chain ip faults input { type filter hook input priority 0; }"]
        for source, destination in [(first, second), (second, first)][:1 + is_symmetric]:
            rules.append(f"add rule ip faults input ip saddr {source} ip daddr {destination} drop")
        subprocess.run(["nft", "-f", "-"], input="\n".join(rules), text=True, check=True)

    def restore_links(self):
        subprocess.run(["nft", "-f", "-"], input="add table ip faults\ndelete table ip faults", text=True, check=True)
