#!/usr/bin/env python3
"""`maintenance start` lets the last usable gateway stop, although the root knows that the other one's S3 certificate has expired.

Promise: `maintenance start` "fails unless all data stays available ... and writes remain possible", and a drain is refused if no gateway would remain.
Trigger: two HTTPS gateways. The certificate was renewed on g1 and not on g2, where it expires. g1 is then maintained by the manual.
What happens: `status` warns that "S3 clients will reject gateway" g2, but `safe-to-stop` and `maintenance start` of g1 exit with 0 without that warning.
Once g1 has stopped, no client that verifies certificates can reach the cluster. The control has a valid certificate on g2.
Cause: listGatewayRefusals (internal/admin/nodeadmin/refusals.go) counts every gateway that is up, and ignores Report.CertificateFailures.
"""
import ssl

from placement_common import *

enter_sandbox("1g")
cluster = Cluster(metadata_count=3, storage_count=12, gateway_count=2).start()


def install_certificate(name, lifetime_seconds):
    """Restarts gateway name with a self-signed certificate. Needs openssl and faketime."""
    certificate, key = SCRATCH / f"{name}.crt", SCRATCH / f"{name}.key"
    subprocess.run(["faketime", "-f", f"{lifetime_seconds - 2 * 86400:+}s", "openssl", "req", "-x509", "-newkey", "rsa:2048", "-nodes", "-days", "2", "-subj", f"/CN={name}",
                    "-addext", f"subjectAltName=IP:{cluster.addresses[name]}", "-keyout", key, "-out", certificate], check=True, capture_output=True)
    cluster.kill_nodes(name)
    cluster.set_config(name, s3_certificate_file=certificate, s3_key_file=key)
    cluster.start_nodes(name)


def is_serving(name):
    context = ssl.create_default_context(cafile=SCRATCH / f"{name}.crt")
    try:
        connection = http.client.HTTPSConnection(cluster.addresses[name], 9000, context=context, timeout=10)
        target, headers = cluster.create_client(name).sign_request("GET", "/")
        connection.request("GET", target, headers=headers)
        return connection.getresponse().status == 200
    except OSError:
        return False


install_certificate("g1", 86400)
install_certificate("g2", 86400 if IS_CONTROL else 15)
wait_until(lambda: is_serving("g1") and is_serving("g2"))
if not IS_CONTROL:
    wait_until(lambda: any("reject" in warning for warning in cluster.get_status()["warnings"]))
log_event("warnings:", cluster.get_status()["warnings"])
if print_command(cluster, "node", "maintenance", "start", "--host", cluster.addresses["g1"]).returncode:
    finish(None if IS_CONTROL else True, "the maintenance was refused")
cluster.kill_nodes("g1", number=signal.SIGTERM)
log_event("health:", cluster.get_status()["health"])
finish(is_serving("g2"), f"g1 was called safe to stop, and is_serving(g2) is {is_serving('g2')}")
