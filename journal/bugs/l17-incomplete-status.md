# L17: `status` of a large cluster was incomplete (partly open)

- **Found by** the site runs. The last had 3 incomplete calls of 346. [Status at size](../status-at-size.md) has the earlier causes and changes.
- **A further cause,** found by reading. The bounded report probed a node only through its two delegates. One that neither reached was unknown in every call, although a witness kept it up.
  The exclusion of that node had hidden this, until the fix of [F535](f535-two-broken-links-in-a-scrub-test.md).
- **Fix.** The second probe goes through the server that the node has answered last, unless that is its delegate.
- **Test.** `TestStatusAndSweepsFindTheOnlyServerThatReachesANode`.
- **Cost.** That probe visits the nodes and servers once more.
- **Open.** The site runs had no broken links, so their incomplete calls remain, and were not measured again. Nodes that are silent and not yet down are unknown for 4 to 6 s, and a stalled root misses any deadline.
  The report names each unknown, and no decision uses it. Two of those three calls fell into the rack's loss. A complete answer within 2 s would then have to call silent nodes up or down without evidence.
  `l17_status_is_incomplete_in_a_rack_loss.py` in `test/openbugs` is an expected failure.
