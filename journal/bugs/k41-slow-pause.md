# K41: `convert pause` outlasts its default timeout (partly fixed)

- **Found by** a model-run review: `b4d2dc6` gave the pause of a test 2 minutes instead of 30 s, at a cap of 250 KB/s.
- **Cause.** The command waits for the batches in flight. A builder runs 3, and each had at least 448 KiB from each source whatever the cap.
- **Fix.** Below 850 KB/s, a conversion's batches shrink with the cap, down to 112 KiB. `TestRebalanceFinishesWhileWaveIsPaused` has its default timeout again.
- **Cost.** More headers: a simulated split sent 1.016 times the minimum with 448 KiB, 1.019 with 224 KiB and 1.026 with 112 KiB.
- **Failed.** Shrinking from 2.5 MB/s on sent 81 packets per MiB at 1.25 MB/s, and failed `TestCappedSplitSendsFewPackets`.
- **Still open.** The batches need over 30 s below about 70 KB/s, and if the cap is lowered to about a third or less while they run. The pause itself holds after the timeout.
  Cancelling them would send their inputs again after each pause, against the traffic bound. A slow pause after 74 s of 50% packet loss on a parity node was not reproduced: it took 3.5 s in one run.
- **Test.** `TestPauseUnderALowCapEndsWithinItsDefaultTimeout` lowers the cap tenfold, and is an expected failure.
- **Limit.** Bytes in flight take their size divided by the new cap, which has no bound. A return within 30 s must exceed the cap, repeat those bytes, or precede the end of the batches, and the manual excludes each.
- **Rejected.** 7fe5ce09 let the command succeed after three quarters of its timeout, with a note that batches remained. That only weakened what its success means, so it was reverted.

An independent model-run review found that the argument holds only while a pause waits for the running batches. It could instead suspend them at the pacer and keep their buffers, which is not built.
