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
