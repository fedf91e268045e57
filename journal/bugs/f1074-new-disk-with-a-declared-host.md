# F1074: a new disk with a declared `host` made its machine two hosts

- **Found by** a model-run test of the fix of [F740](f740-host-with-two-names.md): `new_disk_with_declared_host_counts_as_another_host.py`.
- **Symptom.** A machine's fifth disk declared `host`, and two older ones followed. Stripes got more than 3 chunks on that machine, and were lost with it.
- **Cause.** Only a node that had changed its name joined two names, and only if it was the first with the new one.
- **Fix.** From level 5 on, a declared host and its address are one host while a storage node with that address and boot ID declares none. That needs no history, so the order of the changes is irrelevant.
  A node that moves to a known host also keeps its former name if that host has its boot ID, unless all running nodes have it.
- **Rejected.** Boot ID and address alone, or counting an undeclared node of any role: test clusters declare several hosts on one address, for their storage nodes only.
- **Cost.** A change of level, or of a node's address or roles, visits all nodes in each copy of the map. Hosts that are declared on one machine and address count as one beside an undeclared storage node.
- **Remainder.** A new disk that is alone on a new address was another host, until the fix of [L10](l10-machine-with-two-addresses.md).
- **Tests.** `TestNewDiskThatIsFirstWithANameCountsWithItsMachine`, and `TestNodeMovesBetweenTheHostsOfAClusterOnOneMachine` for the exception.
