# K22: `scrub --wait` and `gc --wait` were slow in a wave

- **Found by** a model-run check of the promises, on an overloaded machine. `scrub --wait` took 5 minutes in a split, and `gc --wait` over 90 s.
- **Cause of the scrub's wait.** A volume's conversion preceded its scrub, so the request waited for the whole wave.
- **Fix.** A requested scrub precedes a volume's conversion, or interrupts it between batches, whenever a worker for scrubs is free.
  Without that condition, the wave would wait for the scrub of the whole cluster.
- **Cost.** Two volumes per tablet do not convert while they are scrubbed.
- **Test.** `TestRequestedScrubDoesNotWaitForAWave`, which failed before.

The wait of `gc` was never reproduced. Three clients overwrote and deleted small objects on links of 200 Mbit/s, and it took up to 14 s before the fix of F58, which has the same symptom, and up to 9 s after it.
A punch also waits for the running batches of its volume, which [K41](k41-slow-pause.md) describes.

## Overlapping requests

- **Found by** a model's reading of the code, after two overlapping `gc --wait` had exceeded 150 s once. That run was not traced.
- **Symptom.** While a reader pinned garbage, `gc --wait` never returned if further requests followed each renewal of the pin.
- **Cause.** Each request restarted the wait for a renewal and interrupted the moves of the previous one, and the command waited for the latest request.
- **Fix.** A tablet finishes the request that it has begun, and then serves the latest. The command waits for the garbage and moves of its own.
- **Cost.** A request can wait for one earlier request. The command still awaits the seals and audits of later ones, as `TestCollectionDoesNotAwaitTheAuditOfALaterVolume` shows. [F192](f192-later-requests-discard-moves.md) covers their effect on moves and sweeps.
- **Test.** `TestLaterRequestsDoNotPostponeACollection`, which failed before.

**Closed.** The command no longer awaits later requests: see [the collection index](../collection-index.md). The wait of 90 s on an overloaded machine was never traced.
