# F166: a link to a leader that dropped large packets held calls forever

- **Found by** a model-run test of S3 clients and networks.
- **Symptom.** Listings and batch deletes through one gateway got no answer in 80 s, while `status` was healthy.
- **Cause.** A call has no timeout, and moves to a relay only if probes fail. Probes are small, and passed.
- **Fix.** After a call has waited 2 s, the router exchanges 16 KiB on its link. If that fails, slow calls move to a relay for the next 5 minutes, with the same request ID.
- **Rejected.** Large probes: their timeouts are under a second, so a saturated link would repeat its calls through relays.
- **Cost.** The first call waits about 10 s. A link with slow calls carries 32 KiB more every 15 s.
- **Test.** `TestCallIsRelayedAroundALinkThatDropsLargePackets`.
