# F740 (L10), F829 (L57): a host counted twice while it changed its address or name

- **Found by** a model-run test of hand-written files without `host`.
- **Symptom.** Two of a host's 4 nodes had its new address. New volumes put 4 chunks on it, and lost objects with it (F740).
  Setting `host` node by node made 2 hosts look like 3, which raised the failure domain for good and split all data to 3+3 (F829).
- **Cause.** A node's host is whatever its file says, and the files of a host change one at a time.
- **Fix.** A node that reports a host which the cluster does not know keeps the previous name in `Node.FormerHost`, from level 5 on. The map counts both names as one host while a node with the former name has the same boot ID.
  That is evidence of one kernel, and needs no timer and no command: it ends with the last restart, and never applies to a disk that has moved to another machine. `--host` selects the nodes of both names.

| Option | Verdict |
|---|---|
| The boot ID alone | Right on real machines, but containers and every test cluster share one, and would never attain the domain `host` |
| A confirmation, as for racks | A disk that has moved to a full host must count there at once. One that has moved to a new host would narrow the writes until a further command |
| Discount the hosts whose nodes are down | The design of F305, F316 and F319. The nodes of this bug are all up |
| Unite the names for good | Hosts that are declared on one address, or that reuse a former address, would stay one |

- **Cost.** A field in the node's record. On one kernel, a node that moves to a new host counts with its former one until that is empty. A change of a node's host or boot ID visits all nodes, in each copy of the map.
- **Limits.** Before `upgrade finalize`, hosts count as in the previous release. A machine that has always had two addresses was left to [L10](l10-machine-with-two-addresses.md).
- **Tests.** `TestPartlyRenumberedHostCountsOnce`, `TestHostThatBootsWithTwoAddressesCountsOnce`, `TestDeclaringAHostKeepsTheFailureDomain`, and `TestNodeOnAnotherMachineLeavesItsHost` for the cost.
  Scripts: `partly_renumbered_host_loses_data.py`, `declaring_hosts_splits_all_data.py`.
