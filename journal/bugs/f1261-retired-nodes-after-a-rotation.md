# F1261: a backup could not be restored after a rotation and the retirement of half of its nodes

- **Found by** a model-run test of the operator's tools.
- **How it showed.** The restore failed with "a restore needs a majority", although every remaining node answered. No flag helped.
- **Cause.** The fix of [F1000](f1000-restore-after-a-retirement.md) recognized a removed node by the revocation of the serial number in the backup. After any reissue, the removal revokes another one. The replacement of a disk revokes none.
- **Fix.** A node has left if its ID lies in the range of some nodes' [successors](f1003-restore-onto-new-hosts.md), and all of those omit it. The ring omits the nodes that only a restored backup lists, so the same backup can be restored again.
  The serial numbers still count, for nodes that have only run a release without successors.
- **Rejected.** The revocation of the node's name needs level 5, and misses replaced disks.
- **Test.** `TestSuccessorsShowWhichNodesDoNotCountForTheMajority`.
- **Cost.** One pass over the records for each absent node.
