# Refusing the deletions of an obsolete leader

## Problem

Three members of a tablet were killed and replaced, three were drained, and the last was replaced too. The first three
returned, and then the last with an older copy of its disk. They were 4 of the 7 voters that they knew, so they elected a
leader whose reads were linearizable among themselves. On `gc` it sealed its open volumes, audited them against its own
rows, and punched every block written since the copy: 20 of 20 objects were lost. The root can form a second group the same way.

Recovery should keep such members from leading. This defence has to hold even if it does not.

## Options

The rejected options were reasoned about, and not built.

| Option | Why not |
|---|---|
| Nodes remember each tablet's highest Raft term | The second group holds elections too. Its term can be higher, and then locks out the real leader |
| Nodes remember the highest log index of a membership | The second group changes its own members, and its log can become the longer one |
| Any fence per tablet that nodes learn from calls or writes | The node of a cold volume hears nothing from the real group, and the second group can still delete or replace its shard. A reservation can also be older than the change. Pushing the fences costs 1,000 tablets times 4,000 durable writes |
| Nodes ask the root during each call | 15 nodes ask the same question for each step, storage nodes become clients of the root, and the root that answers can be a second one too |
| The leader checks the cached map | Map versions of two roots cannot be compared, so a cache can mix their records. A change per tablet would also reach every subscriber |
| The leader checks once, at its start | A leader can be paused, replaced and resumed without losing its leadership, if its old members return |
| A majority of the seeds is the authority on the root | Seeds are static, and all but one may have been replaced |
| **Random tokens; the root checks tablets, and nodes check the root** | Chosen |

No counter orders two groups, because both can advance it. What the second group cannot do is guess a token that was committed
after its members left. The same test, "does your list contain the last token that I accepted", serves the root and the nodes.

Nodes learn the root's lineage from the sweep, which already visits every node after each restart and retries until it
succeeds. Probes would be sooner, but would carry the list 4,000 times a second. The price is two sweeps of the cluster for each change of the
root's members.

A token is committed before a change as well as after it. The first one makes the root refuse the dead members and all older disks
before the change can commit.

## A late call of the real group

A leader that is paused after its confirmation sends its calls late, and nodes accept them unless the root's members have changed or a
restore has intervened. Refusing them would need a root write for each election and a fence per tablet on each node. It would gain nothing:

| Call | Why it stays correct |
|---|---|
| Punch of freed rows | A freed block is never handed out again |
| Deletion | A dropped shard's number is never listed again |
| Audit | The suspected race, blocks written after the expected set was read, does not exist. Only committed shards of sealed volumes are audited, never pending ones, and a sealed volume's live set only shrinks |
| Build write | The bytes of a role at a block are a function of the row |

Only a restore makes dead blocks live again. Its epoch is part of the lineage, and its first sweep takes it to the nodes.

## Results

| Run | Before | After |
|---|---|---|
| The scenario above on 41 processes, with the earlier recovery rule. The second leader is elected in both | 20 of 20 objects lost | 0 lost, with `gc` or a node restart as the trigger |
| `TestSecondGroupDestroysNothing`: a second root and tablet, after a power loss of all storage nodes | Reads of the newer objects fail | Passes. It fails if nodes do not load their lineage file |

The root answers a batch of 10 claims in 34 µs, with one voter and no network. Each metadata server has at most one such call in flight.
Client reads and writes are unchanged, and a node syncs one small file for each token of the root. The load on the root was not measured at 4,000 nodes.

A model-run review looked for a way in which the real cluster locks itself out within the fault limit, and found none: nodes and the root hold only tokens that the real group has committed,
its list never shrinks, and a restore begins a higher epoch. `TestLineageRefusesNoLegitimateLeader` runs an absent node, an old disk, five changes of the root's members and a restore.

## What it does not cover

- Disks that were copied during a change of members, after its first token, can form a group that is accepted if it reaches the root before the
  second token does. For the root, the window lasts until the sweep has reached a node.
- A node that was down during the change can meet the second root first, and lose its own shards. The real leader's audit then finds that. If that root has
  added a token, the node refuses the real one until its lineage file is removed.
- A group that loses committed entries without any change of members keeps its lineage.
