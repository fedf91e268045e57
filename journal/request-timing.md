# Where the time of a request goes

**Problem.** In an operator's trial, a stall of 1.2 s left only `duration_us` in the access log. No metric said whether a disk, a call or a queue was slow.

The options were weighed, and only the chosen one was built.

| Option | Result |
|---|---|
| Distributed tracing | Needs a collector, and sampling usually misses the one slow request |
| The sum of each phase's waits | A row has 15 parallel writes, so the sum exceeds the request's duration and says nothing |
| The time in which at least one wait of a phase runs, and the longest call (chosen) | No phase exceeds `duration_us`. It takes one mutex per request, and no byte between nodes |

The waits are recorded where all callers pass: the RPC client, the tablets' router, the budgets and the client's connection.

Calls that are still running count too. A read routes around a stalled node and finishes without it, so the finished calls alone would blame a healthy one.
Checked on 12 processes, with a GET of 6 MiB while one node of a data slot had SIGSTOP:

| Paused node | `duration_us` | `storage_us` | `slowest_node` | `slowest_call_us` |
|---|---|---|---|---|
| 127.61.0.5 | 19,353 | 14,909 | 127.61.0.5 | 13,391 |
| 127.61.0.6 | 22,569 | 15,622 | 127.61.0.6 | 13,128 |
| 127.61.0.8 | 158,591 | 146,136 | 127.61.0.8 | 137,792 |

The log names the node, and that node's histograms then separate its disk from its queue. They have no label per peer, which would make 16 million series at 4,000 nodes.
