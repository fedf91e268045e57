# F233: a broken link made `object damaged` call an object unreadable

- **Found by** a model's reading of `probeExtent`, and shown by unit tests only.
- **Symptom.** An object was `unreadable` although a gateway may have reached enough of its nodes.
- **Cause.** The leader's read of an extent with an undecodable block omitted excluded nodes, and took any error for a loss.
  `GetRowHealth`, which `object locate` uses too, also ignored excluded nodes. Gateways read from them as a last resort.
- **Fix.** The read includes excluded nodes. If it fails while one of its nodes does not answer, the object is `unverified`. So is a row that needs an excluded node.
- **Cost.** A read may wait 1 s for an excluded node. A lost object is `unverified` while such a node does not answer the leader.
  Reads of blocks have no relay, so the leader cannot decide these cases. `--unreadable` still lists them, and they still block a release.
- **Tests.** `TestExtentOnNodesThatOnlyTheLeaderCannotReachIsUnverified` and `TestRowThatNeedsAnExcludedNodeIsUnverified` failed without the fix.
  A cluster test that excluded a node after the repair passed without it, because the readable members had already moved. It was discarded.
