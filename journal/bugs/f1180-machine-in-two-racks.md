# F1180: a machine with several addresses was accepted in two racks

- **Found by** a model-run test of the fixes of [L9](l09-unconfirmed-rack.md) and [L10](l10-machine-with-two-addresses.md).
- **Symptom.** One machine had 3 storage nodes in each of two racks, each on its own address. Stripes got 6 chunks there, and its loss made acknowledged objects unreadable.
- **Cause.** The checks of [F739](f739-host-in-two-racks.md) compared addresses, while the placement used the unified host.
- **Fix.** `RackConflicts` indexes the unified host. A new node's registration and `node confirm` are refused if they would give its host a conflict. `upgrade finalize` previews the hosts of level 5.
  A unified host with most storage nodes is a test cluster, whose single names are compared as before.
- **Cost.** A known node that moves to such a machine is not refused, so the machine's storage nodes count as down until its rack is corrected. A new node's registration copies the map if its machine has another rack.
- **Tests.** `TestMachineWithTwoAddressesHasOneRack`, `TestFinalizationIsRefusedBesideAMachineInTwoRacks`.
  `machine_with_two_addresses_in_two_racks_loses_data.py` now ends without a verdict, because it waits for the three refused nodes. Two variants pass: one accepts the refusal, and one moves those nodes onto the machine later.
