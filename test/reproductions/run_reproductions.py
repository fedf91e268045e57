#!/usr/bin/env python3
"""Runs the scripts of expected_failures.txt against RESTRIPE_BINARY. Exits with 1 if one of them has no verdict."""
import argparse, collections, concurrent.futures, os, pathlib, subprocess, sys, time

DIRECTORY = pathlib.Path(__file__).resolve().parent
parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("--jobs", type=int, default=max(1, len(os.sched_getaffinity(0)) // 4))
parser.add_argument("--timeout", type=int, default=900, help="seconds per script")
options = parser.parse_args()


def run_script(line):
    bug_id, script = line.split()
    started_at = time.monotonic()
    result = subprocess.run(["timeout", "-s", "KILL", str(options.timeout), sys.executable, DIRECTORY / script],
                            env={**os.environ, "PYTHONPATH": str(DIRECTORY), "PYTHONDONTWRITEBYTECODE": "1"},
                            stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, errors="replace")
    # Python and unshare also exit with 1 if they fail before the script has reached a verdict.
    _, marker, summary = result.stdout.rpartition("VERDICT: ")
    verdict = {0: "UNEXPECTED-PASS", 1: "EXPECTED-FAILURE"}.get(result.returncode if marker else None, "NO-VERDICT")
    details = result.stdout if verdict == "NO-VERDICT" else summary.strip()[:300]
    print(f"{verdict}\t{bug_id}\t{script}\t{time.monotonic() - started_at:.0f} s\t{details}\n", end="", flush=True)
    return verdict


lines = [line for line in (DIRECTORY / "expected_failures.txt").read_text().splitlines() if line and not line.startswith("#")]
with concurrent.futures.ThreadPoolExecutor(options.jobs) as pool:
    counts = collections.Counter(pool.map(run_script, lines))
print(f"{counts['EXPECTED-FAILURE']} of {len(lines)} fail as expected, {counts['UNEXPECTED-PASS']} pass, {counts['NO-VERDICT']} have no verdict")
sys.exit(counts["NO-VERDICT"] > 0)
