# F138: `gc --wait` succeeded beside the files of a node without the storage role

- **Found by** the design of the fix of [F49](f49-node-without-storage-role.md), which recorded it.
- **Symptom.** Such a node is up, but is neither punched nor swept, so deleted bytes stayed on it. Tablets also repeated their deletions on it without end.
- **Cause.** The collection counted only storage nodes, and the deletions all nodes that are up.
- **Fix.** The node reports that it has shard or journal files. `gc --wait` then fails with its name, and `status` warns. Deletions skip it, because a sweep follows its restart with the role.
- **Rejected.** Deleting those files: an operator removes the role so that the process leaves that disk alone, and the files may be the last chunks of an undecodable block.
- **Cost.** The bytes stay until the operator acts, as in [F34](f34-collection-leaves-deleted-bytes.md).
- **Test.** `TestCollectionFailsWhileANodeWithoutItsStorageRoleKeepsShardFiles` in `test/crash`. Its check that the files are gone is expected to fail.
