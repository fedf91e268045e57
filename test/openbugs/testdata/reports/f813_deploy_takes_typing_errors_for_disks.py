#!/usr/bin/env python3
"""`deploy` accepts mistyped disk lists, and the node then stores its shards outside every listed disk.

Promise: the host list refuses patterns, and validateDisks "refuses lists with which a node would store
its shards outside the intended disk".
Trigger: a comma instead of a space before the next field, a colon between directories, a cohort in the syntax of
`disk_cohorts`, or a range without braces.
What happens: `deploy` exits with 0 without a warning about the line. `disks=/mnt/a,/mnt/b,rack=r1` gives the host a
third node in the relative directory `rack=r1`, beside its configuration file, and puts the host in a rack of its own,
so the cluster counts one physical rack as several. The other forms give one directory that does not exist, which
`restripe server` creates on the file system of its parent, normally the system disk.
Cause: internal/admin/deploy/hosts.go, validateDisks and isInvalidInDisk, accept `=`, `:/`, `..` and relative paths.
The script passes if `deploy` refuses each line, warns about it, or writes the intended directories and rack.
"""
from reports_common import *

enter_sandbox()
lines = ["host1 disks=/mnt/a,/mnt/b rack=r1"] if IS_CONTROL else [
    "host1 disks=/mnt/a,/mnt/b,rack=r1", "host1 rack=r1 disks=/mnt/a,/mnt/b,cohort=old", "host1 rack=r1 disks=/mnt/a:/mnt/b",
    "host1 rack=r1 disks=/mnt/a:new,/mnt/b", "host1 rack=r1 disks=/mnt/a..b"]
misread_count = 0
for index, line in enumerate(lines):
    directory = SCRATCH / f"deployment{index}"
    result = run_deploy(directory, line + "\n")
    files = "".join(path.read_text() for path in sorted(directory.glob("hosts/*/*.yaml")))
    disks, racks = re.findall(r"(?m)^directory: (.*)", files), set(re.findall(r"(?m)^rack: (.*)", files))
    unexpected_disks = set(disks) - {"/mnt/a", "/mnt/b"}
    is_misread = result.returncode == 0 and any(disk not in result.stdout + result.stderr for disk in unexpected_disks)
    misread_count += is_misread
    print(f"{line!r}: exit status {result.returncode}, directories {disks}, racks {racks}")
finish(misread_count == 0, f"{misread_count} of {len(lines)} lines were misread without a warning")
