# F79: three servers with broken links marked reachable nodes as down

- **Found by** a model-run test with 109 nodes.
- **Symptom.** Three of 8 metadata servers lost their links to the storage nodes. Up to 12 of those were marked down, and `status` showed unreadable data.
- **Cause.** Failures from two machines confirmed a verdict, and a node's delegate and witness can both be among three faulty ones. The Go test shows the same below 64 nodes, if the root's leader is one of the three.
- **Fix.** While the late nodes exceed both the parities and one rack, a verdict needs failures from one machine more than there are parities, as far as responsive servers exist. The further witnesses probe only nodes that have already failed.
- **Rejected.** A last probe by the root's leader, which may be one of the three. Four witnesses always: they would open cold connections in every rack loss, and delay its detection.
- **Cost.** A silent failure of more than 3 nodes in several racks is detected one probe failure later.
- **Tests.** `TestBrokenLinksOfThreeServersMarkNoStorageNodeDown`, and `TestDeadNodesOfManyRacksAreMarkedDown` for the other direction.
