# L28, L29: a storage certificate read shards without an assigned build

- **Found by** the model that built the [tokens](../credentials.md), which listed both as remaining.
- **Symptoms.**
  - L28: a node verified no token until it had its first protection record, or after that file's corruption.
  - L29: a monitor could read the map's key. With any storage node's certificate, it read every shard.
- **Cause.** The zero key meant both "this caller needs no token" and "this node has no key". All readers of the map got the same one.
- **Fix.** A node without a key holds a storage node's call for up to 3 s, and then refuses it. The root removes the key from the map of every administrator but an operator.
- **Rejected.** Refusing at once: a repair can reach a new node before its record does, and would have to start again. Replacing the key at the upgrade would refuse all running builds.
- **Cost.** A node that cannot store its first record takes part in no build. A key that a monitor has copied before the upgrade stays valid.
- **Tests.** `TestNodeWithoutProtectionRecordRequiresTokens`, `TestOnlyOperatorsGetTheKeyOfTheTokens`.
