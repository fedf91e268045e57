#!/usr/bin/env python3
"""Promise (docs/guide/import.md): `import --verify` exits with 0 only if both buckets have the same keys.

Trigger: a bucket of MinIO has the key `host1`, and keys in `host1/snapshots/`.
What happens: `import` and `--verify` exit with 0 without the latter.
Cause: MinIO does not descend into the directory of an object. The script also requires that the listings which can be derived
from the listed names equal those of a bucket without the nested keys.
The control lacks the key `host1`. Needs minio on PATH.
"""
from harness import *

enter_sandbox("1g")
source = S3Client("http://127.0.0.1:9100", "sourceaccess", "sourcesecret123")
subprocess.Popen(["minio", "server", "--quiet", "--address", source.host, "--console-address", "127.0.0.1:9101", SCRATCH / "minio"],
                 env={**os.environ, "HOME": str(SCRATCH), "MINIO_ROOT_USER": source.access_key, "MINIO_ROOT_PASSWORD": source.secret_key,
                      "MINIO_UPDATE": "off", "MINIO_BROWSER": "off", "MINIO_CI_CD": "1"}, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
target = Cluster(metadata_count=1, storage_count=9, gateway_count=1).start().create_client()
wait_until(lambda: source.send("PUT", "/bucket").status == 200)


def put_source_key(key):
    if source.send("PUT", f"/bucket/{key}", key.encode()).status != 200:
        finish(None, f"no verdict: MinIO refuses the key {key}")


def fetch_listings():
    prefixes = ["", "host1", "host1/", *(f"host1/{chr(code)}" for code in range(ord("0"), ord("z") + 1))]
    return [re.findall(rb"<(?:Key|Prefix|IsTruncated)>([^<]*)", source.send("GET", "/bucket", query={**kind, **option, "prefix": prefix}).body)
            for kind in ({}, {"list-type": "2"}, {"versions": ""}) for prefix in prefixes
            for option in ({}, {"delimiter": "/"}, {"max-keys": "1"}, dict.fromkeys(("marker", "start-after", "key-marker"), "host1/a"))]


if not IS_CONTROL:
    put_source_key("host1")
initial_listings, nested_key = fetch_listings(), "host1/snapshots/1"
put_source_key(nested_key)
if not IS_CONTROL and fetch_listings() != initial_listings:
    finish(None, "no verdict: a listing of this MinIO reveals the nested key")
environment = {"RESTRIPE_SOURCE_ACCESS_KEY": source.access_key, "RESTRIPE_SOURCE_SECRET_KEY": source.secret_key,
               "RESTRIPE_ACCESS_KEY": target.access_key, "RESTRIPE_SECRET_KEY": target.secret_key}
command = [BINARY, "import", "--from", source.endpoint, "--to", target.endpoint, "--bucket", "bucket"]
exit_codes = [subprocess.run([*command, *flags], env=environment, timeout=60).returncode for flags in ([], ["--verify"])]
status = target.send("GET", f"/bucket/{nested_key}").status
finish(status == 200 or 0 not in exit_codes, f"import and --verify exit with {exit_codes}, and a GET of {nested_key} gets {status}")
