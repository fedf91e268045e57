# F1361: an idle leader that could not receive was replaced after 1.35 s

- **Found by** `TestFailoverDelayInVirtualTime`, whose limit is 1.3 s. The case had been dropped (L64): only probes reach the leader, and no write. A read wakes a leader about as late.
- **Cause.** The woken leader sends heartbeats until the responses to its last idle one are 7 ticks old. If it had just received those, it held off the election a tick longer than otherwise.
- **Fix.** At a wake, those responses count as one tick old.
- **Test.** Each seed with a pause now runs without contact to the leader, with probes, and with a write. The maximum fell from 1.35 to 1.23 s.
- **Cost.** A woken leader always has 6 ticks to hear from a quorum, where it had 6 or 7.
