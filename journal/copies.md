# Server-side copies, and the parts of a completed object

## Problem

CopyObject answered 501, so `aws s3 mv`, and rclone's moves and changes of modification time, failed. A multipart object had no stored
checksum, and nothing could find its n-th part.

## Copies

| Option | Outcome |
|---|---|
| Share the extents, with reference counts | Not built. An object's rows lie in volumes of its own tablet, and the target key usually hashes to another, so the count would need a transaction across tablets |
| Copy chunks from node to node | Not built. It saves the gateway's link, but needs a second write path, and a range or a multipart source needs a new MD5 anyway |
| Pipe a download into an upload on the gateway | Chosen: 20 lines, with the pins, hedging and memory budgets of both |
| Rewrite only the object record | Chosen for a copy onto itself in an unversioned bucket. A new version cannot share content with the old one |

For 64 MiB, in one run of `BenchmarkOperations` on 3 shared cores, a PUT took 324 ms, a streamed copy 379 ms, and a rewrite of the record 7 ms.

A copy holds read memory while it waits for write memory, and the reverse. That cannot deadlock, because requests wait only for the
revocable shares. The first test of this did hang: it paused between opening a download and sending it, where a window is not yet revocable.
No request waits there, and the test now pauses in the upload.

A streamed copy onto itself could commit old bytes after a newer write had been acknowledged. Its commit therefore requires the content that it read.

S3 keeps a long copy's connection active with white space after a status 200. That loses the version ID header, because the commit assigns
the ID. Interim 1xx responses would keep it, but they do not stop the response-header timeout of Go's HTTP client. [K11](bugs/k11-long-copy-version-id.md) has the later fix.

## Parts

Completion used to delete the part records and write segments keyed by offset. Finding part n would scan up to 10,000 of those, for each
of a download's requests. The part records now stay, renumbered, with offset and checksum, and a segment keeps only body and size.
Completing 10,000 parts took 177 ms on a single-replica tablet.

The object's checksum is derived inside the commit. The earlier check on the gateway listed all parts first, and stored nothing.

## A bug that no client test saw

With a namespace in the root's name, `encoding/xml` writes `xmlns=""` on each element whose name is a variable: the checksums, `Version`
and `DeleteMarker`. boto3 and minio-go ignore namespaces. A test that compared the literal text found it.
