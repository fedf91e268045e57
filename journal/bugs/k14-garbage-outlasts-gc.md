# K14: deleted bytes outlasted `gc --wait` on an idle cluster

**Found by** the model-run [check of the promises](../promise-check.md), and by a model-run review of the [cluster time](../cluster-time.md).

## A pin without a reader

**Symptom.** One deleted value of over 4 MiB, the size from which reads pin, left the disks only with a second `gc` 65 s later.

**Cause.** A gateway that dies, or whose release fails, leaves its pin for the 30 s of the lease, and a new leader expires no lease for 30 s. `gc` skipped pinned garbage and reported success.
The original run cannot be traced any more. Such a pin gives the same symptom.

**Fix.** A tablet finishes a request only once each earlier garbage entry is freed, or has a pin that was renewed after the request.

**Cost.** `gc` waits up to 5 s beside a reader of a deleted version, and up to 30 s after a gateway's crash or a change of leader. It still succeeds beside a live reader, as documented.

**Test.** `TestCollectionOutlastsThePinOfADeadGateway`.

## Times in the future

**Symptom and cause.** Garbage entries, pins and body leases that cc0191a had stored with a clock that was ahead kept their bytes until that time, also against `gc`.

**Fix.** Every 30 s and on `gc`, the leader moves such a garbage entry to the confirmed present, and gives such a lease 15 s, in which a live holder renews it. Freeing them at once was rejected, because a reader may need the garbage delay.

**Test.** `TestTimesOfAClockThatWasAheadKeepNoGarbage`.
