# F1183: the reboot of one of two machines split all data

- **Found by** a model-run test of the fixes of [L9](l09-unconfirmed-rack.md) and [L10](l10-machine-with-two-addresses.md).
- **Symptom.** Two machines had 9 storage nodes each, on separate addresses and without `host`. One rebooted, the failure domain rose to `host` for good, and 6+3 was split to 3+3. A regression of L10's fix.
- **Cause.** While only one machine runs, its addresses count as hosts, for the sake of test clusters. The domain rose on that count.
- **Fix.** The domain does not rise while all running storage nodes share a machine and an absent one has another. No placement survives the loss of that one machine, so the delay costs no protection.
- **Rejected.** Counting the machines of absent nodes in the placement too. A single machine's reboot changes its boot ID, so the map then looks the same, and one dead disk would stop the writes of a cluster of containers until its removal.
- **Limit.** In that state the placement still counts addresses, as 275d141b always does. A cluster that has run on one such machine alone has the domain `host`, so a second machine can split its volumes, which is L10's cost.
- **Tests.** `TestOutageOfOneOfTwoMachinesKeepsTheFailureDomain`. Script: `reboot_of_one_of_two_machines_splits_all_data.py`.
