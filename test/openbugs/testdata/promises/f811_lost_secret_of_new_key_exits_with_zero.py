#!/usr/bin/env python3
"""`key create` exits with 0 although it could not write the secret, which no other command prints.

Promise: "A failure exits with 1, and prints one line" (cli.md); "Only `create` prints the secret" (access.md).

Trigger: the manual's `restripe key create --customer acme > acme.env`, with that file on a full file system.

What happens: exit code 0, no message, an empty file, and an active key whose secret nobody has. With --json the command exits with 1.
`init`, which prints the first key, and the text forms of `usage`, `audit` and `status` also exit with 0.

Cause: printReport (internal/cli/cli.go) passes the output to printText, which returns no error, and then returns nil.
"""
from promises_common import *

enter_sandbox()
cluster = Cluster(metadata_count=3, storage_count=9, gateway_count=1, rack_count=3).start()
output_directory = SCRATCH / "output"
output_directory.mkdir()
subprocess.run(["mount", "-t", "tmpfs", "-o", "size=64k", "tmpfs", output_directory], check=True)
if not IS_CONTROL:
    (output_directory / "filler").write_bytes(bytes(64 * KIB))
with open(output_directory / "acme.env", "w") as output:
    result = subprocess.run([BINARY, "key", "create", "--customer", "acme", "--config", cluster.directory / "deployment/admin.yaml"], stdout=output, stderr=subprocess.PIPE, text=True)
has_secret = "RESTRIPE_SECRET_KEY=" in (output_directory / "acme.env").read_text()
finish(has_secret == (result.returncode == 0), f"exit code {result.returncode}, stderr {result.stderr!r}, the file has the secret: {has_secret}")
