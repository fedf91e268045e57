# F316: a new cohort counted a host twice

- **Found by** a model-run test of the fix of [F305](f305-two-addresses-admit-a-removal-and-a-merge.md). The bug is older than that fix.
- **Symptom.** Hosts with 3, 3, 6 and 3 nodes were at 6+3. The third got a new address, and a new cohort joined while three of its nodes were late. That cohort got 12+3, and new objects did not survive the loss of a host.
- **Cause.** `NarrowNewCohort` did not discount silent hosts.
- **Fix.** After it has narrowed on the full map, it narrows the result for host tolerance without the nodes that F305 discounts. As in [F314](f314-cancellation-in-an-outage-loses-rack-tolerance.md), a rack-tolerant result is exempt.
- **Cost.** With too few racks, a cohort that joins beside a narrower one gets a narrower profile if its host tolerance would depend on a stopped host. `convert --to` widens it once that host is up.
- **Limits.** Those of F305.
- **Test.** `TestNewCohortDoesNotCountAHostWithTwoAddressesTwice` failed before.
