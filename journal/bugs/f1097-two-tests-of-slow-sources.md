# F1097: two tests of the shard client failed on a busy machine

**`TestSaturatedLinkLimitsConcurrentReads`**, once in `.ci/run`, and in 2 of 23 runs of its whole package beside five others. Alone it passed 150 times.
It allowed 80 calls of the client class, for 6 reads of 12 chunks. In the failures the window held its minimum of 4 reads, or 48 calls, and the total stayed at 72 to 84.
The rest were probes of the 12 late nodes, which have that class and overlap by design; a goroutine dump had 19 of them. The test now allows 6 admitted reads, and 120 calls with the probes, where an unlimited client has 240 or more.
The bound on reads is unchanged, and that on all calls is looser. An independent review counted the test as less strict.

**`TestRepairDecodesAroundASourceWithAQueue`**, in 4 of 5 such runs. It held a disk for 5 s, which is not four times the median input on a busy machine. The wait now grows with the time until the other sources were read, and 24 of 24 runs passed.
A first repair as a warm-up was wrong: it opened the disk's window, so the held operation delayed nothing.

[A later review](../eased-tests.md) has made the tests stricter.
