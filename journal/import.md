# Import from another store

## Problem

rclone and `mc mirror` copied 1 of 3 locked versions, with new IDs and dates. Backup programs such as Veeam store version IDs in their catalogs, so such a copy is useless to them.

## Options

| Question | Options | Choice |
|---|---|---|
| The path into the cluster | Writing through the tablets needs the administrator's credentials on the importing machine, and a second implementation of encryption and quotas | Four headers on the ordinary writes, behind a right of their own |
| Resumption | A checkpoint file must be kept, and is wrong once either bucket changes | Merge the two listings. A repeated run costs two listings, and doubles as the incremental pass before a cut-over |
| Order of versions | Ordering by time fails, because S3 dates a multipart object by the start of its upload. Inserting between versions would renumber them | Append only. Each write names the version that it follows, which also makes a retry safe |
| Verification | Reading every copy back doubles the traffic, and a locked copy that is wrong cannot be deleted | The source's ETag checks the bytes before the commit: as `Content-MD5`, or over the same parts. Only without a usable ETag is the copy read back |
| Foreign IDs | The index of IDs without a sequence number already existed, for proposed IDs | Use it. An ID that happens to have this store's form does not set the sequence number, since a random one could exhaust it |
| Client library | minio-go parses `Expires`, and prefixes unknown headers as user metadata | It lists, finds the region and signs. The requests for versions are plain HTTP |

## What failed

- The first version compared times in milliseconds. This store's listings have whole seconds, so the condition on the previous version failed after any native write,
  and a source with milliseconds would have looked incomplete on every run.
- A proxy decompressed an object with `Content-Encoding: gzip`, because the request named no `Accept-Encoding`.
- SeaweedFS 4.18 answered 412 to `If-Match` with the ETag of a noncurrent version. Only a null version can change, so only its reads now carry the condition.
  A locked bucket with 10 versions and an unversioned one then arrived with equal listings. No other foreign store was tried.

## Measurements

Single runs within one local cluster of 9 nodes, on a machine with a load average of 190: 2,000 objects of 4 KiB took 6.0 s, a repetition 0.3 s and `--verify` 3.7 s.
8 objects of 16 MiB took 0.9 s.
