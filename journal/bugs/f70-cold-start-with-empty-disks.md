# F70: a cold start waited for servers that were running

Model-run tests of the metadata engine and of restores started all 8 servers, two of them with empty disks. The cluster refused requests for the repair delay, because those two counted as silent.

| Case | Cause | Fix |
|---|---|---|
| The whole directory was empty | The server has a new node ID, so polls of the old one were never delivered | A voter whose address another node has counts as lost after 5 s |
| Only `metadata/` was empty, in a restored cluster | The server was in restore epoch 0, and refused the polls | It answers polls of a later epoch as empty, and does not adopt that epoch |

A replaced voter is lost and not empty, since its disk may only be unmounted. So a recovery still assumes one old disk. The cost is that two old disks beside
two replaced ones, which exceeds the fault limit, are no longer protected by the repair delay. Since [F193](f193-omitted-seeds-count-as-lost.md), another node must also have the voter's name.

Test: `TestColdStartDoesNotWaitForServersThatRunWithEmptyDisks`.
