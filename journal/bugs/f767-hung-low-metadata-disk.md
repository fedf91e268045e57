# F767: a hung metadata disk that was low on space stayed up

- **Found by** a model-run test of placement, `hung_metadata_disk_low_on_space_stays_up.py`.
- **Symptom.** The node was never down or replaced, and its tablets ran on 11 voters beside a spare.
- **Cause.** A slow sync was excused on any low disk, although only a full one stalls a sync, and only a full voter leaves its tablets.
- **Fix.** Only a full disk is excused. So a hung disk is always either down or full, and replaced.
- **Cost.** None.
- **Test.** `TestHungMetadataDiskThatIsLowOnSpaceCountsAsFailed`.
