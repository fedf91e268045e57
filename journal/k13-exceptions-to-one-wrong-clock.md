# K13: exceptions to "one wrong clock"

Open. A model-run review of the [cluster time](cluster-time.md#what-remains) listed them. No fix was built.

| Exception | State |
|---|---|
| A majority of a tablet's voters share one machine, or they are on only two | That machine's clock decides. A fix has to read witnesses on other machines, which the map names only after the root has started. `TestWrongClockOfAMachineWithMostVotersIsOutvoted` is expected to fail |
| A leader is suspended for under 5 s | Its time is early by that much for up to 2 s. That is within the 5 s by which right clocks may differ, so no caller's clock can show it |
| A gateway checks signatures against an early time just after it resumes | Only a call to another machine shows a suspension. A fix has to check the signature's expiry again after the request's first answer from a tablet |
