# F737, F738: volumes that did not survive a rack took writes, and counted as healthy

- **Found by** a model-run test of rack changes in held waves.
- **Symptom.** After `node confirm` of a node's new rack, open 12+3 volumes had 4 chunks in one rack. While the split was paused or lacked space, new objects went to them, and were lost with that rack (F737).
  If the policy was 6+3 already, `wait healthy` returned before their split, and `status` was healthy (F738).
- **Cause.** Only the allocator asked `Map.SurvivesFailureDomain`. The seal waited until a conversion or relocation could begin, and gateways kept their reservations.
  The status asked whether the policies fit, or a relocation was possible, and never whether a volume survives. Below the domain `rack` it did not even warn.
- **Fix.** That function now also seals the volume, drops a gateway's reservation, and puts the volume in the repair backlog, with the reason. The seal is the fence; the gateway's check does not wait for the tablet's scheduler.
- **Exception.** If the volume's profile fits only with nodes that are lost, the status stays a warning. The rack that the tolerance allows has then been lost, and `wait healthy` is how an operator awaits that repair.
- **Rejected.** Testing each stored profile against `FitProfile` passes the script, and misses a volume that lacks only the space for its relocation. A new field in the summary would need a format level, and would be absent during an upgrade.
- **Cost.** `wait healthy` now waits, and the alert for blocked repairs fires, while a pause or full nodes hold such a volume. A gateway checks a reservation once for each version of the map, where it checked its shards for each row.
- **Tests.** `TestOpenVolumeThatViolatesTheFailureDomainIsSealedWhileItsSplitWaits`, `TestReservationIsDroppedOnceItsVolumeViolatesTheFailureDomain` and `TestRepairBacklogHasVolumeThatViolatesTheFailureDomain`.
  Two tests had asserted the bugs: `TestRelocationLeavesTheRepairReserve` that such a volume stays open, and the predecessor of `TestRepairBacklogHasVolumeThatAwaitsItsRelocation` that it is in no backlog.
- **Scripts.** `writes_after_rack_change_use_unprotected_volume.py`, `writes_use_unprotected_volume_while_split_lacks_space.py`, `wait_healthy_ignores_rack_intolerant_volumes_in_split.py`.
