#!/usr/bin/env python3
"""Promise (docs/guide/import.md): `import` and `--verify` exit with 0 only if each key has been copied.

Trigger: a bucket of SeaweedFS 4.18 without versioning has the empty object `report` of type text/plain, and then gets the
key `report/summary`.
What happens: both commands exit with 0, and the cluster has `report/` in place of `report`.
Cause: SeaweedFS turns the object into a directory, which it lists and serves like a directory marker.
The control's object has content, so both commands report it. Needs weed on PATH.
"""
from harness import *

enter_sandbox("2g")
source = S3Client("http://127.0.0.1:8333", "sourceaccess", "sourcesecret123")
identity = {"name": "owner", "credentials": [{"accessKey": source.access_key, "secretKey": source.secret_key}], "actions": ["Admin"]}
(SCRATCH / "weed").mkdir()
(SCRATCH / "weed.json").write_text(json.dumps({"identities": [identity]}))
# SeaweedFS puts sockets with fixed names into /tmp, so concurrent servers each need their own.
private_tmp = ["unshare", "--mount", "sh", "-c", 'mount -t tmpfs tmpfs /tmp && exec "$@"', "sh"]
subprocess.Popen([*private_tmp, "weed", "server", "-ip=127.0.0.1", "-ip.bind=127.0.0.1", "-dir=.", "-master.volumeSizeLimitMB=64",
                  "-volume.max=900", "-master.telemetry=false", "-s3", "-s3.port=8333", "-s3.config=../weed.json"],
                 cwd=SCRATCH / "weed", env={**os.environ, "HOME": str(SCRATCH)}, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
target = Cluster(metadata_count=1, storage_count=9, gateway_count=1).start("--tablets", 1).create_client()
wait_until(lambda: source.send("PUT", "/bucket").status == 200, 120)
body = b"content" if IS_CONTROL else b""
wait_until(lambda: source.send("PUT", "/bucket/report", body, headers={"content-type": "text/plain"}).status == 200)
wait_until(lambda: source.send("PUT", "/bucket/report/summary", b"summary").status == 200)
if source.send("GET", "/bucket/report")[:2] != (200, body):
    finish(None, "no verdict: the source does not serve the key report")
environment = {"RESTRIPE_SOURCE_ACCESS_KEY": source.access_key, "RESTRIPE_SOURCE_SECRET_KEY": source.secret_key,
               "RESTRIPE_ACCESS_KEY": target.access_key, "RESTRIPE_SECRET_KEY": target.secret_key}
command = [BINARY, "import", "--from", source.endpoint, "--to", target.endpoint, "--bucket", "bucket"]
exit_codes = [subprocess.run([*command, *flags], env=environment, timeout=60).returncode for flags in ([], ["--verify"])]
status = target.send("GET", "/bucket/report").status
finish(status == 200 or 0 not in exit_codes, f"import and --verify exit with {exit_codes}, and a GET of report gets {status}")
