# F1480: a test of pins left its download idle (a fault of the test)

- **Found by** repeated runs on overloaded cores. In 1 of 20, the case `pins` of `TestContentsStayUsableAfterTheirKeysMove` took 78 s, and a collection freed the content of its download.
- **Cause.** The test read nothing during a transfer and a collection. A gateway ends a download without progress after a minute, and releases its pin. A delay of 68 s at that point gives the same failure.
- **Fix.** The test reads 64 KiB per second meanwhile, of 40 MiB. Its assertions are unchanged. With the delay it passes.
- **Not traced.** Why those steps took a minute. The case did not fail in 56 further runs on overloaded cores, and they took at most 17 s in the 36 that measured them. If a collection should wait for the download itself, the test now fails by its timeout.
