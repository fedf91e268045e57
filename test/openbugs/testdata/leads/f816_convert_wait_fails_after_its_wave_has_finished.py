#!/usr/bin/env python3
"""`convert --wait` fails with "superseded" although its cohort is fully converted.

Promise: "`convert --wait` exits with 0 once old parity is deleted, and fails if the wave is blocked, cancelled or replaced".
Trigger: cohort c0 is converted with `--wait`. Its wave finishes, and a wave of cohort c1 starts before the command's next poll,
as with `--apply-advice` or a second operator. The script suspends the command (SIGSTOP, as Ctrl-Z does) to make that certain.
What happens: the command exits with 1 and says that wave 2 has superseded the conversion of c0, which `convert history` lists as finished.
The control starts no second wave.
Cause: Client.WaitForConversion in internal/admin/waveadmin/conversion.go compares the targets of the latest wave only, and
reconfig.PlanWave copies the targets only of a wave that is still active.
"""
from leads_common import *

enter_sandbox()
cluster = Cluster(3, 0, 1, 5)
for index in range(30):
    cluster.add_host(f"s{index + 1}", "storage", f"r{index % 5}", f"c{index // 15}")
cluster.start("--volume-size", "24MiB")
put_objects(cluster.create_client(), generate_bodies("key", 16, 6 * MIB))
command = start_command(cluster, "convert", "--to", "12+3", "--cohort", "c0", "--wait")
wait_until(lambda: cluster.run_admin("convert", "status", check=False).returncode == 0 and get_conversion_status(cluster)["wave_id"] == 1)
command.send_signal(signal.SIGSTOP)
if command.poll() is not None:
    finish(None, "the command has ended before its suspension")
wait_until(lambda: get_conversion_status(cluster)["state"] == "finished")
if not IS_CONTROL:
    cluster.run_admin("convert", "--to", "12+3", "--cohort", "c1")
time.sleep(1)
command.send_signal(signal.SIGCONT)
output = command.communicate(timeout=60)[0]
print_command(cluster, "convert", "history")
finish(command.returncode == 0, f"`convert --wait` of the finished wave exited with {command.returncode}: {output.splitlines()[-1]}")
