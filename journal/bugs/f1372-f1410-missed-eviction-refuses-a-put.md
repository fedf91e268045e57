# F1372, F1410: a gateway that had missed an eviction refused a PUT

F1372 is fixed, and F1410 is open.

- **Found by** a model-run test of the fix of F830 (F1372), and a model-run variation of its script (F1410).
- **Symptom.** Long after a change of a bucket's default encryption, a gateway's first PUT to it got 503. The gateway had been down (F1372), or up but unreachable from the gateway that made the change (F1410).
- **Cause.** The eviction goes once to each gateway that is up, and a cached record never expires. The commit refuses the outdated default after the body has been consumed.
- **Fix of F1372.** A gateway drops its cached buckets when the map has it up again.
- **Cost.** After such a return, the first request to each bucket needs the root, as after a restart.
- **F1410** also covers a gateway that serves while the map has it down. An expiry of the records would fix it, but would make PUTs wait for the root. That was not built or measured.
- **Tests.** `TestGatewayEvictsBucketsAfterItsOutage`; `f1410_put_gets_503_after_a_missed_eviction.py` is an expected failure.
