# K41: `convert pause` outlasts its default timeout

Open. A model-run review found that `b4d2dc6` gave the pause of a test 2 minutes. With the default of 30 s, that test still fails: "4 volumes are finishing their batches", at a cap of 250 KB/s.

The command waits for the batches in flight. A builder runs 3, and each has at least 448 KiB from each source whatever the cap, so the wait grows as the cap falls. The pause itself is stored, and holds after the timeout.

`TestPauseUnderALowCapEndsWithinItsDefaultTimeout` shows it on real processes, as an expected failure. It lowers the cap tenfold first, for a wide margin.
No fix was tried. Cancelling the batches would send their inputs again after each pause, against the traffic bound.
