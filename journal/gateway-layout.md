# The packages of the gateway

## Problem

`s3.call` had 153 methods in a package of 54 files. Any operation could reach the socket's deadlines, the key store and the memory budgets, and several did.
`object.Store` had 57 methods, and the readers and writers of both data paths embedded it.

## Options

| Option | Verdict |
|---|---|
| Handler types that each embed `call` | Rejected: the files get new names, and every handler still reaches everything |
| Packages by resource alone | Rejected: they would share one exported struct with all of the state |
| Components by the state that they own, and stateless handlers above them | Chosen |

| Package | Owns |
|---|---|
| `s3/httpconn` | The listener's budget, the socket, and the deadlines of a body and a response |
| `s3/xmldoc` | The bounded decoder, and the memory of documents |
| `s3/auth` | The caller's key, signature and time of authentication |
| `s3/exchange` | The parsed request, and the response with its error codes |
| `s3/bucketapi`, `listapi`, `objectapi` | Nothing. Each declares the part of the backend that it calls |
| `s3` | The routes, the queues, the access log |
| `bucketcache` | Bucket records, and the retries after a stale one |
| `readpath` | The read budget, pins and volume records |
| `writepath` | The write budget, reservations and failed nodes |
| `object` | The order of the transactions of each operation |

Multipart uploads share `objectapi` with objects: a package of their own needed the copy, condition and encryption helpers exported.
The quota was a wrapper that each request put around the backend. Handlers now hold the backend for good, so three functions check it.

The server's tests stay in `s3`, because they speak HTTP and cover all of these packages at once. Tests of a parser moved with it.

## The time of the tests

`tablet/replica` took 366 s of CPU time, and takes 157 s with the same seeds. Both are single runs on a busy machine, and the changes were not timed apart.

| Share before | Cause | Change |
|---|---|---|
| 19% | A recovery tested the log of each reply against all replies, with four map lookups each | Each distinct log once |
| 11% | Garbage collection of a heap of a few megabytes | `TestMain` collects less often |
| 8% | Two testify assertions per message, which walk the stack even if they hold | Plain comparisons |

`gateway/object` was not made cheaper. Under the race detector, 56% of its CPU time is the detector's own, and its clusters run one at a time because they starve each other.
