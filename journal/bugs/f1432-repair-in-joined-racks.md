# F1432: a repair beside a mistyped rack gave up the tolerance of another rack

- **Found by** a model-run test of the [joins of racks](f1185-renamed-racks-and-reboots.md), which had caused it.
- **Symptom.** Five racks held 12+3, and the files of one named another. After a node's repair, the loss of a rack that was not involved made 13 to 16 of 16 objects unreadable.
- **Cause.** 12+3 does not fit on the four joined racks, so the repair exceeded the limit of an arbitrary rack.
- **Fix.** If no placement survives a joined rack, `PlaceSlots` tries the recorded racks, before it falls back to hosts.
- **Later.** [One ranking of layouts](f1460-f1461-joined-racks-in-moves.md) has replaced this fallback.
- **Rejected.** Ignoring every join on which a policy's profile does not fit. That was tried first, and `TestRackWithTheNameOfAnotherConvertsNoData` failed: if the files are right, later writes must survive the joined rack.
- **Cost.** One more search for such a placement, and a string in each candidate.
- **Test.** `TestSlotThatExceedsAJoinedRackKeepsTheRecordedRacks`. The script passes. Drains and merges under such a join were not run.
