# F1: writes during an outage did not survive the loss of a rack

- **Found by** a model-run test of conversions, and one of recorded histories.
- **Symptom.** With one node or rack down, slow or in maintenance, new 12+3 stripes got 4 chunks in a rack. The later loss of that rack destroyed them.
- **Cause.** The rack rule was only a preference. The allocator narrowed a stripe for a lack of nodes, and never for a lack of racks.
- **Fix.** `Map.GetRequiredDomain` says what the policy survives on all nodes that are neither replaced nor draining. The allocator takes the widest of 12+3, 6+3 and 3+3 that survives it too, or refuses.
  An open volume takes no rows if it falls short of that. One that is narrow or shares nodes is replaced only if a trial placement is better; before, racks of 9, 3 and 3 nodes opened a volume for each reservation.
- **Rejected.** Narrowing whenever that gains rack tolerance would write 6+3 for good under a policy of 12+3 on 3 or 4 racks. Omitting lost nodes would end the protection after the repair delay.
- **Cost.** Writes during a rack outage take 1.5 or 2 times their size until they are merged, and their slots are then relocated. Writes are refused with one usable rack left, also for 3+3 on two racks.
- **Test.** `TestNewVolumeSurvivesRackLossDuringEveryOutage`, `TestWritesDuringRackOutageSurviveLossOfAnotherRack`, `TestOpenVolumeIsUsedUntilBetterOneCanBePlaced`.
