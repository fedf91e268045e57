# F76: with 24 data slots, one dead node of 15 stopped 12+3 writes

- **Found by** a model-run test of conversions.
- **Symptom.** PUT got 503 with 14 usable nodes.
- **Cause.** The stripe was halved only if its data count was the slot count.
- **Fix.** `ListWriteProfiles` gives the narrower profiles of any policy, for nodes as for racks.
- **Cost.** None.
- **Test.** `TestWideStripeNarrowsDownToNineNodes`.
