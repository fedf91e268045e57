# F305: a host with two addresses admitted a removal and a merge

- **Found by** a model-run test of the fix of [F285](f285-two-addresses-conceal-a-move.md).
- **Symptom.** Of hosts with 4, 3, 4, 3 and 3 nodes at 12+3, the third got a new address, and one of its nodes was late. `node remove --dead` of a node of the second host was accepted,
  and new objects did not survive the loss of a host. After a move had narrowed the policy, `convert --to 12+3` was accepted too, and merged host-tolerant data.
- **Cause.** The host counted twice, and only moves discounted silent nodes. A drain and the cancellation of a split had the same fault.
- **Fix.** The rule of F285 is now in package `cluster`. `CheckRequiredDomains` (drain, removal), `validateWave` (`convert`, advice) and `selectCancellationProfile` omit as many nodes of stopped hosts as the earlier tolerance can spare.
  They exempt rack-tolerant profiles, hosts that could hold a stripe of twice the width, and nodes that would not exceed the parity count on any other host of their rack.
  The controller's check of a merge is unchanged: a host that counts twice only makes it require the tolerance, and the data was merged after the late node had registered.
- **Cost.** With too few racks, a drain, a removal or a merge is refused, and a cancelled split keeps a narrower profile, if the host tolerance would depend on a host whose nodes are all down or lost.
  With six hosts of 3 nodes at 12+3 and two of them dead, neither can be removed before a replacement has joined. Before, one could.
- **First attempt.** It omitted every node that is not up, as a move does, so one dead disk among five hosts of 3 nodes refused a merge to 12+3. A late node therefore still counts if another node is up at its former address.
  Its registration is then a move, which narrows the policy: see `TestRemovalBesideALateNodeAtAReusedAddressKeepsTheHostToleranceOfWrites`.
- **Limits.** These follow from the code, and were not reproduced. The root's checks use the states of the map, so a late node counts until it is marked down. The exemptions assume at most two addresses for each host.
- **Tests.** `TestRemovalAndDrainBesideAHostWithTwoAddressesKeepTheHostToleranceOfWrites`, `TestMergeBesideAHostWithTwoAddressesIsRefused` and `TestCancelledSplitBesideAHostWithTwoAddressesKeepsTheHostToleranceOfWrites` failed before.
  `TestDownNodesAdmitRemovalsAndWavesWhoseHostToleranceDoesNotDependOnThem` and `TestWaveThatNeedsNoFurtherHostsIsAdmittedBesideAStoppedHost` bound the cost.
