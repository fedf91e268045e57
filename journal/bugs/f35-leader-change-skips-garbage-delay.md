# F35: after any `gc`, each new leader ignored the garbage delay

- **Found by** a model-run test of packing.
- **Symptom.** With a delay of 48 hours, objects were punched seconds after their deletion, and a restore could not return them.
- **Cause.** The last request that had been served was only in memory.
- **Fix.** The tablet stores it. A request also frees only what was deleted before its time plus the clock skew, however late it is served.
  The passes of `gc` had the same mistake, and now free only old copies.
- **Cost.** One metadata write per tablet and `gc`.
- **Test.** `TestNewLeaderKeepsGarbageDelayAfterCollection`.
