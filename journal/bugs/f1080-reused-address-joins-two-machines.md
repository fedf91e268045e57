# F1080: two machines counted as one host after one took the other's former address

- **Found by** a model-run test of the fix of [F740](f740-host-with-two-names.md), which caused it: `reused_address_merges_two_machines.py`.
- **Symptom.** A machine with a dead disk was renumbered, and another took its address. `--host` selected both, and all data was split to 6+3.
- **Cause.** The lost node's record kept the former address and the boot ID, and so joined both addresses for all nodes.
- **Fix.** A lost node joins no names once a node of another machine has its name. Nor does it make that name a known host, which would have counted the second machine twice during its renumbering.
- **Rejected.** The same for a node that is only down: after a reboot, the nodes that have yet to start seem to be on another machine, and their shards would count on two hosts.
- **Cost.** The loss or return of a node visits all nodes in each copy of the map.
- **Remainder.** Until the dead disk was lost, the two machines counted as one host. The fix of [L10](l10-machine-with-two-addresses.md) ends that.
- **Test.** `TestMachineTakesTheAddressOfALostNode`.
