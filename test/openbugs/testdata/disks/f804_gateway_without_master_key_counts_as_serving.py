#!/usr/bin/env python3
"""A gateway that answers 503 to every request counts as a remaining gateway, and as healthy.

Promise: `maintenance start` fails unless data stays available; behind a load balancer, the manual's rolling restart
fails no request (guarantee 17); `health` is `outage` if "No gateway serves" (docs/guide/monitoring.md).
Trigger: one mistake: master.key is missing on the gateways' hosts, as after a copy of only the .yaml and .pem files.
Running gateways keep their opened keys and serve. The operator then runs the loop of "Restart every node" on them.
What happens: each restarted gateway refuses all requests and is not ready, but every command of the loop exits with 0,
also `maintenance start` for the last gateway that serves. S3 is then down on all gateways, and `status` says `healthy`,
without an outage (it has a warning). The control keeps the file.
Cause: ProbeReply.MasterKeyFailure only feeds a warning. listGatewayRefusals (internal/admin/nodeadmin/refusals.go),
describeAbsentNode (internal/admin/nodeadmin/stop.go) and listOutages (internal/admin/statusadmin/outages.go) ignore it.
"""
from disks_common import *
import urllib.request


def get_readiness_status(name):
    try:
        return urllib.request.urlopen(f"http://{cluster.addresses[name]}:9000/-/ready", timeout=5).status
    except OSError as error:
        return getattr(error, "code", 0)


def read_through_gateways():
    return {name: cluster.create_client(name).send("GET", path).status for name in gateways}


enter_sandbox()
cluster = HostCluster().start()
gateways = cluster.list_nodes("gateway")
[path] = put_objects(cluster.create_client(), [20 * KIB])
if not IS_CONTROL:
    for name in gateways:
        (cluster.get_config_path(name).parent / "master.key").unlink()
time.sleep(3)
if set(read_through_gateways().values()) != {200}:
    finish(None, "the running gateways do not serve")

for name in gateways:
    host = name.split("-")[0]
    if print_command(cluster, "node", "maintenance", "start", "--host", host, "--wait", "--timeout", "20s").returncode:
        break
    cluster.kill_nodes(name, number=signal.SIGTERM)
    cluster.start_nodes(name)
    if (print_command(cluster, "node", "maintenance", "end", "--host", host, "--wait", "--timeout", "30s").returncode or
            print_command(cluster, "wait", "healthy", "--timeout", "30s").returncode):
        break
    print(f"after {host}: GET statuses {read_through_gateways()}")

statuses, readiness = read_through_gateways(), {name: get_readiness_status(name) for name in gateways}
status = cluster.get_status()
finish(200 in statuses.values(),
       f"GET statuses {statuses}, /-/ready {readiness}, health {status['health']}, outages {status['outages']}, warnings {status['warnings'][:1]}")
