# F30: sixteen stalled downloads blocked other clients' small GETs

**Found by** a model-run stress test.

**Symptom.** A GET of 1 KiB got no answer in 20 s.

**Cause.** A download fetches its next window while it sends a full one. Without memory for another full window, it took one from the pools
for which other requests wait. Those windows are revoked only while they are being sent, so a client that stalled earlier kept its window.

**Fix.** A prefetch takes only a full window, for which nobody waits. Otherwise the next window is fetched after the send.

**Cost.** A gateway that is short of memory overlaps fewer fetches with sends.

**Test.** `TestStalledDownloadHoldsNoSmallWindow`.
