# F824: the dashboard's time left was up to eight times too long after a pause

- **Found by** a model that watched the dashboard in a browser.
- **How it showed.** After a pause of 50 s, it said 4 min 24 s for 32 s. A paused wave had a bandwidth for a minute, and the card said 87% above "17 of 417 MiB converted".
- **Cause.** The rate covered the last minute, whatever the wave's state in it. The percentage counts transfers, and the note counted only committed volumes.
- **Fix.** The rate of a running wave begins after its latest pause, closed window or blockage. In any other state it covers only the last interval, so it is still measured, and not assumed to be 0. The note has the figure of `status`.
- **Measured** on `dev up` with 24 nodes, 200 MiB and polls every 2 s, 3 s after a pause of 50 s: 4 min 48 s for 31 s before, and 37 s for 28 s afterwards. While the last volumes commit, the estimate still rises, here to 36 s for 10 s.
- **Test.** `TestDashboardOmitsAPauseFromTheRateAndTimeLeft`.
- **Cost.** The time left is unknown for one poll after a pause, and then as noisy as at a wave's start. A pause between two polls, or of only some cohorts, still lowers the rate for a minute.
