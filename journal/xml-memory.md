# The memory of XML documents

## Problem

Object bodies had budgets, and XML documents had only a limit of 8 MiB and 160,000 tags each. `encoding/xml` collects all attributes of a start tag before it
returns it, so 8 MiB of ` a=""` allocated 422 MB. Nothing limited the number of documents in memory either: the request queue admits 50 more per core and second.

## Limits per document

The decoder reads through a token reader that refuses long tags, many attributes or children, deep nesting and long text. Looking for other documents whose
cost is far above their size found more than the attributes. Allocated bytes on cc0191a; each is now refused with under 12 MiB:

| Document | MB |
|---|---|
| 1.6 million attributes on one element; on 8,000 elements | 422; 259 |
| 8 MB of control characters in `Size`, which the error message quoted | 284 |
| 150,000 empty `Object` elements | 108 |
| Attributes after the root of a lifecycle configuration, which only the check for unknown elements read | 55 |
| 9,000 distinct children of an element with a long name, whose paths that check stored | 42 |

The fields of a POST form were already limited to 20 KiB, less than a request's headers. They stay outside the budget; their `tagging` field gets the limits above.

## Budget

A document has three phases: it is received at the client's pace, decoded and executed at the server's, and answered at the client's. Each has its own pool, taken in that order.
Only the chosen design was built. The others were rejected on paper:

| Option | Why not |
|---|---|
| Reserve `Content-Length` before reading | Four connections that declare 8 MiB and send nothing hold 32 MiB. 100 of them delay the next request by 25 revocations |
| Charge bytes as they arrive | Partly received documents fill the pool and wait for each other |
| The same, and let a few overdraw, first come first served | No deadlock, but a new request waits for the revocation of every stalled one before it |
| Spool to a temporary file | DeleteObjects must work on a full disk |
| **Charge as bytes arrive, let 4 overdraw, serve the newest first** | Chosen. Under sustained overload the oldest waiter can starve until its client gives up |

A buffer keeps its priority from its first wait until it has an overdraft. It first left the queue with each granted chunk, so overdrafts that were freed while it filled
that chunk went to older, stalled buffers. In about 1 of 100 runs with 200 stalled senders, a new request then waited for a second revocation.

A transfer is revoked after 2 s in total, not after a pause, because a client could otherwise keep its memory by sending a byte now and then. That applies only while another request waits.

Responses had the same fault: a listing of 1,000 long keys was held, encoded, for as long as its client made progress. They now use the same buffers.
The queue for decoding is first come first served, so many clients that do not read their listings still delay later listings, by 2 s per 32 MiB that socket buffers do not take.

## Result

Peak RSS (`VmHWM`) of a fresh gateway with `GOMAXPROCS=2`, before 8 metadata servers and 15 storage nodes on loopback. Single runs on a busy 32-core machine, so the times are rough.

| Concurrent requests | cc0191a | Now |
|---|---|---|
| 16 DeleteObjects with 8 MB of attributes | 2,152 MiB, 13 s | 153 MiB, refused in 0.4 s |
| 1,000 DeleteObjects of 1,000 keys of 1 KiB | 1,859 MiB, 59 s | 211 MiB, 32 s |
| 1,000 DeleteObjects of 1,000 keys of 30 bytes | 231 MiB, 10 s | 140 MiB, 11.5 s |
| 1,000 listings of 1 MB, read after 3 s | 149 MiB, 6.2 s | 143 MiB, 6.6 s |

Every valid request succeeded. The listings show no gain, probably because loopback sockets buffer a whole response; the test uses connections without buffers.
