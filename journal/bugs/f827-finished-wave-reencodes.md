# F827: after a `--reencode` wave, later merges re-encoded too

- **Found by** a model-run test of waves.
- **How it showed.** The policy's merge of 120 MiB of narrowed writes rebuilt all parity, with 14 times the bytes.
- **Cause.** Each conversion copied the flag of the latest wave.
- **Fix.** Only an active wave's flag counts, and only for the volumes that it selects.
- **Test.** `TestOnlyAnActiveWaveReencodes`.
- **Cost.** None.
