# F534: the last volume of a split made no progress for over three minutes (open)

- **Found by** the 30-minute fault run on 40a74f1d, in round 69 of the `nested` basis. The `separate` run passed its 91 rounds. The machine's load average was about 170.
- **What happened.** A second into a split, two nodes were killed and returned with empty disks, and a third with an old one. The first two led tablets, and had just begun conversions.
  `wait healthy` took 51 s. `convert --wait` then reported `running, 97% of 234 MiB done, 1 volume remaining` from second 84 of the wave until the test's timeout, at second 294.
- **What was not affected.** The leaders ran other volumes' steps meanwhile, and the last lines of the logs show no failed step. The run ended before its final checks, so that cluster's history and objects were not verified.
- **Not traced.** The test deleted its directory, and printed only the last lines of each log. The volume and its step are unknown.
- **Candidates, by reading.** None is confirmed, and none is known to be new.
  - A batch waits for a source or target that was replaced. It would have failed after `progressTimeout`, 5 minutes, which is just after the test gave up.
  - A job waits in the queue of a node whose load has not fallen. A queued job has no timeout, and one that holds an interrupted batch's inputs is not given to another node.
- **Changes since the last passing run,** 6d15f5d, that touch this path: shared turns of the budget (cb89b953), tokens of storage nodes (cfdc9a1e), and the limiter's decay (d5af4f64). Reading the first and the last found no wait without an end.
- **Next.** Keep the directory, and the goroutines of all nodes, when that wait fails.
- **Not reproduced** in 49 further rounds with only empty-disk and mixed faults, on four clusters. No round waited for 45 s.
