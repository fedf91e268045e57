# F58: `gc --wait` waited minutes for the move of deleted objects

- **Found by** a model-run test of recorded histories.
- **Symptom.** At 200 Mbit/s it still waited after 120 s, on an empty cluster.
- **Cause.** The builder cannot tell a freed member from a damaged one, and bisected each down to one block. Nothing cancelled the move.
- **Fix.** The leader cancels a move once half of its members are freed. A failed read tries its first block alone before it bisects, which takes 2 attempts instead of up to 9. The same case now takes 1.5 s.
- **Rejected.** Cancelling at the first freed member would starve slow moves under steady deletions.
- **Cost.** A read with scattered corruption in more than 3 chunks takes one more attempt.
- **Test.** `TestCollectionDoesNotWaitForMoveOfDeletedObjects`.
