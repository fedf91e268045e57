# F1690: a test injected no errors into a recycled log

- **Found by** a CI run on a busy machine: `TestReserveLetsWritesCommitOnAFullFileSystem` saw a write commit without the release of a reserve file.
- **Cause.** The test's. Pebble's `errorfs.FS.ReuseForWrite` returns the file unwrapped, so its writes never fail. The maintainer's compactions flush, after which Pebble recycles a log. With three flushes first, the test failed 3 of 3 runs in the same way.
- **Fix.** `fullFS` wraps the recycled file. The test keeps its case and assertions, and has a second with a recycled log. Both passed 64 runs on overloaded cores.
- **Cost.** None; the product is unchanged.
