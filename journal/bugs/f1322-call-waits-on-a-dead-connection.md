# F1322: a call to a tablet waited 30 s on a dead connection to a healthy leader

- **Found by** a model-run test, after a review had noted that `attemptCall` has no timeout. Under 100 PUTs a second, it dropped the packets of a gateway's established connections to the metadata servers, as a firewall without its state does.
- **How it showed.** Four PUTs took 30.5 s. None failed.
- **Cause.** The probes got new connections, and found the same leader on the same path, so the attempt went on until `TCP_USER_TIMEOUT`.
- **Fix.** After a second, the attempt's connection sends a keep-alive probe each second. If it receives no packet for 3 s while another call to that peer ends, it is closed with the idle ones, and the call is repeated under its request ID.
  The slowest PUT then took 5.0, 3.0 and 5.0 s in three runs.
- **Rejected.** A timeout of the attempt would repeat slow handlers, most of all in an overload. A shorter `TCP_USER_TIMEOUT` would end all calls on a congested link, and those that are not repeated.
- **Test.** `TestSilenceCheckEndsOnlyACallWhoseConnectionAloneIsSilent`.
- **Cost.** A timer and a context value per attempt, and two packets a second for each attempt that takes over a second.
  In 8 alternating pairs of `BenchmarkCalls` on a busy machine, a read took 81 to 109 µs of CPU, and 71 to 109 without the check. It was slower in 6 pairs, and by 8% in the mean.
