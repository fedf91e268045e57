# F205: a root that the storage nodes refuse reported health

- **Found by** a model-run test of the operator's tools.
- **Symptom.** All metadata disks were rolled back across packing and the drain of a member of the root. `status` and `wait healthy` reported health, with 30 of 30 objects unreadable. The nodes refused the repair of new writes.
- **Cause.** The root compared counts of moved bytes only with lineages that it extends. A probe reply with a token that it lacked was ignored, and showed only once a call was refused.
- **Fix.** Each report compares the root's lineage with the heads in the nodes' probe replies. A refusal is a problem and an outage, and names the remedy.
- **Rejected.** A quarantine. The nodes already refuse every deletion, and no release could make them accept this root.
- **Cost.** One more linearizable read of the root per report.
- **Test.** `TestRootThatHasLostAChangeOfMembersIsNotHealthy`, which also restores the objects.

The first remedy, a restore, was wrong for a node that has followed a second root. The root cannot tell that case from its own regression beside nodes that missed the change, so `status` names both remedies.
`TestStatusNamesTheRemedyForANodeThatHasFollowedASecondRoot` shows that.
