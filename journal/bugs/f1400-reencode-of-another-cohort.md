# F1400: `--reencode` for one cohort applied to the others of the wave

- **Found by** a model-run test of the fixes of waves, drains and rebalances.
- **How it showed.** A `nested` merge of cohort a rebuilt all its parity after `convert --reencode --cohort b`. In the reverse order, a lost its flag.
- **Cause.** A wave takes over the cohorts of the active one, and had one flag, that of the latest request.
- **Fix.** `Wave.ReencodeExceptions` lists the cohorts whose latest request lacked the flag. The planner and the estimates of space and time ask `Map.ShouldReencode`. The estimates had also used the flag of a finished wave.
- **Test.** `TestReencodeAppliesOnlyToTheCohortsOfItsRequest`.
- **Cost.** A field of level 5. Below that level, a request that would give the cohorts of a wave different flags is refused.
