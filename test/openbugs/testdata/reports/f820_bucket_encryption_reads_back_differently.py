#!/usr/bin/env python3
"""PutBucketEncryption accepts values that GetBucketEncryption does not return, and refuses MinIO's form of a key ARN.

Promise (docs/guide/encryption.md): unimplemented input gets 501, and a key ID is "`NAME`, `alias/NAME` or an ARN
that ends in either".
Trigger: a default encryption with `BucketKeyEnabled` set to true and a key ARN; and the ARN `arn:aws:kms:NAME`.
What happens: the first PUT gets 200, and GET returns `false` and the bare name, so a tool that compares its declared
state with the bucket's sees a difference after every change. The second gets 400 `KMS.NotFoundException` for a key
that exists.
Cause: internal/gateway/s3/bucketapi/encryption.go, parseEncryptionDocument, keeps only the mode and the key's name.
internal/gateway/s3/sse/headers.go, parseKeyName, requires an ARN of six fields.
The script passes if each accepted value reads back, and if the short ARN is accepted.
"""
from reports_common import *

enter_sandbox()
cluster = start_small_cluster()
cluster.run_admin("encryption", "create-key", "archive")
client = cluster.create_client()
client.send("PUT", f"/{BUCKET}")


def put_default(key_id, is_bucket_key_enabled):
    elements = f"<KMSMasterKeyID>{key_id}</KMSMasterKeyID>", f"<BucketKeyEnabled>{str(is_bucket_key_enabled).lower()}</BucketKeyEnabled>"
    return client.send("PUT", f"/{BUCKET}", format_encryption("aws:kms", *elements), {"encryption": ""}).status, elements


status, elements = put_default("archive", False) if IS_CONTROL else put_default("arn:aws:kms:us-east-1:123456789012:key/archive", True)
stored = client.send("GET", f"/{BUCKET}", query={"encryption": ""}).body.decode()
faults = [f"{element} does not read back" for element in elements if status == 200 and element not in stored]
status, _ = put_default("archive" if IS_CONTROL else "arn:aws:kms:archive", False)
if status != 200:
    faults.append(f"the short ARN got {status}")
finish(not faults, "; ".join(faults) or "all values read back")
