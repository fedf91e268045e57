# F77: moves took the clients' space

- **Found by** a model-run test of packing.
- **Symptom.** Background packing filled a cluster from 60% to 95%. After a blocked split, `gc` filled it for good. PUTs got 507 in both.
- **Cause.** Nothing bounded the old copies that await the garbage delay. Every rewrite counted as freeing space, even from 12+3 to 6+3.
- **Fix.** A tablet's old copies are bounded by its share of the free space. A move compares the bytes that it writes with those that it frees.
  A larger copy has the limit of a split. It keeps the profile of its sources without that space, or if the pending conversions do not fit.
- **Rejected.** The limit of a split alone ended the 507s, but `gc` still grew the data by 118 MiB. So did keeping the profile only where a row's dead bytes did not pay for the growth, because those include members that have just been moved.
- **Cost.** Packing is slower with little free space and a long garbage delay.
- **The reproduction still failed** its limit on the stored bytes, which grew by 64 to 92 MiB. In the traced run, the blocked wave wrote 130 MiB of parity into the space that `gc` had freed or evened out, as it should, and `gc` itself freed 66 MiB.
  The script was wrong to count that parity. Without it, the stored bytes fall by 66 MiB, and rise by 156 MiB on f29bcb6.
- **Test.** `TestOldCopiesLeaveMostFreeSpaceToClients`, `TestCollectionAfterBlockedSplitDoesNotGrowData`.
