#!/usr/bin/env python3
"""After SeaweedFS has extended a lock, the second import never succeeds: neither the lock nor the key's later versions arrive. Needs weed.

Promise: docs/guide/import.md, step 2: importing again "copies what is new, and the locks that have been added or extended".
Trigger: plain use, as by Veeam. A version has a COMPLIANCE retention and is imported. The source extends that retention, and gets a
second version of the key. A legal hold has the same effect. The control uses MinIO as the source.
What happens: every later import exits with 1 ("already has version"). The copy keeps the shorter retention, and the second version is never
copied. The remedy for differences, to delete the copy, is refused because of COMPLIANCE. Nothing is silent, but the migration cannot finish.
Cause: SeaweedFS sets LastModified when a lock changes. internal/admin/importer/importer.go, planKey compares whole `version` values, so the
same ID, ETag and size with another date counts as missing, and its PUT gets 412 before the later versions and extendLocks.
Release: it has the fault too.
"""
from contracts_common import *

enter_sandbox("3g")
source, target = start_minio() if IS_CONTROL else start_seaweedfs(), start_small_cluster().create_client()
format_date = lambda days: (datetime.datetime.now(datetime.timezone.utc) + datetime.timedelta(days=days)).strftime("%Y-%m-%dT00:00:00Z")


def set_retention(version_id, days):
    document = f'<Retention xmlns="http://s3.amazonaws.com/doc/2006-03-01/"><Mode>COMPLIANCE</Mode><RetainUntilDate>{format_date(days)}</RetainUntilDate></Retention>'
    send_checked(source, "PUT", "/bucket/key", document.encode(), {"retention": "", "versionId": version_id})


send_checked(source, "PUT", "/bucket", headers={"x-amz-bucket-object-lock-enabled": "true"})
version_id = send_checked(source, "PUT", "/bucket/key", b"first").headers["x-amz-version-id"]
set_retention(version_id, 10)
assert run_import(source, target, "bucket").returncode == 0
time.sleep(2)
set_retention(version_id, 40)
send_checked(source, "PUT", "/bucket/key", b"second")
exit_codes = [run_import(source, target, "bucket").returncode for _ in range(2)]
[retain_until] = find_texts(send_checked(target, "GET", "/bucket/key", query={"retention": "", "versionId": version_id}).body, "RetainUntilDate")
current_body = send_checked(target, "GET", "/bucket/key").body
delete_status = target.send("DELETE", "/bucket/key", query={"versionId": version_id}).status
finish(exit_codes == [0, 0] and current_body == b"second" and retain_until[:10] == format_date(40)[:10],
       f"imports exited with {exit_codes}; the cluster returns {current_body!r}, retains until {retain_until} (source: {format_date(40)}), and answers the copy's deletion with {delete_status}")
