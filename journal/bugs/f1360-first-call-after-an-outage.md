# F1360: the first call after an outage failed with all members up

- **Found by** a model-run review of [F1206](f1206-test-client-remembers-an-outage.md), which had changed `TestReleaseOutlastsAnOutageOfTheRoot` instead of the router. That test had failed in 1 of 11 runs with "only 0 of its 8 members answer".
- **Cause.** A router keeps the timeouts of an outage for 10 s, and probes only while a call waits. When the probes resumed, it confirmed the outage before it had sent the first, so the call failed unless a quorum answered within 250 ms.
- **Fix.** The router drops the results of its earlier probes. The kept timeouts fail a call only once each member has a new result, or has been silent for a second.
- **Tests.** `TestEarlierOutageFailsNoCallBeforeItsFirstProbesHaveTimedOut` fails without the fix. `TestReleaseOutlastsAnOutageOfTheRoot` is again that of 275d141b.
- **Cost.** In an outage with silent members, a call that resumes the probes can fail after 1 s instead of 250 ms. Refused connections fail it as early as before.
