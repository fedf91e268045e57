# F245: a sweep was abandoned before a working server had tried it

- **Found by** a model-run test in which each storage node had broken links to 4 of 8 metadata servers.
- **Symptom.** `gc --wait` failed with "sweep is failing" in about half of the runs.
- **Causes.** The wait ended after 5 s of failures, which is 2 attempts over broken links. With only that fixed, 2 of 5 runs still failed: the retries used excluded servers only if no other was up, and the root can exclude all that reach a node.
- **Fix.** The retries rotate over the servers that are up, and then over the excluded ones. The wait also lasts until each has failed, but for at most 16 attempts or 80 s of failures. Retries continue after it.
- **Cost.** If every attempt times out, `gc --wait` fails and a wave ends after up to about 90 s, instead of 20 s. A disk that fails at once still takes about 5 s.
- **Remainder.** A working server could lie beyond those limits. The rotation now starts at the server whose probe the node has answered last, so the second attempt succeeds however many links are broken.
  Only a node whose links to more than 8 servers drop large packets, but pass probes, can still make `gc` fail. `TestSweepRetriesStartAtTheServerThatHasProbedTheNode` has 33 servers.
- **Tests.** `TestSweepIsPendingUntilTheWorkingServerHasTried`, `TestSweepThatFailsOnEveryServerIsAbandonedInBoundedTime` and `TestSweepRetriesUseExcludedServersLast`.
