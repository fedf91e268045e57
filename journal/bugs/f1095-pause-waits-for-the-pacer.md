# F1095: `convert pause` timed out on a large cluster

- **Found by** the [paired run](../paired-read-latency.md) on 990 storage nodes. A pause 5 s after the start of a split failed after 30 s with "278 volumes are finishing their batches", although the last byte had moved after 8 s.
- **Cause.** The goroutine samples showed about 35 workers per server in the queue of the build ramp. Each waited for its turn, 200 ms after the previous one, and only then found that its step was no longer due.
  They counted as converting meanwhile, and a drain's builds queued behind them. The pacer of seals and retirements had the same fault.
- **Fix.** `interruptStaleSteps` also cancels a paced step that a new map no longer asks for. It now examines each step once per map.
- **Test.** `TestPauseInterruptsTheStepsThatWaitForAPacer`, which fails without the fix.
- **Cost.** One decision per paced worker and version of the map.
