# No poll before the record

## The problem

A recovery of n voters assumes min(3, n/2) old disks. So copies from a time with few voters are a complete recovery by themselves, at any later size of the cluster
([K3](bugs/k03-second-root.md), [K5](bugs/k05-node-follows-second-root.md)). The root asked its witnesses once, and went on whoever answered. One reverted machine image was enough if it was cut off for 3 s,
if it was from before the other nodes had joined, or if it had no `root-record`.

The review found the same hole in the other tablets, which no known issue listed. Their replicas recovered before the server had a map, so a former sole voter led its tablet even while the witnesses stopped its root.

## The decision

One rule covers every tablet and every size: **a replica answers no poll until its server has read the tablet's recorded membership.**
For the root, that takes a map, or a majority of the witnesses and more nodes than the code has parities. For any other tablet it takes an answer of the root.

| Option | Verdict |
|---|---|
| Refuse `init` with under 6 seeds | Released clusters have smaller roots, and their copies exist already |
| Recover a small root only on an operator's word | Every restart of a small cluster would need a command |
| Apply the rule only below 6 voters | A second rule, and nine former members of 12 would still form a root, which this refusal avoids |
| A majority of the witnesses alone | The copy of a cluster of 1 to 3 nodes is its own majority |
| Witnesses from `root-record` | Copies of the first two releases lack that file, and a corrupt one needed a special case. The replica's own map always exists |
| Refuse calls, but recover | The false group commits conflicting entries, and its members then count as recovered in the real one |

It replaces the pending first round, the second loop for absent voters, the gate on declarations, the case of lost witnesses, and the test of whether a record lists the node.

A cluster of at most 3 nodes cannot store an object with 3 parities, but it exists between `init` and the first storage nodes. So that it can restart, nodes that have never joined now announce
themselves too, and count. In a grown cluster such a node would have registered with the real root.

## Cost

- The metadata servers no longer start alone: the root waits for half of up to 31 nodes, or for `node declare-lost`. Gateways already refused while most storage nodes were down.
- In a cold start, the other tablets recover after the root instead of beside it. `dev up` of 18 stopped nodes took 1.42 to 1.55 s, against 1.23 to 1.66 s before, in 3 alternating runs on a loaded machine.
- While the root has no quorum, a restarted replica of another tablet counts in no recovery.

## What remains

A second root needs 4 faulty nodes and most witnesses among them, or a declaration. [F253](bugs/f253-second-root-blocks-the-real-one.md) needs such a root first, so it is a limit with a tested remedy.
Witnesses are those of the copy's time: a copy of every node of a cluster that had one rack is a restart of that cluster, and no rule can refuse it.
Nodes learn of a growth with the next probe, so the tolerance of old disks begins about a second after it.

## Tests

`TestFormerSoleVoterLeadsNothing`, `TestOnlyNodeOfAClusterRecoversOnlyBesideNewNodes` and `TestNineFormerMembersFormNoSecondRoot`, which was an expected failure.
The first version looked up only the silent witnesses at the seeds, and so forgot each moved one as soon as it had answered.
`TestColdStartFindsWitnessesAtTheirNewAddresses` showed that once it needed all of its nodes again.
Tests of the lineage, which need a second root, now cut off the copy and declare a loss.
