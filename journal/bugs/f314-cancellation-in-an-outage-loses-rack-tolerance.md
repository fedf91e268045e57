# F314: a cancellation during an outage lost the rack tolerance

- **Found by** a model-run test of the fix of [F305](f305-two-addresses-admit-a-removal-and-a-merge.md), which caused it. No release has it.
- **Symptom.** Two of five racks were removed during a split from 12+3 to 6+3. With three hosts down, `convert cancel` set 12+3, and new objects did not survive the loss of a rack. With one host down, it set 3+3.
- **Cause.** `selectCancellationProfile` omitted as many nodes as the host tolerance could spare, and required rack tolerance of that reduced map. If no profile had it, the widest was the fallback.
- **Fix.** It selects the profile on the full map, as before F305. The reduced map can then only narrow that result, only for host tolerance, and only if the result is not rack tolerant.
- **Cost.** None beyond that of F305.
- **Test.** `TestCancelledSplitDuringAnOutageKeepsTheRackTolerantProfile` failed before, with one host down and with three.
